#pragma once

#include <map>
#include <set>

#include "history/neighbours.hpp"

namespace keelhold {

// Keeps the replies that come after their search has ended, for the next search of the same thing. So a
// caller that asks again is answered however slow the stores are, and no search holds its place for longer.
// Nothing here has been verified, so each seat has its own room.
class LateReplies {
 public:
  // Names what is sought, and for whom.
  using Key = Bytes;

  struct Kept {
    std::variant<LookedUp, Chunks> reply;
    Duration took{};
  };

  explicit LateReplies(const Cluster& cluster) : rooms_(cluster.seats()) {}

  void expect(u64 search, PeerId peer, Seat seat, const Key& key, Time asked);
  void on_reply(PeerId peer, Seat seat, const std::variant<LookedUp, Chunks>& reply, Time now);
  // Null if there is none.
  const Kept* find(PeerId peer, Seat seat, const Key& key) const;
  void forget(PeerId peer, Seat seat, const Key& key);

 private:
  struct Awaited {
    Key key;
    Time asked;
  };

  struct Slot {
    Kept kept;
    std::size_t bytes = 0;
    u64 age = 0;
  };

  struct Room {
    std::map<std::pair<u64, PeerId>, Awaited> awaited;
    std::map<std::pair<PeerId, Key>, Slot> slots;
    std::map<u64, std::pair<PeerId, Key>> oldest_first;
    std::size_t bytes = 0;
  };

  std::vector<Room> rooms_;
  u64 replies_ = 0;
};

}  // namespace keelhold
