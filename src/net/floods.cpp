#include "net/floods.hpp"

namespace keelhold {
namespace {

constexpr Duration counting_period = 1s;
constexpr u64 displaced_in_a_flood = 200;  // in one such period
constexpr Duration flood_remembered_for = 10s;

// Finds the majority source in constant space, by Boyer and Moore's vote.
struct Displacements {
  std::mutex mutex;
  Time period_began;
  u64 count = 0;
  u64 total = 0;
  IpAddress candidate;
  u64 lead = 0;
  IpAddress flooder;
  std::optional<Time> flooded_at;
};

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
    all.count = all.lead = 0;
  }
  ++all.total;
  if (all.lead == 0) all.candidate = ip;
  all.lead = ip == all.candidate ? all.lead + 1 : all.lead - 1;
  if (++all.count < displaced_in_a_flood) return;
  all.flooder = all.candidate;
  all.flooded_at = now;
}

DisplacedConnections displaced_connections() {
  Displacements& all = displacements();
  const std::scoped_lock lock(all.mutex);
  return {all.total, all.candidate};
}

std::optional<IpAddress> flood_source(Time now) {
  Displacements& all = displacements();
  const std::scoped_lock lock(all.mutex);
  // Either way, since another thread's reading of the clock may be a little ahead of `now`.
  const bool is_recent = all.flooded_at && std::chrono::abs(now - *all.flooded_at) < flood_remembered_for;
  return is_recent ? std::optional(all.flooder) : std::nullopt;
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
