#include "protocol/thresholds.hpp"

#include <fmt/ranges.h>

#include "protocol/limits.hpp"

namespace keelhold {

Expected<Thresholds> Thresholds::of(std::size_t seats, std::optional<std::size_t> faults) {
  std::vector<std::size_t> fitting;
  for (std::size_t f = 1; seats <= limits::seats && 3 * f < seats; ++f) {
    if ((seats - 3 * f - 1) % 2 == 0) fitting.push_back(f);
  }
  if (fitting.empty())
    return failure("a cluster has 3f+2k+1 replicas (4, or 6 to {}), not {}", limits::seats, seats);
  if (faults && std::ranges::count(fitting, *faults) == 0) {
    return failure("a cluster has 3f+2k+1 replicas, so with {} of them the faults must be {}, not {}", seats,
                   fmt::join(fitting, " or "), *faults);
  }
  const Thresholds found(static_cast<Seat>(seats), faults.value_or(fitting.back()));
  KEELHOLD_ASSERT(2 * found.quorum() > seats + found.f() && found.quorum() <= max_quorum(seats));
  return found;
}

}  // namespace keelhold
