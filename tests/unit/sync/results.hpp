#pragma once

#include "execution/state_machine.hpp"

namespace keelhold {

// Of all lanes, in the order of execution.
inline std::vector<Result> results_of(const Execution& execution) {
  std::vector<Result> results;
  for (const LaneResults& own : execution.lanes) {
    for (codec::Reader reader(own.range.results); !reader.at_end();) {
      const bool is_sound = reader.read(results.emplace_back());
      KEELHOLD_ASSERT(is_sound);
    }
  }
  return results;
}

}  // namespace keelhold
