#pragma once

#include "bench/board.hpp"
#include "bench/fleet.hpp"

namespace keelhold::bench {

// Those of one driver's gateways that follow their members' feeds. They time each payment from another
// member, from its payer's answer to its event.
class Followers {
 public:
  Followers(Runtime& runtime, Fleet& fleet, Board& board, Histogram::Counts& delays)
      : runtime_(runtime), fleet_(fleet), board_(board), delays_(delays) {}

  // The gateway with that index in the fleet follows from its feed's present end.
  void add(std::size_t index);
  // From the first call on, each reads to its feed's end and stops, so that one that lags shows in the
  // delays. True once all have.
  bool finish();

 private:
  struct Follower {
    std::size_t index = 0;
    std::optional<FeedCursor> cursor;
    u64 reads = 0;  // only the last counts
  };

  void read_on(Follower& follower);
  void measure(const FeedEvents& events);

  Runtime& runtime_;
  Fleet& fleet_;
  Board& board_;
  Histogram::Counts& delays_;
  std::deque<Follower> followers_;
  std::size_t stopped_ = 0;
  bool is_finishing_ = false;
};

}  // namespace keelhold::bench
