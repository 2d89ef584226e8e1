#pragma once

#include "client/core/connection_pool.hpp"

namespace keelhold {

// While anything is overdue, the open doors take turns at the request that has waited longest. Only a whole,
// verified answer makes a request less overdue, so no greeting, refusal or short page can hold the turns up.
//
// Scores and hedges are far quicker, but doors can mislead them. The order of turns does not depend on them.
class DoorTurns {
 public:
  // An outage makes requests overdue at all gateways at once. So the gap between turns doubles, up to this.
  static constexpr Duration max_gap = 16s;

  DoorTurns(Runtime& runtime, ConnectionPool& pool, std::size_t seats)
      : runtime_(runtime), pool_(pool), last_turns_(seats) {}

  // Of the latest turn.
  u64 number() const { return number_; }
  // They have gone on for several seconds.
  bool have_lasted() const { return doublings_ > early_turns; }

  // Whose turn it is.
  std::optional<DoorId> door() const {
    const bool is_open = std::ranges::count(pool_.routes(), door_, &Route::door) > 0;
    return is_open ? std::optional(door_) : std::nullopt;
  }

  // The door whose turn it is becomes the primary.
  void promote() {
    if (!door()) return;
    for (const Route& route : pool_.routes()) {
      if (route.door == door_) break;
      if (pool_.scores().ejection(route.seat) == 0)
        pool_.scores().eject(route.seat, DoorScores::Evidence::clear);
    }
    pool_.scores().readmit(pool_.seat_of(door_));
    pool_.sort_routes();
  }

  // A door is about to open that has had no turn.
  void hurry() { next_turn_ = std::min(next_turn_, runtime_.now() + first_gap); }

  // `overdue_at` is the earliest of all unanswered requests' and queries'.
  void poll(Time overdue_at, WakeTime& wake) {
    const Time now = runtime_.now();
    if (now < overdue_at) {
      if (now >= turn_ends_) door_ = 0;
      return wake.offer(overdue_at);
    }
    if (now < next_turn_ || pool_.routes().empty()) return wake.offer(next_turn_);
    if (now > next_turn_ + max_gap) {
      doublings_ = 0;
      last_turns_[pool_.routes().front().seat] = ++number_;  // the primary has had its chance
    }
    const Route next = std::ranges::min(pool_.routes(), {}, [&](Route one) { return last_turns_[one.seat]; });
    last_turns_[next.seat] = ++number_;
    door_ = next.door;
    next_turn_ = now + jittered(runtime_, doubled(first_gap, doublings_++, max_gap));
    turn_ends_ = now + min_turn;
    wake.offer(next_turn_);
  }

 private:
  static constexpr Duration first_gap = 1s;
  static constexpr Duration min_turn = 2s;  // unless the next one is due
  static constexpr u32 early_turns = 3;

  Runtime& runtime_;
  ConnectionPool& pool_;
  std::vector<u64> last_turns_;  // by seat
  u64 number_ = 0;
  DoorId door_ = 0;
  u32 doublings_ = 0;
  Time next_turn_;
  Time turn_ends_;
};

}  // namespace keelhold
