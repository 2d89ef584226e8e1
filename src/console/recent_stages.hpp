#pragma once

#include <deque>

#include "protocol/control_messages.hpp"
#include "protocol/trace.hpp"

namespace keelhold {

// A door knows nothing of a gateway's stages.
inline constexpr std::size_t first_door_stage = index_of(Stage::door_queue);
inline constexpr std::size_t last_door_stage = index_of(Stage::door_reply);

inline u64 microseconds_in(const StageTotals& totals, std::size_t stage) {
  return stage < totals.microseconds.size() ? totals.microseconds[stage] : 0;
}

// What one seat's doors have traced during the last few surveys. Their reports may hold anything.
class RecentStages {
 public:
  static constexpr std::size_t surveys = 10;

  using Means = std::array<double, stage_count>;  // in microseconds

  void begin_survey();
  // One door's reports in the survey before and in this one.
  void add(const DoorReport& before, const DoorReport& now);

  // Nothing without a trace.
  std::optional<Means> all() const { return means_of(all_); }
  std::optional<Means> slowest() const { return means_of(slowest_); }

 private:
  struct Sums {
    double traces = 0;
    Means microseconds{};

    void add(const StageTotals& before, const StageTotals& now);
  };

  static std::optional<Means> means_of(const std::deque<Sums>& recent);

  std::deque<Sums> all_;  // by survey
  std::deque<Sums> slowest_;
};

}  // namespace keelhold
