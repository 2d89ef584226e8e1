#pragma once

#include <deque>

#include "protocol/genesis.hpp"

namespace keelhold {

// How long it takes to reach a quorum, have it sync, and hear back. Every wait in the protocol is derived
// from this, so the same code suits one rack and three cities.
class DelayGauge {
 public:
  DelayGauge(const Cluster& cluster, Seat own_seat);

  // A round trip to `seat`, through both replicas' logic, plus that seat's time to sync.
  void on_sample(Seat seat, Duration delay);

  // The (2f + 1)th shortest among the seats. f liars cannot raise it above the slowest honest seat's.
  Duration delay() const { return delay_; }

 private:
  static constexpr std::size_t samples_kept = 16;
  static constexpr Duration unmeasured = 50ms;
  // A longer sample says that somebody was paused, not that the network is slow.
  static constexpr Duration longest_sample = 500ms;

  void rank();

  std::size_t quorum_;
  std::vector<std::deque<Duration>> samples_;
  std::vector<Duration> estimates_;
  Duration delay_{};
};

}  // namespace keelhold
