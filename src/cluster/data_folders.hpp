#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "base/error.hpp"

namespace keelhold {

// Every folder at or below `root` that holds a log, a checkpoint or a segment, by its canonical path. Links
// are followed. Nothing is searched that `is_left_out` says so of. Fails if some folder cannot be searched.
Expected<std::set<std::filesystem::path>> data_folders_under(
    const std::filesystem::path& root, const std::function<bool(const std::filesystem::path&)>& is_left_out);

}  // namespace keelhold
