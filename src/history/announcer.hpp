#pragma once

#include "history/neighbours.hpp"

namespace keelhold {

// Tells every neighbour what this process holds: soon after a change, and now and then in case it was lost.
template <class Holdings>
class Announcer {
 public:
  Announcer(PeerLinks& peers, const Neighbours& neighbours) : peers_(peers), neighbours_(neighbours) {}

  void greet(PeerId peer) {
    if (sent_) peers_.send_to(peer, HistoryMessage{*sent_});
  }

  Time poll(Time now, const Holdings& holdings) {
    const Time due = sent_at_ + (sent_ == holdings ? longest_gap : shortest_gap);
    if (now < due) return due;
    peers_.send(neighbours_.ids(), HistoryMessage{holdings});
    sent_ = holdings;
    sent_at_ = now;
    return now + longest_gap;
  }

 private:
  static constexpr Duration shortest_gap = 50ms;
  static constexpr Duration longest_gap = 1s;

  PeerLinks& peers_;
  const Neighbours& neighbours_;
  std::optional<Holdings> sent_;
  Time sent_at_;
};

}  // namespace keelhold
