#include "protocol/trace.hpp"

#include <limits>
#include <numeric>
#include <utility>

namespace keelhold {
namespace {

void add_to(StageTotals& totals, const Trace& trace) {
  ++totals.traces;
  totals.microseconds.resize(stage_count);
  for (std::size_t stage = 0; stage < stage_count; ++stage)
    totals.microseconds[stage] += trace.stages[stage].count();
}

}  // namespace

Duration Trace::total() const {
  return std::accumulate(stages.begin(), stages.end(), Duration{});
}

Duration Trace::adopt(const StageTimes& claimed, Stage first, Stage last, Duration round_trip) {
  KEELHOLD_ASSERT(round_trip >= 0s);
  for (std::size_t stage = index_of(first); stage <= index_of(last) && stage < claimed.size(); ++stage) {
    stages[stage] = std::min(Duration(claimed[stage]), round_trip);
    round_trip -= stages[stage];
  }
  return round_trip;
}

StageTimes Trace::to_times() const {
  constexpr Duration longest(std::numeric_limits<u32>::max());
  StageTimes times;
  times.reserve(stage_count);
  for (const Duration stage : stages) times.push_back(static_cast<u32>(std::min(stage, longest).count()));
  return times;
}

void StageCounter::add(const Trace& trace) {
  add_to(all_, trace);
  if (trace.total() > slowest_in_group_.total()) slowest_in_group_ = trace;
  if (all_.traces % group_size == 0) add_to(slowest_, std::exchange(slowest_in_group_, {}));
}

}  // namespace keelhold
