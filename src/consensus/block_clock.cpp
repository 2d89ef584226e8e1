#include "consensus/block_clock.hpp"

#include "base/rank.hpp"

namespace keelhold {
namespace {

// Half of the second that `max_age` leaves for messages.
constexpr Duration reading_lasts = 500ms;

}  // namespace

void BlockClock::on_successors_reading(Seat seat, Incarnation successor, Time claimed, Time now) {
  auto& [known, reading] = successors_[seat];
  if (successor < known && now - reading.heard_at <= reading_lasts) return;
  known = successor;
  reading = {claimed, now};
}

void BlockClock::on_handover(Seat seat, Incarnation successor) {
  const auto& [known, reading] = successors_[seat];
  readings_[seat] = known == successor ? reading : Reading{};
}

Time BlockClock::date(Time now) const {
  std::vector<Time> clocks{now};
  for (const Reading& reading : readings_) {
    const Duration age = now - reading.heard_at;
    if (age > reading_lasts || reading.claimed < now - 2 * limits::clock_skew - reading_lasts) continue;
    // That clock has run on meanwhile. After more than a beat, it may be this one that has jumped.
    const Duration since = std::min(age, beat);
    clocks.push_back(std::min(reading.claimed, Time::max() - beat) + since - since / limits::clock_slew);
  }
  return nth_highest(clocks, std::min(quorum_, clocks.size()));
}

}  // namespace keelhold
