#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "base/allowance.hpp"
#include "base/ip_address.hpp"

namespace keelhold {

// Tells a caller that comes back again and again from one that comes for the first time, before either has
// cost a handshake. Each connection that was soon given up makes one later call from its address a repeat.
// So of many callers behind one address, only as many are repeats as have left. Any thread may use it.
class RepeatCallers {
 public:
  void on_left(IpAddress ip, Time now);
  // To be asked once for each new connection. True for a repeat, beyond the few that any door can afford.
  bool is_excess(IpAddress ip, Time now);

 private:
  // A gateway of the last release that searches for a door comes round within this.
  static constexpr Duration memory = 1min;
  static constexpr std::size_t max_remembered = 65'536;
  // About a hundredth of a core. Commands call once and leave, and should not wait for a busy machine.
  static constexpr Duration affordable_gap = 50ms;
  static constexpr Duration affordable_burst = 100 * affordable_gap;

  struct Source {
    std::size_t left = 0;      // in `departures_`
    std::size_t returned = 0;  // of those, from the oldest on
  };

  void forget_old(Time now);

  std::mutex mutex_;
  std::deque<std::pair<Time, IpAddress>> departures_;
  std::map<IpAddress, Source> sources_;
  Allowance affordable_{affordable_burst};
};

}  // namespace keelhold
