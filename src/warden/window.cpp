#include "warden/window.hpp"

#include "protocol/limits.hpp"
#include "warden/clock_check.hpp"

namespace keelhold {
namespace {

// The warden's clock may be ahead, and that of whoever checks a lease behind.
constexpr Duration skew_allowance = 2 * limits::clock_skew;

// One disk's term of the formula. `leases_span` matters only if the schedule has been shortened since.
Duration exposure_of(const Disk& disk, Role role, const Schedule& schedule, Time now) {
  const Duration age = now - disk.first_leased;
  return std::max(disk.leases_span, role == Role::replica ? age + schedule.slack() : age);
}

}  // namespace

Time record_lease(Disk& disk, Role role, const Schedule& schedule, Time now) {
  if (!disk.leased) disk.first_leased = now;
  const bool is_resumed_replica = disk.leased && role == Role::replica;
  Time expires = now + schedule.lease();
  if (is_resumed_replica)
    expires = std::min(expires, std::max(disk.leased_until + 1us, now + schedule.slack()));
  disk.leases_span = std::max(disk.leases_span, expires - (is_resumed_replica ? disk.first_leased : now));
  disk.leased_until = std::max(disk.leased_until, expires);
  disk.leased = true;
  return expires;
}

void record_wipe(WardenState& state, const Disk& disk, Role role, const Schedule& schedule, Time now) {
  std::erase_if(state.wiped, [&](const WipedDisk& one) { return one.harmless_at <= now; });
  const Time harmless_at = disk.leased_until + skew_allowance;
  if (disk.leased && harmless_at > now)
    state.wiped.push_back({exposure_of(disk, role, schedule, now), harmless_at});
}

Duration window_of_vulnerability(const WardenState& state, const Schedule& schedule, Duration max_lease,
                                 Time now) {
  Duration longest = schedule.lease();
  const auto count = [&](const Disk& disk, Role role) {
    if (disk.leased && !disk.is_ordered_to<Wipe>())
      longest = std::max(longest, exposure_of(disk, role, schedule, now));
  };
  for (const ReplicaDisk& replica : state.replicas) count(replica.disk, Role::replica);
  for (const ShardDisk& copy : state.shards) count(copy.disk, Role::vault);
  for (const WipedDisk& one : state.wiped) {
    if (one.harmless_at > now) longest = std::max(longest, one.exposure);
  }
  // A new warden knows neither how old the last one's disks are, nor what it signed. So no break-in is too
  // old to count until every lease that does not carry the news of the replacement has ended.
  const bool has_news_spread =
      state.announced && now > *state.announced + ClockCheck::reading_lifetime + max_lease + skew_allowance;
  if (state.term > 0 && (term_of(state.seated) < state.term || !has_news_spread))
    longest = std::max<Duration>(longest, now.time_since_epoch());
  // Nor while the seat may lack segments that an attacker destroyed, on disks that this warden never leased.
  if (state.term > 0 && !state.has_regained_history)
    longest = std::max<Duration>(longest, now.time_since_epoch());
  if (state.postdating) longest += state.postdating->ends - state.postdating->noticed;
  return longest + skew_allowance;
}

}  // namespace keelhold
