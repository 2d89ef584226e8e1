#pragma once

#include <filesystem>

#include "base/files.hpp"

namespace keelhold {

// Files over a real directory, which is created if it is missing. Any thread may use it. Large writes and
// removals are spread out so that they do not hold up the sync of a log on the same disk. Once a file's sync
// has failed, every later one fails too, since the kernel has dropped what it could not write.
Expected<std::unique_ptr<Files>> open_disk_files(const std::filesystem::path& directory);

}  // namespace keelhold
