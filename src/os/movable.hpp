#pragma once

#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// For whoever is about to rename or remove `tree`, and put something else in its place. Fails, and names the
// place, if `tree` or anything below it is a mount point or a link, or cannot be looked at. A tree that does
// not exist passes.
//
// A rename takes mounts and links along. What is written in their place then lies on another file system than
// the operators meant, and the next boot mounts the old volume over it. A removal empties the volume.
Expected<> check_movable(const std::filesystem::path& tree);

}  // namespace keelhold
