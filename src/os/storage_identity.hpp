#pragma once

// A path is not the storage behind it. What a process has opened, or bound into a sandbox, can be moved,
// deleted, replaced, unmounted or mounted over, and then works on although no restart would find it. So a
// process notes where its path led, and checks that after each sync on which a claim rests, and on a beat.
//
// These calls block as the file system does. A failure that is_unreadable() proves nothing.

#include <filesystem>

#include "base/files.hpp"

namespace keelhold {

// Of a file or a directory, until the machine restarts. Never store one.
struct StorageId {
  u64 device = 0;
  u64 inode = 0;
  u64 born_ns = 0;  // since a deleted inode's number is used again; 0 if the file system does not say

  bool operator==(const StorageId&) const = default;
};

// Follows links.
Expected<StorageId> storage_at(const std::filesystem::path& path);
Expected<> check_leads_to(const std::filesystem::path& path, const StorageId& storage);

// Where the file system that holds `path` is mounted. An empty mount point has another than its volume had.
Expected<std::filesystem::path> mount_point_of(const std::filesystem::path& path);
// `record` is the file that remembers this mount point.
Expected<> check_still_mounted(const std::filesystem::path& volume, const std::filesystem::path& record);
// For a place of which nothing is remembered yet. Fails if /etc/fstab has a volume for it that is not
// mounted.
Expected<> check_no_volume_is_due(const std::filesystem::path& path);

}  // namespace keelhold
