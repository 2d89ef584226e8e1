#include "upgrade/machine.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <boost/algorithm/string/erase.hpp>

#include "os/disk_files.hpp"
#include "os/process_lock.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view fence = "format = 1  # `keelhold upgrade` was cut short: run it again\n";
constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
// Several times what a host has. An intruder chooses what is on its disk.
constexpr std::size_t max_folders = 4096;
constexpr int max_depth = 8;

template <class Config>
Expected<> add_homes(const fs::path& folder, const char* config_name, Expected<Config> (*read)(ConfigTable),
                     std::vector<Home>& homes) {
  if (!fs::exists(folder)) return {};
  for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(folder), {})) {
    if (!fs::is_directory(path) || !fs::exists(path / config_name)) continue;
    const auto stage = stage_of(path / config_name);
    KEELHOLD_TRY(stage);
    auto config = ConfigTable::load(path / config_name).and_then(read);
    KEELHOLD_TRY(config);
    Home& home = homes.emplace_back(Home{path, path / config_name, *stage, 0, *config});
    if constexpr (std::is_same_v<Config, WardenConfig>) {
      home.seat = config->settings.seat;
    } else {
      home.seat = config->seat;
    }
  }
  return {};
}

// The kind of lock that a sandbox holds on its disk.
Expected<Descriptor> take_file_lock(const fs::path& path) {
  Descriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
    return system_failure("cannot lock", path.native());
  return lock;
}

}  // namespace

Expected<UpgradeStage> stage_of(const fs::path& toml_file) {
  auto table = ConfigTable::load(toml_file);
  KEELHOLD_TRY(table);
  if (!table->has("format")) return UpgradeStage::old;
  if (table->format() == 1) return UpgradeStage::fenced;
  KEELHOLD_TRY(ConfigTable::load_current(toml_file));
  return UpgradeStage::current;
}

Expected<> set_stage(const fs::path& toml_file, UpgradeStage stage) {
  const auto present = stage_of(toml_file);
  KEELHOLD_TRY(present);
  if (*present >= stage) return {};
  const auto bytes = load_file(toml_file, mib);
  KEELHOLD_TRY(bytes);
  std::string text(bytes->begin(), bytes->end());
  if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
  if (*present == UpgradeStage::fenced && text.find(fence) == std::string::npos)
    return failure("{} has a line `format` that no upgrade wrote: remove it", toml_file.string());
  boost::erase_first(text, fence);
  text.insert(
      0, stage == UpgradeStage::fenced ? std::string(fence) : fmt::format("format = {}\n", stored_format));
  return store_file(toml_file, bytes_of(text), Readers::everyone);
}

bool Home::is_host_of(Role role) const {
  const auto* host = std::get_if<AgentConfig>(&config);
  return host != nullptr && host->role == role;
}

Expected<std::vector<Home>> homes_in(const Cluster& cluster, const ClusterDirectory& directory) {
  std::vector<Home> homes;
  KEELHOLD_TRY(add_homes(directory.wardens(), "warden.toml", read_warden_config, homes));
  KEELHOLD_TRY(add_homes(directory.hosts(), "agent.toml", read_agent_config, homes));
  for (const Home& home : homes) {
    if (home.seat >= cluster.seats())
      return failure("the cluster has no seat {}: set `seat` in {}", home.seat, home.config_file.string());
  }
  return homes;
}

Expected<std::vector<Descriptor>> lock_stopped(const ClusterDirectory& directory,
                                               const std::vector<Home>& homes) {
  std::vector<Descriptor> locks;
  const auto keep = [&](Expected<Descriptor> lock) -> Expected<> {
    if (!lock) return failure("the cluster is still running, so stop it first: {}", lock.error().message);
    locks.push_back(std::move(*lock));
    return {};
  };
  if (!keep(take_file_lock(directory.root())))
    return failure("another upgrade is at work in {}", directory.root().string());
  std::vector files{directory.supervisor_lock(), directory.up_lock()};
  for (const Home& home : homes) files.push_back(home.path / "lock");
  for (const fs::path& file : files) {
    if (fs::exists(file)) KEELHOLD_TRY(keep(take_process_lock(file)));
  }
  // A sandbox may outlive its agent for a moment.
  for (const Home& home : homes) {
    std::error_code none;
    for (const fs::path& file : fs::directory_iterator(home.path / "disks", none)) {
      if (file.extension() == ".lock") KEELHOLD_TRY(keep(take_file_lock(file)));
    }
  }
  return locks;
}

Expected<Files*> OpenFolders::open(const fs::path& folder) {
  if (!fs::is_directory(folder)) return failure("{} is not a directory", folder.string());
  auto files = open_disk_files(folder);
  KEELHOLD_TRY(files);
  return folders_.emplace_back(std::move(*files)).get();
}

Expected<std::vector<Files*>> OpenFolders::disks_under(const fs::path& root) {
  std::vector<Files*> disks;
  if (!fs::exists(root)) return disks;
  std::set<fs::path> folders{root};
  for (fs::recursive_directory_iterator entry(root), end; entry != end; ++entry) {
    // Only root can read a file system's own.
    if (entry->path().filename() == "lost+found") {
      entry.disable_recursion_pending();
    } else if (!entry->is_symlink() && entry->is_directory()) {
      folders.insert(entry->path());
    }
    if (folders.size() > max_folders || entry.depth() > max_depth)
      return failure("{} has too many folders: name its disks one by one", root.string());
  }
  for (const fs::path& folder : folders) {
    const auto disk = open(folder);
    KEELHOLD_TRY(disk);
    const auto listing = format1::list_disk(**disk);
    KEELHOLD_TRY(listing);
    if (listing->logs.size() + listing->checkpoints.size() + listing->segments.size() > 0) {
      disks.push_back(*disk);
    } else {
      folders_.pop_back();
    }
  }
  return disks;
}

}  // namespace keelhold
