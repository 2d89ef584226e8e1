#pragma once

#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// Makes a missing directory with one empty file or folder in it. No kill or power cut leaves it empty, which
// is how a volume looks that is not mounted. One that exists is left as it is. Callers may race.
Expected<> make_directory_with(const std::filesystem::path& directory, std::string_view entry,
                               std::filesystem::file_type type);

}  // namespace keelhold
