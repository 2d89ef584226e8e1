#pragma once

#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// Returns only if the warden cannot start. There is no orderly stop: it may be killed at any time.
Expected<> run_warden(const std::filesystem::path& config_file);

}  // namespace keelhold
