#include "upgrade/home_census.hpp"

#include "base/mirrored_file.hpp"
#include "cluster/plan.hpp"
#include "os/disk_files.hpp"
#include "witness/shell/run.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

std::set<fs::path> contents_of(const fs::path& folder) {
  std::set<fs::path> paths(fs::directory_iterator(folder), {});
  paths.erase(folder / "lost+found");
  return paths;
}

}  // namespace

bool is_in_use(const Home& home) {
  // Editors leave their copies of a configuration beside it.
  return std::ranges::any_of(contents_of(home.path), [&](const fs::path& path) {
    return path.filename().native().find(home.config_file.filename()) == std::string::npos;
  });
}

bool has_mark_of(const Home& home, const Motion& upgrade) {
  return load_file(home.path / upgrade_mark_name, kib) ==
         encode(digest_of(std::get<Upgrade>(upgrade.matter).terms));
}

std::optional<u64> approved_version(const Home& home) {
  const auto approval =
      open_disk_files(home.path)
          .and_then([](const auto& files) { return read_mirrored(*files, approval_memory, mib); })
          .and_then([](const Mirrored& file) { return decode<Approval>(file.contents); });
  return approval ? std::optional(approval->list.version) : std::nullopt;
}

// Anybody can write a line `format`, so that alone does not show that this release made the home.
bool needs_converting(const Home& home, const ClusterDirectory& directory, const Motion& upgrade) {
  if (!is_in_use(home) || has_mark_of(home, upgrade)) return false;
  if (home.line.stage != UpgradeStage::current || !fs::exists(directory.applied_upgrade())) return true;
  const std::optional<u64> version = approved_version(home);
  return version && *version < upgrade.approval().list.version;
}

Expected<> check_no_volume_is_away(const Home& home) {
  for (const fs::path& folder : {home.path / "disks", witness_directory(home.path)}) {
    if (!fs::is_directory(folder) || !contents_of(folder).empty()) continue;
    return failure(
        "{} is empty, as a mount point is: put a plain copy of its volume there, or remove it. Mount nothing "
        "there at later boots",
        folder.string());
  }
  return {};
}

Expected<> check_no_home_is_missing(const Cluster& cluster, const ClusterDirectory& directory,
                                    const std::vector<Home>& homes) {
  std::set<fs::path> missing;
  for (const fs::path& folder : {directory.wardens(), directory.hosts()}) {
    if (!fs::exists(fs::symlink_status(folder))) continue;
    std::set<fs::path> inside = fs::is_directory(folder) ? contents_of(folder) : std::set<fs::path>{};
    std::erase_if(inside, [](const fs::path& path) { return fs::is_regular_file(path); });
    if (inside.empty()) missing.insert(folder);
    missing.merge(inside);
  }
  if (fs::exists(directory.plan())) {
    const auto plan = load_plan(directory.plan());
    KEELHOLD_TRY(plan);
    for (Seat seat = 0; plan->one_machine && seat < cluster.seats(); ++seat)
      missing.insert(directory.warden_home(seat));
    for (const Home& home : homes) {
      const auto* warden = std::get_if<WardenConfig>(&home.config);
      if (warden == nullptr || !plan->one_machine) continue;
      for (const PoolHost& host : warden->settings.hosts) missing.insert(directory.host_home(host.name));
    }
  }
  for (const Home& home : homes) missing.erase(home.path);
  if (missing.empty()) return {};
  return failure("{} is missing, or holds no configuration: mount it, or put its files back",
                 missing.begin()->string());
}

}  // namespace keelhold
