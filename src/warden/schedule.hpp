#pragma once

#include "warden/settings.hpp"

namespace keelhold {

// Time slots. Each seat works its own out from the period and the origin.
class Schedule {
 public:
  static constexpr Duration promise = 20min;
  static constexpr Duration longest_period = 19min;  // leaves a minute for the rebuild itself
  static constexpr Duration shortest_turn = 2s;
  static constexpr Duration longest_drain = 3s;
  static constexpr Duration longest_door_drain = 20s;

  Schedule(const WardenSettings& settings, Seat seats);

  // The time that a rebuild may take before the predecessor's lease ends.
  Duration slack() const;
  Duration lease() const { return period_ + slack(); }
  // For gateways to leave a predecessor.
  Duration drain() const;
  // For a door with that many callers, each of which needs a handshake with its successor.
  Duration door_drain(u32 callers, Duration lease_left) const;

  // The first turn after `time`.
  Time replica_turn_after(Time time) const;
  Time vault_turn_after(Time time) const;
  Time door_turn_after(u16 door, Time time) const;

 private:
  // A new schedule begins a moment from now, by a clock that may be ahead of this one.
  static constexpr Duration origin_lead_max = 10s;

  Time turn_after(Duration offset, Time time) const;

  Duration period_;
  Time origin_;
  Seat seat_;
  Seat seats_;
  u16 doors_;
};

// The wait before another try, after `failures` in a row.
Duration retry_delay(u32 failures);

}  // namespace keelhold
