#pragma once

// What one machine's directory holds, in any stage of its upgrade.

#include "cluster/directory.hpp"
#include "format1/ending.hpp"
#include "host/config.hpp"
#include "os/descriptor.hpp"

namespace keelhold {

// A TOML file's `format` tells which programs may run on it.
enum class UpgradeStage : u8 {
  old,      // it names none
  fenced,   // it names 1, so that neither release's programs run
  current,  // it names stored_format
};

Expected<UpgradeStage> stage_of(const std::filesystem::path& toml_file);
// Changes nothing else in the file.
Expected<> set_stage(const std::filesystem::path& toml_file, UpgradeStage stage);

// A warden's or a host's folder. Every machine has the folders of all wardens, most with nothing but the
// configuration.
struct Home {
  std::filesystem::path path;
  std::filesystem::path config_file;
  UpgradeStage stage = UpgradeStage::old;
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
  // followed. None if there is no `root`.
  Expected<std::vector<Files*>> disks_under(const std::filesystem::path& root);

 private:
  std::vector<std::unique_ptr<Files>> folders_;
};

}  // namespace keelhold
