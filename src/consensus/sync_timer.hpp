#pragma once

#include "consensus/effects.hpp"

namespace keelhold {

// Times this replica's own syncs, one at a time, so that it does not blame a leader for a slow disk. The
// DelayGauge would learn of that only many syncs later, and believes no more than half a second.
//
// No peer has a say in this. A replica whose disk alone is slow suspects a leader late, and still joins the
// f + 1 others that do so in time.
class SyncTimer {
 public:
  void update(const EffectQueue& effects, Time now) {
    if (timed_ != 0 && effects.is_synced(timed_)) {
      last_ = std::min(now - since_, max_sync);
      last_counts_until_ = now + syncs_remembered * last_;
      timed_ = 0;
    }
    if (timed_ == 0 && !effects.is_synced(effects.last_mark())) {
      timed_ = effects.last_mark();
      since_ = now;
    }
    const Duration sync = std::max(timed_ != 0 ? now - since_ : 0us, now < last_counts_until_ ? last_ : 0us);
    delay_ = 2 * (std::clamp(sync, usual_sync, max_sync) - usual_sync);
  }

  // The least delay from which timeouts should be derived. A record may wait for one sync before its own.
  Duration delay() const { return delay_; }

 private:
  // A leader's allowance covers this much.
  static constexpr Duration usual_sync = 20ms;
  static constexpr Duration max_sync = 10s;
  // Other seats' syncs of the same records end within this many.
  static constexpr int syncs_remembered = 3;

  LogMark timed_ = 0;
  Time since_;
  Duration last_{};
  Time last_counts_until_;
  Duration delay_{};
};

}  // namespace keelhold
