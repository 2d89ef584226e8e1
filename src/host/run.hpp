#pragma once

#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// Returns only if the agent cannot start. There is no orderly stop: it may be killed at any time, and its
// processes die with it. `program` has the command `witness`.
Expected<> run_agent(const std::filesystem::path& config_file, const std::filesystem::path& program);

}  // namespace keelhold
