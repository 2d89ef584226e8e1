#include "net/floods.hpp"

#include <map>

namespace keelhold {
namespace {

constexpr Duration counting_period = 1s;
constexpr u64 displaced_in_a_flood = 200;  // in one such period
constexpr Duration flood_remembered_for = 10s;
// Twice as long as 6,000 gateways have taken to connect again.
constexpr Duration longest_crowd = 1min;
constexpr std::size_t most_counted_addresses = 4096;

struct Displacements {
  std::mutex mutex;
  u64 total = 0;
  Time period_began;
  u64 count = 0;  // in this period, as are the next two
  std::map<IpAddress, u64> by_address;
  IpAddress heaviest;
  IpAddress flooder;
  std::optional<Time> flooded_at;
  Time crowded_since;
  std::optional<Time> crowded_at;
};

// Either way, since another thread's reading of the clock may be a little ahead of `now`.
bool is_recent(std::optional<Time> time, Time now) {
  return time && std::chrono::abs(now - *time) < flood_remembered_for;
}

// One for the whole process, like the descriptors that a flood uses up.
Displacements& displacements() {
  static Displacements all;
  return all;
}

}  // namespace

void note_displaced_connection(IpAddress ip, Time now) {
  Displacements& all = displacements();
  const std::scoped_lock lock(all.mutex);
  // The clock may have been set back, and connections displaced over hours are no flood.
  if (std::chrono::abs(now - all.period_began) >= counting_period) {
    all.period_began = now;
    all.count = 0;
    all.by_address.clear();
  }
  ++all.total;
  if (++all.count >= displaced_in_a_flood) {
    if (!is_recent(all.crowded_at, now)) all.crowded_since = now;
    all.crowded_at = now;
  }
  if (all.by_address.size() >= most_counted_addresses && !all.by_address.contains(ip)) return;
  const u64 own = ++all.by_address[ip];
  if (own < all.by_address[all.heaviest]) return;
  all.heaviest = ip;
  if (own < displaced_in_a_flood) return;
  all.flooder = ip;
  all.flooded_at = now;
}

DisplacedConnections displaced_connections() {
  Displacements& all = displacements();
  const std::scoped_lock lock(all.mutex);
  return {all.total, all.heaviest};
}

std::optional<IpAddress> flood_source(Time now) {
  Displacements& all = displacements();
  const std::scoped_lock lock(all.mutex);
  if (is_recent(all.flooded_at, now)) return all.flooder;
  if (is_recent(all.crowded_at, now) && all.crowded_at > all.crowded_since + longest_crowd)
    return many_addresses;
  return std::nullopt;
}

void KnownSources::add(IpAddress ip) {
  const std::scoped_lock lock(mutex_);
  if (!addresses_.insert(ip).second) return;
  oldest_first_.push_back(ip);
  if (oldest_first_.size() <= addresses_max) return;
  addresses_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

bool KnownSources::contains(IpAddress ip) const {
  const std::scoped_lock lock(mutex_);
  return addresses_.contains(ip);
}

}  // namespace keelhold
