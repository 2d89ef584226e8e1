#pragma once

// What one machine's directory holds, in any stage of its upgrade.

#include "cluster/directory.hpp"
#include "format1/ending.hpp"
#include "host/config.hpp"
#include "os/descriptor.hpp"
#include "upgrade/formats.hpp"

namespace keelhold {

// A warden's or a host's folder. Every machine has the folders of all wardens, most with nothing but the
// configuration.
struct Home {
  std::filesystem::path path;
  std::filesystem::path config_file;
  FormatLine line;
  Seat seat = 0;
  std::variant<WardenConfig, AgentConfig> config;

  bool is_host_of(Role role) const;
};

// The wardens' come first.
Expected<std::vector<Home>> homes_in(const Cluster& cluster, const ClusterDirectory& directory);

// Fails if a program runs on the directory. Otherwise none can start on a lock file that exists until these
// are closed, and no other upgrade can. It changes nothing.
Expected<std::vector<Descriptor>> lock_stopped(const ClusterDirectory& directory,
                                               const std::vector<Home>& homes);

// Opens folders, and keeps them open.
class OpenFolders {
 public:
  // The folder must exist.
  Expected<Files*> open(const std::filesystem::path& folder);
  // Those at or below `root` that hold a log, a checkpoint or a segment of format 1. Links below it are not
  // followed, and what an earlier upgrade set aside is left out. None if there is no `root`.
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
