#pragma once

#include <cstdlib>
#include <string_view>

namespace keelhold {

// Rival designs, to be measured against the real one. KEELHOLD_EXPERIMENT names one:
//   all-check    every replica checks every signature
//   some-check   the door and f others do
//   door-checks  the door does, and the rest check tags
//   two-doors    a gateway sends every request to both of its doors, which is f + 1 of four
inline bool is_experiment(std::string_view name) {
  static const char* const chosen = std::getenv("KEELHOLD_EXPERIMENT");
  return chosen != nullptr && name == chosen;
}

}  // namespace keelhold
