#pragma once

// Each unit has a user of its own, who could not use what root's commands write for it. Neither function does
// anything unless this process is root's, and `home` is another user's.

#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// Passes over what is in folders that are named `spared`.
Expected<> give_to_owner_of(const std::filesystem::path& home, const std::filesystem::path& tree,
                            std::string_view spared = {});

// For the rest of the process's life.
Expected<> become_owner_of(const std::filesystem::path& home);

}  // namespace keelhold
