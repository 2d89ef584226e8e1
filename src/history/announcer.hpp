#pragma once

#include "history/neighbours.hpp"

namespace keelhold {

// Tells every neighbour this process's standing: soon after a change, and now and then in case it was lost.
template <class Standing>
class Announcer {
 public:
  Announcer(PeerLinks& peers, const Neighbours& neighbours) : peers_(peers), neighbours_(neighbours) {}

  void greet(PeerId peer) {
    if (sent_) peers_.send_to(peer, HistoryMessage{*sent_});
  }

  Time poll(Time now, const Standing& standing) {
    const Duration soon = std::clamp<Duration>(gap_for_each_neighbour * std::ssize(neighbours_.all()),
                                               shortest_gap, longest_gap);
    const Time due = sent_at_ + (sent_ == standing ? longest_gap : soon);
    if (now < due) return due;
    peers_.send(neighbours_.ids(), HistoryMessage{standing});
    sent_ = standing;
    sent_at_ = now;
    return now + longest_gap;
  }

 private:
  static constexpr Duration shortest_gap = 50ms;
  // A filling shard's standing changes all the time, and a large cluster has over a hundred shards.
  static constexpr Duration gap_for_each_neighbour = 4ms;
  static constexpr Duration longest_gap = 1s;

  PeerLinks& peers_;
  const Neighbours& neighbours_;
  std::optional<Standing> sent_;
  Time sent_at_;
};

}  // namespace keelhold
