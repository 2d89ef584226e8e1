#pragma once

#include <bitset>
#include <map>

#include "protocol/observations.hpp"

namespace keelhold {

// Finds the members that keep sending a door more than their quota. A request that is not throttled costs it
// nothing.
class ThrottledMembers {
 public:
  void on_throttled(u32 member, Time now);

  // Those that were throttled in over half of the observed seconds, in rising order.
  std::vector<u32> flooding(Time now) const;

 private:
  struct History {
    Duration::rep second = 0;
    std::bitset<observed_seconds> throttled;  // bit n is for n seconds before that

    std::bitset<observed_seconds> as_of(Duration::rep later) const;
  };

  std::map<u32, History> members_;
  Duration::rep pruned_in_ = 0;
};

}  // namespace keelhold
