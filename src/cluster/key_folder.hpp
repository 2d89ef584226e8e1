#pragma once

#include "cluster/plan.hpp"

namespace keelhold {

// A plan's keys, from a folder with one file for each, as `admin make-key` printed it. docs/operator/keys.md
// has the files' names. Fails if one is missing, or a file there is nobody's.
Expected<PlanKeys> load_key_folder(const std::filesystem::path& folder, const std::vector<SeatPlan>& seats);

}  // namespace keelhold
