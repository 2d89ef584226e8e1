#include "bench/stages.hpp"

namespace keelhold::bench {

void StageTable::add(u64 lag_us, const Trace& trace, u64 transfers) {
  Band& band = bands_[Histogram::bucket_of(lag_us + trace.total().count())];
  transfers_ += transfers;
  band.transfers += transfers;
  for (std::size_t stage = 0; stage < stages; ++stage) {
    const u64 took_us = stage == 0 ? lag_us : trace.stages[stage - 1].count();
    counts_[stage][Histogram::bucket_of(took_us)] += transfers;
    band.total_us[stage] += took_us * transfers;
  }
}

StageTable& StageTable::operator+=(const StageTable& other) {
  transfers_ += other.transfers_;
  for (std::size_t bucket = 0; bucket < Histogram::buckets && other.transfers_ > 0; ++bucket) {
    bands_[bucket].transfers += other.bands_[bucket].transfers;
    for (std::size_t stage = 0; stage < stages; ++stage) {
      counts_[stage][bucket] += other.counts_[stage][bucket];
      bands_[bucket].total_us[stage] += other.bands_[bucket].total_us[stage];
    }
  }
  return *this;
}

double StageTable::mean_of_slowest(std::size_t stage, double share) const {
  const double wanted = share * static_cast<double>(transfers_);
  double left = wanted;
  double total_us = 0;
  for (auto band = bands_.rbegin(); band != bands_.rend() && left > 0; ++band) {
    if (band->transfers == 0) continue;
    const auto transfers = static_cast<double>(band->transfers);
    total_us += static_cast<double>(band->total_us[stage]) * std::min(left / transfers, 1.0);
    left -= transfers;
  }
  return total_us / wanted;
}

std::vector<StageSummary> StageTable::summarise() const {
  std::vector<StageSummary> all;
  for (std::size_t stage = 0; stage < stages && transfers_ > 0; ++stage) {
    Histogram took;
    took.add_all(counts_[stage]);
    all.push_back({stage == 0 ? "bench_lag" : stage_names[stage - 1], took.percentile(0.5),
                   took.percentile(0.99), mean_of_slowest(stage, 1), mean_of_slowest(stage, 0.01)});
  }
  return all;
}

}  // namespace keelhold::bench
