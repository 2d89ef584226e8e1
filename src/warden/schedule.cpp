#include "warden/schedule.hpp"

namespace keelhold {

Schedule::Schedule(const WardenSettings& settings, Seat seats)
    : period_(settings.period),
      origin_(settings.origin),
      seat_(settings.seat),
      seats_(seats),
      doors_(settings.doors) {}

Duration Schedule::slack() const {
  // The work of a rebuild does not shrink with the period.
  constexpr Duration least = 15s;
  return std::min(std::max(period_ / 4, least), promise - period_);
}

Duration Schedule::drain() const {
  return std::clamp<Duration>(period_ / seats_ / 4, 500ms, longest_drain);
}

Duration Schedule::door_drain(u32 callers, Duration lease_left) const {
  // Handshakes at this pace take a quarter of a core at each end.
  constexpr Duration per_caller = 2ms;
  return std::max(
      drain(), std::min({per_caller * callers, longest_door_drain, period_ / 4, lease_left - slack() / 2}));
}

Time Schedule::replica_turn_after(Time time) const {
  return turn_after(period_ * (seat_ + 1) / seats_, time);
}

// Between two replicas' turns.
Time Schedule::vault_turn_after(Time time) const {
  return turn_after(period_ * (2 * seat_ + 1) / (2 * seats_), time);
}

// Gateways keep doors in f+1 seats, so no two doors of the cluster have their turns together. Nor do a door
// and a replica: a handover and a wave of handshakes would add up.
Time Schedule::door_turn_after(u16 door, Time time) const {
  const Duration between_replica_turns = period_ / seats_;
  return turn_after(between_replica_turns * seat_ +
                        between_replica_turns * (3 * door + 2) / (3 * std::max<int>(doors_, door + 1)),
                    time);
}

Time Schedule::turn_after(Duration offset, Time time) const {
  // No setting may put rebuilds off, so an origin in the future only fixes the phase.
  const bool is_postdated = origin_ > time + origin_lead_max;
  const Time first = origin_ + offset - (is_postdated ? ((origin_ - time) / period_ + 2) * period_ : 0s);
  return time < first ? first : first + ((time - first) / period_ + 1) * period_;
}

Duration retry_delay(u32 failures) {
  return Duration(250ms) * (1 << std::min(failures, 4U));
}

}  // namespace keelhold
