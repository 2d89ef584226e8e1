#include "upgrade/machine.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "os/disk_files.hpp"
#include "os/process_lock.hpp"
#include "witness/shell/run.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Several times what a host has. An intruder chooses what is on its disk.
constexpr std::size_t max_folders = 4096;
constexpr int max_depth = 8;

template <class Config>
Expected<> add_homes(const fs::path& folder, const char* config_name, Expected<Config> (*read)(ConfigTable),
                     std::vector<Home>& homes) {
  if (!fs::exists(folder)) return {};
  for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(folder), {})) {
    if (!fs::is_directory(path) || !fs::exists(path / config_name)) continue;
    const auto line = read_format_line(path / config_name);
    KEELHOLD_TRY(line);
    auto config = ConfigTable::load(path / config_name).and_then(read);
    KEELHOLD_TRY(config);
    Home& home = homes.emplace_back(Home{path, path / config_name, *line, 0, *config});
    if constexpr (std::is_same_v<Config, WardenConfig>) {
      home.seat = config->settings.seat;
    } else {
      home.seat = config->seat;
    }
  }
  return {};
}

// The kind of lock that a sandbox holds on its disk.
Expected<Descriptor> take_file_lock(const fs::path& path, std::string_view if_held) {
  Descriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) return failure("{}: {} is locked", if_held, path.string());
  return system_failure("cannot lock", path.native());
}

}  // namespace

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
  constexpr const char* is_running = "the cluster is still running, so stop it first";
  std::vector<Descriptor> locks;
  const auto keep = [&](Expected<Descriptor> lock) -> Expected<> {
    KEELHOLD_TRY(lock);
    locks.push_back(std::move(*lock));
    return {};
  };
  KEELHOLD_TRY(keep(take_file_lock(directory.root(), "another upgrade is at work")));
  std::vector files{directory.supervisor_lock(), directory.up_lock()};
  for (const Home& home : homes)
    files.insert(files.end(), {home.path / "lock", witness_directory(home.path) / "lock"});
  for (const fs::path& file : files) {
    if (!fs::exists(file)) continue;
    const Expected<> kept = keep(take_process_lock(file));
    if (!kept && is_process_lock_held(file).value_or(false)) return in_context(is_running, kept.error());
    KEELHOLD_TRY(kept);
  }
  // A sandbox may outlive its agent for a moment.
  for (const Home& home : homes) {
    std::error_code none;
    for (const fs::path& file : fs::directory_iterator(home.path / "disks", none)) {
      if (file.extension() == ".lock") KEELHOLD_TRY(keep(take_file_lock(file, is_running)));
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
  return open_under(root, [](const fs::path& /*path*/, Files& folder) {
    return format1::list_disk(folder).map([](const format1::DiskListing& listing) {
      return listing.logs.size() + listing.checkpoints.size() + listing.segments.size() > 0;
    });
  });
}

Expected<std::vector<Files*>> OpenFolders::witnesses_under(const fs::path& root) {
  return open_under(root, [&](const fs::path& path, Files& folder) {
    return format1::has_witness_copies(folder).map(
        [&](bool has_copies) { return has_copies && witnesses_.insert(fs::canonical(path)).second; });
  });
}

Expected<std::vector<Files*>> OpenFolders::open_under(const fs::path& root, const Filter& is_wanted) {
  std::vector<Files*> found;
  if (!fs::exists(root)) return found;
  std::set<fs::path> folders{root};
  for (fs::recursive_directory_iterator entry(root), end; entry != end; ++entry) {
    // Only root can read a file system's own.
    if (entry->path().filename() == "lost+found" || entry->path().filename() == before_upgrade_name) {
      entry.disable_recursion_pending();
    } else if (!entry->is_symlink() && entry->is_directory()) {
      folders.insert(entry->path());
    }
    if (folders.size() > max_folders || entry.depth() > max_depth)
      return failure("{} has too many folders: name its disks one by one", root.string());
  }
  for (const fs::path& folder : folders) {
    const auto files = open(folder);
    KEELHOLD_TRY(files);
    const auto wanted = is_wanted(folder, **files);
    KEELHOLD_TRY(wanted);
    if (*wanted) {
      found.push_back(*files);
    } else {
      folders_.pop_back();
    }
  }
  return found;
}

}  // namespace keelhold
