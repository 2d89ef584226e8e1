#include "consensus/delay_gauge.hpp"

#include "base/rank.hpp"
#include "consensus/clock_slots.hpp"

namespace keelhold {

DelayGauge::DelayGauge(const Cluster& cluster, Seat own_seat)
    : quorum_(cluster.quorum()),
      long_delay_(ClockSlots::long_delay(cluster)),
      samples_(cluster.seats()),
      estimates_(cluster.seats(), unmeasured),
      unanswered_(cluster.seats()),
      excesses_(cluster.seats()) {
  estimates_[own_seat] = 0s;
  rank();
}

void DelayGauge::on_ping() {
  for (std::size_t seat = 0; seat < samples_.size(); ++seat)
    unanswered_[seat] += samples_[seat].empty() ? 0 : 1;
  rank();
  if (delay_ >= long_delay_ && delay_ != unmeasured) {
    long_for_beats_ = long_delay_beats;
  } else if (long_for_beats_ > 0) {
    --long_for_beats_;
  }
}

void DelayGauge::on_sample(Seat seat, Duration delay) {
  unanswered_[seat] = 0;
  auto& samples = samples_[seat];
  samples.push_back(std::clamp(delay, Duration::zero(), longest_sample));
  if (samples.size() > samples_kept) samples.pop_front();
  excesses_[seat] -= excesses_[seat] / samples_in_jitter;
  excesses_[seat] += std::max(samples.back() - estimates_[seat] - delay_ / 4, Duration{});
  estimates_[seat] = nth_highest(std::vector(samples.begin(), samples.end()), 1 + samples.size() / 4);
  rank();
}

// A seat that has gone is in no quorum, however near it was.
void DelayGauge::rank() {
  const auto of_quorum = [&](const std::vector<Duration>& by_seat) {
    std::vector<Duration> present;
    for (std::size_t seat = 0; seat < by_seat.size(); ++seat) {
      if (unanswered_[seat] <= most_unanswered) present.push_back(by_seat[seat]);
    }
    if (present.size() < quorum_) present = by_seat;
    return nth_highest(present, present.size() - quorum_ + 1);
  };
  delay_ = of_quorum(estimates_);
  jitter_ = of_quorum(excesses_) / samples_in_jitter;
}

}  // namespace keelhold
