#include "console/recent_stages.hpp"

namespace keelhold {

void RecentStages::begin_survey() {
  for (std::deque<Sums>* recent : {&all_, &slowest_}) {
    if (recent->size() == surveys) recent->pop_front();
    recent->emplace_back();
  }
}

void RecentStages::add(const DoorReport& before, const DoorReport& now) {
  all_.back().add(before.stages, now.stages);
  slowest_.back().add(before.slowest_stages, now.slowest_stages);
}

void RecentStages::Sums::add(const StageTotals& before, const StageTotals& now) {
  const auto growth = [](u64 from, u64 to) { return static_cast<double>(to - std::min(from, to)); };
  traces += growth(before.traces, now.traces);
  for (std::size_t stage = 0; stage < stage_count; ++stage)
    microseconds[stage] += growth(microseconds_in(before, stage), microseconds_in(now, stage));
}

std::optional<RecentStages::Means> RecentStages::means_of(const std::deque<Sums>& recent) {
  double traces = 0;
  for (const Sums& sums : recent) traces += sums.traces;
  if (traces == 0) return std::nullopt;
  Means means{};
  for (const Sums& sums : recent) {
    for (std::size_t stage = 0; stage < stage_count; ++stage)
      means[stage] += sums.microseconds[stage] / traces;
  }
  return means;
}

}  // namespace keelhold
