#include "upgrade/machine.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "cluster/data_folders.hpp"
#include "os/disk_files.hpp"
#include "os/process_lock.hpp"
#include "witness/shell/run.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// The kind of lock that a sandbox holds on its disk.
Expected<Descriptor> take_file_lock(const fs::path& path, std::string_view if_held) {
  Descriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) return failure("{}: {} is locked", if_held, path.string());
  return system_failure("cannot lock", path.native());
}

}  // namespace

Expected<std::vector<Descriptor>> lock_stopped(const Inventory& machine) {
  const ClusterDirectory& directory = machine.directory();
  constexpr const char* is_running = "the cluster is still running, so stop it first";
  std::vector<Descriptor> locks;
  const auto keep = [&](Expected<Descriptor> lock) -> Expected<> {
    KEELHOLD_TRY(lock);
    locks.push_back(std::move(*lock));
    return {};
  };
  KEELHOLD_TRY(keep(take_file_lock(directory.root(), "another upgrade is at work")));
  std::vector files{directory.supervisor_lock(), directory.up_lock()};
  for (const Home& home : machine.homes())
    files.insert(files.end(), {home.path / "lock", witness_directory(home.path) / "lock"});
  for (const fs::path& file : files) {
    if (!fs::exists(file)) continue;
    const Expected<> kept = keep(take_process_lock(file));
    if (!kept && is_process_lock_held(file).value_or(false)) return in_context(is_running, kept.error());
    KEELHOLD_TRY(kept);
  }
  // A sandbox may outlive its agent for a moment.
  for (const Home& home : machine.homes()) {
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
  const auto folders = plain_folders_under(root);
  KEELHOLD_TRY(folders);
  for (const fs::path& folder : *folders) {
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
