#include "ordering/delay_gauge.hpp"

#include "base/rank.hpp"

namespace keelhold {

DelayGauge::DelayGauge(const Cluster& cluster, Seat own_seat)
    : quorum_(cluster.quorum()), samples_(cluster.seats()), estimates_(cluster.seats(), unmeasured) {
  estimates_[own_seat] = 0s;
  rank();
}

void DelayGauge::on_sample(Seat seat, Duration delay) {
  auto& samples = samples_[seat];
  samples.push_back(std::clamp(delay, Duration::zero(), longest_sample));
  if (samples.size() > samples_kept) samples.pop_front();
  estimates_[seat] = nth_highest(std::vector(samples.begin(), samples.end()), 1 + samples.size() / 4);
  rank();
}

void DelayGauge::rank() {
  delay_ = nth_highest(estimates_, estimates_.size() - quorum_ + 1);
}

}  // namespace keelhold
