#pragma once

// For what only its owner may read, and is not written by store_file(). Both also fix the mode of what an
// earlier release, or somebody's umask, has left open.

#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// Creates it if it is missing. It is no failure if an existing one is not ours to change, since each file in
// it is private too.
Expected<> make_private_directory(const std::filesystem::path& directory);

// Creates an empty file if there is none. An existing one is not opened, so this process keeps its locks on
// it, and a pipe or a device is left alone.
Expected<> make_private_file(const std::filesystem::path& file);

}  // namespace keelhold
