#pragma once

#include <deque>

#include "protocol/observations.hpp"

namespace keelhold {

// Turns the answers to a replica's heartbeats into Observations. It adds up a few numbers for each answer,
// and does the rest once a second. No vote or request passes through it.
class PeerWatch {
 public:
  PeerWatch(std::size_t seats, Time now);

  // `last_sync` and `executed` are the peer's word.
  void on_answer(Seat seat, Duration round_trip, Duration last_sync, Height executed);
  // `due` is when the beat should have come, and `executed` is this replica's own height.
  void on_beat(Time due, Height executed, Time now);

  // Without the links, which only the mesh knows.
  Observations observations() const;

 private:
  struct Mean {
    Duration total{};
    Duration::rep count = 0;

    void add(Duration sample);
    std::optional<Duration> value() const;
  };

  struct PeerSecond {
    Mean round_trip;
    Mean sync;
    std::optional<u64> blocks_behind;
  };

  struct Second {
    std::vector<PeerSecond> peers;
    Mean own_delay;
    Height executed;  // at its start
  };

  struct LastAnswer {
    Duration age{};
    Duration sync{};
  };

  void summarise();

  std::vector<LastAnswer> last_answers_;
  std::deque<Second> seconds_;  // the last is under way
  Time second_ends_;
  Observations summary_;
};

}  // namespace keelhold
