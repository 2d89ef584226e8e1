#pragma once

// A store that is a directory, with each object in the file that key_of() names.

#include <filesystem>

#include "history/store.hpp"

namespace keelhold {

// Makes only system calls that a sandbox allows.
std::unique_ptr<StoreReader> directory_reader(std::filesystem::path root);

// Makes the directory, and the folders in it, whenever they are missing. The file system must have O_TMPFILE,
// as ext4, XFS, Btrfs and tmpfs do.
std::unique_ptr<StoreWriter> directory_writer(std::filesystem::path root);

}  // namespace keelhold
