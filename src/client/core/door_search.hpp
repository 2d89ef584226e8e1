#pragma once

#include "client/core/connection_pool.hpp"

namespace keelhold {

// The rule that reaches every door in a bounded time. While any request is overdue, the gateway visits one
// door after another, and gives each the request that has waited longest. Only a whole, verified answer makes
// a request less overdue, so no greeting, refusal, short page or reconnection can hold the search up.
//
// Scores and hedges are far quicker, but doors can mislead them. Nothing here depends on them.
class DoorSearch {
 public:
  // A request is overdue after three quarters of this at the least, as the gateway's key has it.
  static constexpr Duration patience_max = 1s;
  // An outage makes all gateways search at once. So the gap between visits doubles, up to this.
  static constexpr Duration gap_max = 16s;

  DoorSearch(Runtime& runtime, ConnectionPool& pool, const PublicKey& own_key)
      : runtime_(runtime), pool_(pool), patience_(patience_max - own_key[0] * patience_max / 1024) {}

  Duration patience() const { return patience_; }
  // The number of the latest visit.
  u64 visit() const { return visits_; }

  // `overdue_at` is the earliest of all unanswered requests' and queries'.
  void poll(Time overdue_at, WakeTime& wake) {
    const Time now = runtime_.now();
    // With no door, calls wait before they become requests.
    const bool is_doorless = pool_.routes().empty();
    doorless_since_ = is_doorless ? std::min(doorless_since_, now) : never;
    if (is_doorless) overdue_at = std::min(overdue_at, doorless_since_ + patience_);
    if (now < overdue_at) {
      is_searching_ = false;
      if (now >= visit_ends_) {
        visit_ends_ = never;
        pool_.end_visit();
      }
      wake.offer(visit_ends_);
      return wake.offer(overdue_at);
    }
    // After a blackout, every gateway's own dials are in the queue already.
    const Time due = std::max(next_visit_, overdue_at + (is_doorless ? doorless_patiences * patience_ : 0us));
    if (now < due) return wake.offer(due);
    if (!std::exchange(is_searching_, true)) pool_.begin_search();
    if (now > next_visit_ + gap_max) doublings_ = 0;
    next_visit_ = now + jittered(runtime_, doubled(first_gap, doublings_++, gap_max));
    visit_ends_ = now + visit_time_min;
    ++visits_;
    pool_.visit_next();
    wake.offer(next_visit_);
  }

 private:
  static constexpr Duration first_gap = 1s;
  static constexpr Duration visit_time_min = 2s;  // unless the next one is due
  static constexpr int doorless_patiences = 7;

  Runtime& runtime_;
  ConnectionPool& pool_;
  Duration patience_;
  bool is_searching_ = false;
  u64 visits_ = 0;
  u32 doublings_ = 0;
  Time next_visit_;
  Time visit_ends_ = never;
  Time doorless_since_ = never;
};

}  // namespace keelhold
