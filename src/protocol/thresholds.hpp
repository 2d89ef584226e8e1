#pragma once

#include <optional>

#include "base/error.hpp"
#include "base/ids.hpp"

namespace keelhold {

// How many seats it takes to be sure of something. A cluster has n = 3f + 2k + 1 seats, of which f may be
// hostile while k more are down or slow. No other file derives a threshold from n, or from f.
class Thresholds {
 public:
  // Of the smallest cluster.
  Thresholds() = default;
  // Without `faults`, f is the largest that leaves a whole k.
  static Expected<Thresholds> of(std::size_t seats, std::optional<std::size_t> faults = {});

  Seat seats() const { return seats_; }
  std::size_t f() const { return f_; }
  // k
  std::size_t spares() const { return (seats_ - 3 * f_ - 1) / 2; }

  // So many seats include an honest one, which may be down.
  std::size_t weak_quorum() const { return f() + 1; }
  // Of so many claims, the (f + 1)th highest lies between two honest ones.
  std::size_t honest_majority() const { return 2 * f() + 1; }
  // Two quorums share an honest seat, and the seats that are honest and up are a quorum.
  std::size_t quorum() const { return 2 * f() + spares() + 1; }
  // So many seats include a member of every quorum, and a seat that is honest and up. Without them the
  // cluster stops.
  std::size_t blocking_set() const { return dispensable() + 1; }
  // The cluster serves without so many seats: f + k.
  std::size_t dispensable() const { return seats() - quorum(); }

  // No cluster of so many seats, or fewer, has a larger quorum.
  static constexpr std::size_t max_quorum(std::size_t seats) { return 2 * seats / 3 + 1; }

 private:
  Thresholds(Seat seats, std::size_t f) : seats_(seats), f_(f) {}

  Seat seats_ = 4;
  std::size_t f_ = 1;
};

}  // namespace keelhold
