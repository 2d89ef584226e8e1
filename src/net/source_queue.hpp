#pragma once

#include <map>
#include <set>

#include "base/ip_address.hpp"

namespace keelhold {

// Connections, by the address that they come from, for sharing a listener fairly. A lower id is older.
//
// Fairness holds at each byte of the address: first among /8 networks, then among the /16s of each, and so
// on. So an attacker gains nothing by using every address of the networks that it has.
class SourceQueue {
 public:
  std::size_t size() const { return root_.size; }
  bool empty() const { return size() == 0; }

  void insert(IpAddress ip, u64 id);
  // False if it was not there.
  bool erase(IpAddress ip, u64 id);

  // These two need a queue that is not empty, and remove nothing.

  // The one to drop: the oldest of the source that holds the most.
  u64 oldest_of_heaviest() const;
  // The one to serve: the oldest or newest of the next source, round robin.
  enum class Age : u8 { oldest, newest };
  u64 next_in_turn(Age age = Age::oldest);

  // Another source would still hold no less than `ip`, if one of its places went to `ip`.
  bool is_outweighed(IpAddress ip) const;

 private:
  struct Network {
    std::size_t size = 0;
    u64 first_id = 0;             // since it was last empty
    std::map<u16, Network> parts;  // by the next byte; none is empty
    u16 last_served = 0;
    std::set<u64> ids;  // of a whole address

    const Network& heaviest_part() const;
    bool erase(IpAddress ip, std::size_t level, u64 id);
  };

  Network root_;
};

}  // namespace keelhold
