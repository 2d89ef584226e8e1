#pragma once

// The two ways to search a directory: for what may be read, and for what must not go unread in silence.

#include <climits>
#include <filesystem>
#include <functional>
#include <set>

#include "base/error.hpp"

namespace keelhold {

// By their canonical paths.
struct DataFolders {
  std::set<std::filesystem::path> disks;  // hold a log, a checkpoint, a segment or a witness's copy
  std::set<std::filesystem::path> stores;
};

// A folder that no command reads: what an upgrade has set aside, or a file system's `lost+found`.
bool is_never_read(const std::filesystem::path& folder);

// `root` and the folders below it, down to `max_depth`, in order. Links below it are not followed, so that
// one seat's disk cannot pass another's off as its own. Fails if they are far more than a host has.
Expected<std::set<std::filesystem::path>> plain_folders_under(const std::filesystem::path& root,
                                                              int max_depth = INT_MAX);

// All at or below `root`. Links to folders are followed. Nothing is searched that `is_left_out` says so of.
//
// Fails, and names the place, where there may be data that no reader would see: in a folder that cannot be
// searched, behind a link that leads nowhere, or behind one that stands for a file of a disk or a part of a
// store.
Expected<DataFolders> data_folders_under(
    const std::filesystem::path& root, const std::function<bool(const std::filesystem::path&)>& is_left_out);

// Without `lost+found`, and empty if the folder does not exist. Fails if it cannot be listed, or is a link
// that leads nowhere.
Expected<std::set<std::filesystem::path>> entries_of(const std::filesystem::path& folder);

}  // namespace keelhold
