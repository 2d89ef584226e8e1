#pragma once

// Locks a stopped machine, and opens its old files.

#include "cluster/inventory.hpp"
#include "format1/ending.hpp"
#include "os/descriptor.hpp"

namespace keelhold {

// Fails if a program runs on the directory. Otherwise none can start on a lock file that exists until these
// are closed, and no other upgrade can. It changes nothing.
Expected<std::vector<Descriptor>> lock_stopped(const Inventory& machine);

// Opens folders, and keeps them open.
class OpenFolders {
 public:
  // The folder must exist.
  Expected<Files*> open(const std::filesystem::path& folder);
  // Those of plain_folders_under() that hold a log, a checkpoint or a segment of format 1. None if there is
  // no `root`.
  Expected<std::vector<Files*>> disks_under(const std::filesystem::path& root);
  // Likewise, those that hold a witness's copies of format 2. No folder is returned by two calls.
  Expected<std::vector<Files*>> witnesses_under(const std::filesystem::path& root);

 private:
  using Filter = std::function<Expected<bool>(const std::filesystem::path&, Files&)>;

  Expected<std::vector<Files*>> open_under(const std::filesystem::path& root, const Filter& is_wanted);

  std::set<std::filesystem::path> witnesses_;
  std::vector<std::unique_ptr<Files>> folders_;
};

}  // namespace keelhold
