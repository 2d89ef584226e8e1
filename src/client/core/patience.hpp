#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace keelhold {

// How long an answer may take before it counts as late: TCP's estimator (RFC 6298) over this gateway's own
// answers. Being late only starts a probe, so the bound can be tight.
class Patience {
 public:
  static constexpr Duration least = 20ms;
  static constexpr Duration most = 5s;

  // What a large request takes beyond a small one.
  static constexpr Duration allowance(std::size_t operations) { return 40us * operations; }

  // Until the first answer, a guess from how long connecting took.
  Duration bound(Duration quickest_greeting) const {
    if (!usual_) return std::clamp(3 * std::min(quickest_greeting, most), least, most);
    return measured_bound();
  }

  // A wait beyond this means that requests queue up somewhere. Unlike the bound, it does not get used to
  // that.
  Duration backlog_bound() const { return well_beyond(quickest_); }

  static constexpr Duration well_beyond(Duration took) { return 2 * took + least_backlog; }

  void observe(Duration took) {
    newest_ = took;
    quickest_ = std::min(quickest_, took);
    if (!usual_) return restart(took);
    // One stall of the whole cluster says little about the next answer.
    took = std::min(took, 2 * measured_bound());
    deviation_ += (std::chrono::abs(took - *usual_) - deviation_) / 4;
    *usual_ += (took - *usual_) / 8;
  }

  Duration newest() const { return newest_; }
  Duration usual() const { return usual_.value_or(0us); }

  // Another door has just answered in this time, so a much longer bound is this door's own doing.
  void check_against(Duration other_took) {
    if (usual_ && measured_bound() > std::max(least, most_times_other * other_took)) restart(other_took);
  }

  void restart(Duration took) {
    usual_ = took;
    deviation_ = took / 4;
  }

 private:
  static constexpr int most_times_other = 3;
  static constexpr Duration least_backlog = 40ms;

  Duration measured_bound() const {
    return std::clamp(*usual_ + std::max(4 * deviation_, *usual_ / 2), least, most);
  }

  std::optional<Duration> usual_;
  Duration deviation_{};
  Duration quickest_ = most;
  Duration newest_ = most;
};

}  // namespace keelhold
