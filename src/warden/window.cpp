#include "warden/window.hpp"

#include "protocol/limits.hpp"
#include "warden/clock_check.hpp"

namespace keelhold {
namespace {

// The warden's clock may be ahead, and that of whoever checks a lease behind.
constexpr Duration skew_allowance = 2 * limits::clock_skew;
constexpr Duration shortest_lease = 1s;

// One disk's term of the formula. `leases_span` matters only if a lease was lengthened for a slow start, or
// the schedule has been shortened since.
Duration exposure_of(const Disk& disk, Role role, const Schedule& schedule, Time now) {
  if (role != Role::replica) return disk.leases_span;
  return std::max(disk.leases_span, now - disk.first_leased + schedule.slack());
}

// After the announcement, for how long a lease may still be signed without the news. If another seat's warden
// has been replaced too, the successor may have answered for that seat while the predecessor still did.
Duration time_to_spread(const WardenList& wardens) {
  const bool has_others = wardens.appointments.size() > 1;
  return ClockCheck::reading_lifetime + (has_others ? ClockCheck::saved_list_lifetime + skew_allowance : 0s);
}

// A new warden knows neither what its predecessor signed, nor how old its disks are, nor what a thief of its
// key destroyed. None of that matters any more once:
bool is_takeover_complete(const WardenState& state, Duration max_lease, Time now) {
  // every lease that does not carry the news has ended (see ClockCheck),
  const bool has_news_spread =
      state.announced &&
      now > *state.announced + time_to_spread(state.wardens.list) + max_lease + skew_allowance;
  // it has given up its predecessor's disks, and its own leases on them have ended,
  const bool has_left_old_disks =
      state.inherited.empty() && now > state.inherited_leases_end + skew_allowance;
  // and a replica of its own has voted while the seat held the whole journal.
  return has_news_spread && state.has_regained_history && has_left_old_disks;
}

// The formula covers the leases and disks in the state, at their true ages. This says that there are no
// others.
bool can_account_for_seat(const WardenState& state, const Verifier& wardens, Time now) {
  const bool has_postdated = state.postdated_until || state.latest_lease_start > now;
  return !has_postdated && seats_with_uncarried_news(state, wardens).empty() &&
         (state.term == 0 || is_takeover_complete(state, wardens.cluster().genesis().max_lease, now));
}

Duration longest_exposure(const WardenState& state, const Schedule& schedule, Time now) {
  Duration longest = schedule.lease();
  const auto count = [&](const Disk& disk, Role role) {
    if (disk.leased && !disk.is_ordered_to<Wipe>())
      longest = std::max(longest, exposure_of(disk, role, schedule, now));
  };
  for (const ReplicaDisk& replica : state.replicas) count(replica.disk, Role::replica);
  for (const Disk& bay : state.vault.bays) count(bay, Role::vault);
  for (const WipedDisk& one : state.wiped) {
    if (one.harmless_at > now) longest = std::max(longest, one.exposure);
  }
  return longest;
}

// All seats' slow replicas start again at the same moments, so that they also come to vote together.
// It is the first lease that is cut short, so that each is up just before such a moment, however slow it is.
Duration lease_in_step(Duration length, const Schedule& schedule, Time now) {
  const Duration left = schedule.lease() - (now + shortest_lease).time_since_epoch() % schedule.lease();
  return std::min(length, shortest_lease + left % length);
}

}  // namespace

Time record_lease(Disk& disk, Role role, const Schedule& schedule, Time now) {
  if (!disk.leased) disk.first_leased = now;
  const bool is_resumed_replica = disk.leased && role == Role::replica;
  Time expires = now + schedule.lease();
  Duration least = std::max(schedule.slack(), disk.least_lease);
  // Until a slow process has finished reading, a lease that is cut short might be wasted.
  if (disk.reads_slowly && !disk.is_unread) least = lease_in_step(least, schedule, now);
  if (is_resumed_replica) expires = std::min(expires, std::max(disk.leased_until, now + least));
  disk.leases_span = std::max(disk.leases_span, expires - (is_resumed_replica ? disk.first_leased : now));
  disk.leased_until = std::max(disk.leased_until, expires);
  disk.leased = true;
  return expires;
}

void record_wipe(WardenState& state, const Disk& disk, Role role, const Schedule& schedule, Time now) {
  std::erase_if(state.wiped, [&](const WipedDisk& one) { return one.harmless_at <= now; });
  const Time harmless_at = disk.leased_until + skew_allowance;
  // A door's lease signs nothing that anybody believes, so it has no part in the window.
  if (disk.leased && harmless_at > now && role != Role::door)
    state.wiped.push_back({exposure_of(disk, role, schedule, now), harmless_at});
}

Window window_of_vulnerability(const std::optional<WardenState>& saved, const Schedule& schedule,
                               const Verifier& wardens, std::optional<Time> now, SegmentNumber kept_below) {
  if (!saved || !now || !can_account_for_seat(*saved, wardens, *now)) return {};
  // The vault that vouched for a wipe may have lied, so its successors must keep showing the same.
  if (kept_below < saved->vault.owed_below) return {};
  return {longest_exposure(*saved, schedule, *now) + skew_allowance};
}

std::vector<Seat> seats_with_uncarried_news(const WardenState& state, const Verifier& wardens) {
  std::vector<Seat> seats;
  for (Seat seat = 0; seat < wardens.cluster().seats(); ++seat) {
    if (wardens.warden(seat) != warden_of(wardens.cluster(), state.wardens.list, seat)) seats.push_back(seat);
  }
  return seats;
}

}  // namespace keelhold
