#pragma once

// A store that is a directory, with each object in the file that key_of() names.

#include <filesystem>
#include <mutex>
#include <set>

#include "history/store.hpp"

namespace keelhold {

// Makes only system calls that a sandbox allows.
std::unique_ptr<StoreReader> directory_reader(std::filesystem::path root);

// Makes the directory, and the folders in it, whenever they are missing. The file system must have O_TMPFILE,
// as ext4, XFS, Btrfs and tmpfs do.
std::unique_ptr<StoreWriter> directory_writer(std::filesystem::path root);

// For filling a store that is not in use yet. It syncs each file and folder once, where that writer takes
// eight syncs for an object. But a power cut may leave any object damaged that no flush() has followed.
class BatchWriter final : public StoreWriter {
 public:
  explicit BatchWriter(const std::filesystem::path& root);

  WriteResult create(const ObjectName& name, ByteView bytes) override;
  WriteResult sync(const ObjectName& name) override;
  WriteResult flush();

 private:
  std::filesystem::path root_;
  std::mutex mutex_;
  std::set<std::filesystem::path> unsynced_;
};

}  // namespace keelhold
