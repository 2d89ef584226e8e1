#include "bench/summary.hpp"

#include <map>

#include "bench/driver.hpp"

namespace keelhold::bench {
namespace {

// Durations from several drivers. A histogram rounds up, so nothing is shown above the exact maximum.
struct Durations {
  Histogram histogram;
  u64 max_us = 0;

  void add(const auto& counts, u64 at_most_us) {
    histogram.add_all(counts);
    max_us = std::max(max_us, at_most_us);
  }
  u64 percentile(double share) const { return std::min(histogram.percentile(share), max_us); }
  Percentiles percentiles() const {
    return {histogram.count(), percentile(0.5), percentile(0.99), percentile(1)};
  }
};

struct Group {
  Durations waits;
  Durations lags;
  u64 unknown = 0;

  void add(const Tally& tally, const Details& details) {
    waits.add(tally.waits, tally.longest_wait_us);
    lags.add(details.lags, tally.longest_lag_us);
    unknown += tally.unknown;
  }
};

}  // namespace

Summary summarise(Board& board, const Assignment& assignment) {
  Group all;
  std::map<InstitutionId, Group> members;
  std::array<Durations, kind_names.size()> kinds;
  Durations events;
  const auto stages = std::make_unique<StageTable>();
  for (std::size_t driver = 0; driver < assignment.drivers(); ++driver) {
    const Tally& tally = board.tallies()[driver];
    const Details& details = board.details()[driver];
    events.add(details.event_delays, no_time_us);
    if (tally.offered == 0) continue;
    all.add(tally, details);
    if (!assignment.members.empty()) members[assignment.members[driver]].add(tally, details);
    for (std::size_t kind = 0; kind < kinds.size(); ++kind)
      kinds[kind].add(details.waits[kind], tally.longest_wait_us);
    *stages += details.stages;
  }

  Summary summary{.offered = board.sum(&Tally::offered),
                  .answered = board.sum(&Tally::answered),
                  .unknown = all.unknown,
                  .duration_us = std::max<u64>(board.last_answer_us, board.last_due_us),
                  .p50_us = all.waits.percentile(0.5),
                  .p99_us = all.waits.percentile(0.99),
                  .p999_us = all.waits.percentile(0.999),
                  .max_us = all.waits.max_us,
                  .longest_gap_us = board.longest_gap_us,
                  .lag = all.lags.percentiles(),
                  .events = events.percentiles(),
                  .traced = stages->transfers(),
                  .stages = stages->summarise()};
  std::ranges::transform(kinds, summary.kinds.begin(), &Durations::percentiles);
  for (const auto& [member, group] : members)
    summary.members.push_back({member, group.unknown, group.waits.percentiles(), group.lags.percentiles()});
  for (const Tally& tally : board.tallies()) {
    summary.worst_gateway_p99_us =
        std::max(summary.worst_gateway_p99_us, std::min(tally.worst_gateway_p99_us, summary.max_us));
    summary.counts += tally.counts;
  }
  return summary;
}

}  // namespace keelhold::bench
