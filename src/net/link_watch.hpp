#pragma once

#include <deque>
#include <map>

#include "os/descriptor.hpp"
#include "protocol/observations.hpp"

namespace keelhold {

// Since the connection began. The counts wrap around. One system call; zeros if that fails.
LinkObservation tcp_totals(const Descriptor& socket);

// Turns the totals of a replica's links into what has happened on the way to each seat lately.
class LinkWatch {
 public:
  struct Link {
    Seat seat = 0;
    LinkObservation totals;
  };

  explicit LinkWatch(std::size_t seats) : by_seat_(seats) {}

  // Once a second, with every link that is up, by an id that is never used again.
  void add(std::map<u64, Link> links);

  const std::vector<LinkObservation>& by_seat() const { return by_seat_; }

 private:
  std::deque<std::map<u64, Link>> samples_;  // oldest first
  std::vector<LinkObservation> by_seat_;
};

}  // namespace keelhold
