#include "base/wait_histogram.hpp"

#include <algorithm>

namespace keelhold {

void WaitHistogram::add(Duration wait) {
  counts.resize(buckets);
  ++counts[std::ranges::lower_bound(bounds, wait) - bounds.begin()];
  total_us += wait.count();
}

WaitHistogram WaitHistogram::since(const WaitHistogram& earlier) const {
  const auto growth = [](u64 from, u64 to) { return to - std::min(from, to); };
  WaitHistogram added{.total_us = growth(earlier.total_us, total_us)};
  for (std::size_t bucket = 0; bucket < buckets; ++bucket) {
    added.counts.push_back(growth(earlier.count_in(bucket), count_in(bucket)));
  }
  return added;
}

std::optional<Duration> WaitHistogram::percentile(double share) const {
  double all = 0;
  for (std::size_t bucket = 0; bucket < buckets; ++bucket) all += static_cast<double>(count_in(bucket));
  if (all == 0) return {};
  double left = share * all;
  for (std::size_t bucket = 0; bucket < bounds.size(); ++bucket) {
    const auto count = static_cast<double>(count_in(bucket));
    if (count > 0 && left <= count) {
      const Duration from = bucket > 0 ? bounds[bucket - 1] : 0us;
      return from + std::chrono::round<Duration>((bounds[bucket] - from) * (left / count));
    }
    left -= count;
  }
  return bounds.back();
}

}  // namespace keelhold
