#pragma once

#include "cli/lab/demo_day.hpp"

namespace keelhold::cli {

// Members 1, 2 and 3 pay each other's customers in `window`, which must be open, under version 3. Fails
// unless their statements add up.
Expected<> show_payroll(const std::filesystem::path& directory, WindowNumber window, const RunCommand& run,
                        Output& output);

}  // namespace keelhold::cli
