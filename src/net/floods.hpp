#pragma once

// Who is flooding this process's listeners, and who is expected at one. Any thread may use all of this.

#include <deque>
#include <mutex>
#include <optional>
#include <set>

#include "base/time.hpp"
#include "protocol/flood_source.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// A listener has dropped a connection from `ip` to make room.
void note_displaced_connection(IpAddress ip, Time now);

struct DisplacedConnections {
  u64 total = 0;        // since the process began
  IpAddress main_source;  // of the latest ones
};
DisplacedConnections displaced_connections();

// An address whose own connections are being displaced by the hundred, and for a few seconds after. Failing
// that, `many_addresses`, once all together have been for longer than honest callers need after a restart.
std::optional<IpAddress> flood_source(Time now);

// Addresses from which a listener expects callers. When it is full it forgets the oldest.
class KnownSources {
 public:
  void add(IpAddress ip);
  bool contains(IpAddress ip) const;

 private:
  static constexpr std::size_t addresses_max = 65'536;

  mutable std::mutex mutex_;
  std::set<IpAddress> addresses_;
  std::deque<IpAddress> oldest_first_;
};

}  // namespace keelhold
