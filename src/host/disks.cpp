#include "host/disks.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "history/segment_file.hpp"
#include "os/disk_call.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr Duration claim_step = 10ms;
constexpr int claim_steps = 100;
constexpr int most_names_searched = 1000;
// A file system frees a file's blocks in one transaction, and every sync waits for that.
constexpr off_t bytes_freed_at_once = 8 * mib;
constexpr Duration pause_between_frees = 4ms;

Expected<> sync_directory(const fs::path& path) {
  const Descriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || ::fsync(directory.get()) != 0) return system_failure("cannot sync", path.string());
  return {};
}

void shrink_gradually(const fs::path& path, DiskCall& call) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat about{};
  if (!file || ::fstat(file.get(), &about) != 0 || !S_ISREG(about.st_mode) || about.st_nlink != 1) return;
  // Counted from the blocks in use, so that a vast sparse file takes no longer.
  constexpr off_t block_bytes = 512;
  const off_t used_bytes = about.st_blocks * block_bytes;
  const off_t steps = used_bytes / bytes_freed_at_once + 1;
  for (off_t step = steps - 1; step >= 0 && ::ftruncate(file.get(), about.st_size / steps * step) == 0;
       --step) {
    call.on_progress();
    if (used_bytes >= bytes_freed_at_once / 8) std::this_thread::sleep_for(pause_between_frees);
  }
}

}  // namespace

bool HostDisks::is_empty(Bay bay) const {
  std::error_code error;
  return fs::is_empty(path(bay), error) || error == std::errc::no_such_file_or_directory;
}

Expected<std::optional<SegmentNumber>> HostDisks::any_segment(Bay bay) const {
  std::error_code error;
  fs::directory_iterator entry(path(bay), error);
  for (int names = 0; names < most_names_searched && !error && entry != fs::directory_iterator(); ++names) {
    if (const auto number = segment_number(entry->path().filename().native())) return number;
    entry.increment(error);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return failure("cannot list {}: {}", path(bay).string(), error.message());
  return std::nullopt;
}

Expected<Descriptor> HostDisks::claim(Bay bay) const {
  const fs::path disk = path(bay);
  std::error_code error;
  if (fs::create_directories(disk, error)) {
    KEELHOLD_TRY(sync_directory(disk.parent_path()));
    KEELHOLD_TRY(sync_directory(home_));
  }
  if (error) return failure("cannot make {}: {}", disk.string(), error.message());
  const std::string lock_path = disk.string() + ".lock";
  Descriptor lock(::open(lock_path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!lock) return system_failure("cannot open", lock_path);
  for (int step = 0; step < claim_steps; ++step) {
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
    std::this_thread::sleep_for(claim_step);
  }
  return failure("an earlier process still uses {}", disk.string());
}

Expected<> HostDisks::wipe(Bay bay) const {
  DiskCall call;
  // On a full disk it could not be made, and cannot be now.
  if (std::error_code error; !fs::exists(path(bay), error) && !error) return {};
  const auto lock = claim(bay);
  KEELHOLD_TRY(lock);
  try {
    fs::permissions(path(bay), fs::perms::owner_all);
    for (const auto& entry : fs::recursive_directory_iterator(path(bay))) {
      call.on_progress();
      if (entry.is_symlink()) continue;
      if (entry.is_directory()) fs::permissions(entry.path(), fs::perms::owner_all);
      shrink_gradually(entry.path(), call);
    }
    for (const auto& entry : fs::directory_iterator(path(bay))) {
      fs::remove_all(entry.path());
      call.on_progress();
    }
    // It may have been given access lists or flags that later files would inherit. A mount point has to stay.
    if (::rmdir(path(bay).c_str()) == 0) fs::create_directory(path(bay));
  } catch (const fs::filesystem_error& error) {
    return failure("cannot wipe {}: {}", path(bay).string(), error.code().message());
  }
  KEELHOLD_TRY(sync_directory(path(bay)));
  return sync_directory(path(bay).parent_path());
}

}  // namespace keelhold
