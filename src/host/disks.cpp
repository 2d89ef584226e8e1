#include "host/disks.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "history/file_store.hpp"
#include "os/disk_call.hpp"
#include "os/disk_files.hpp"
#include "os/whole_directory.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/disk_claim.hpp"
#include "storage/fork_notice.hpp"
#include "storage/log_format.hpp"
#include "storage/mark_file.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr Duration claim_step = 10ms;
constexpr int claim_steps = 100;
// A file system frees a file's blocks in one transaction, and every sync waits for that.
constexpr off_t bytes_freed_at_once = 8 * mib;
constexpr Duration pause_between_frees = 4ms;
constexpr off_t block_bytes = 512;
// Half stays free for the bays, whatever an intruder has put on the disks that are set aside.
constexpr u64 room_per_byte_set_aside = 2;
// Far more than replicas keep, and few enough that the host does not run out of inodes.
constexpr u64 max_files_set_aside = 8192;
constexpr std::string_view aside_name = "set-aside";
constexpr std::string_view lost_found_name = "lost+found";

// Such as `lost+found`. A sandboxed process has the agent's user. Unless that is root, it cannot have made or
// written to a folder of root's. It can rename one, so the name says nothing.
bool is_file_systems_own(const fs::path& entry) {
  struct stat about{};
  return ::lstat(entry.c_str(), &about) == 0 && S_ISDIR(about.st_mode) && about.st_uid == 0 &&
         ::geteuid() != 0 && (about.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

std::set<fs::path> disks_set_aside(const fs::path& disks) {
  std::set<fs::path> found;
  for (const fs::path& entry : fs::directory_iterator(disks)) {
    const std::string name = entry.filename();
    if (name.starts_with(aside_name) && !name.ends_with(partial_suffix) && fs::is_directory(entry))
      found.insert(entry);
  }
  return found;
}

fs::path next_aside_path(const fs::path& disks) {
  fs::path path = disks / aside_name;
  for (u64 number = 2; fs::exists(path); ++number) path = disks / fmt::format("{}-{}", aside_name, number);
  return path;
}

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
  const off_t used_bytes = about.st_blocks * block_bytes;
  const off_t steps = used_bytes / bytes_freed_at_once + 1;
  for (off_t step = steps - 1; step >= 0 && ::ftruncate(file.get(), about.st_size / steps * step) == 0;
       --step) {
    call.on_progress();
    if (used_bytes >= bytes_freed_at_once / 8) std::this_thread::sleep_for(pause_between_frees);
  }
}

struct KeptFile {
  int worth = 0;
  std::string name;
  u64 used_bytes = 0;
  u64 length = 0;

  auto operator<=>(const KeptFile&) const = default;
};

// Zero for a file that no replica makes. The logs hold the disputed blocks, and a checkpoint is their start.
int worth_of(const std::string& name) {
  if (name == fork_notice_name || name == disk_claim_name || name == mark_file_name) return 4;
  if (number_in(name, log_prefix)) return 3;
  if (number_in(name, checkpoint_prefix)) return 2;
  return object_in_file(name) ? 1 : 0;
}

// By kind, and then newest first, as far as they fit. If `frees_room`, the disk shares the room that it is to
// be kept in.
Expected<std::set<std::string>> files_to_keep(const fs::path& disk, u64 free_bytes, bool frees_room) {
  std::set<KeptFile, std::greater<>> files;
  for (const fs::path& file : fs::directory_iterator(disk)) {
    struct stat about{};
    if (::lstat(file.c_str(), &about) != 0) return system_failure("cannot measure", file.string());
    const auto used_bytes = static_cast<u64>(about.st_blocks * block_bytes);
    if (frees_room && about.st_nlink == 1) free_bytes += used_bytes;
    const int worth = S_ISREG(about.st_mode) ? worth_of(file.filename()) : 0;
    if (worth > 0) files.insert({worth, file.filename(), used_bytes, static_cast<u64>(about.st_size)});
  }
  std::set<std::string> kept;
  u64 taken_bytes = 0;
  u64 taken_files = 0;
  for (const fs::path& earlier : disks_set_aside(disk.parent_path())) {
    for (const auto& file : fs::directory_iterator(earlier)) {
      taken_bytes += file.is_regular_file() ? file.file_size() : 0;
      ++taken_files;
    }
  }
  const auto share_of = [](u64 total, u64 taken) { return (total - std::min(total, taken)) / 2; };
  u64 room = share_of((free_bytes + taken_bytes) / room_per_byte_set_aside, taken_bytes);
  const u64 max_files = share_of(max_files_set_aside, taken_files);
  for (const KeptFile& file : files) {
    // Holes count too, since a copy fills them.
    const u64 bytes = std::max(file.used_bytes, file.length);
    if (bytes > room || kept.size() == max_files) continue;
    room -= bytes;
    kept.insert(file.name);
  }
  return kept;
}

// Not if the bay is a mount point, or a link to somewhere else.
Expected<bool> can_be_renamed(const fs::path& disk) {
  struct statx about{};
  if (::statx(AT_FDCWD, disk.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &about) != 0)
    return system_failure("cannot look at", disk.string());
  return S_ISDIR(about.stx_mode) && (about.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0;
}

Expected<> copy_atomically(const fs::path& disk, const fs::path& target, DiskCall& call) {
  const fs::path partial = target.native() + std::string(partial_suffix);
  fs::remove_all(partial);
  fs::create_directory(partial);
  for (const fs::path& file : fs::directory_iterator(disk)) {
    if (is_file_systems_own(file)) continue;
    fs::copy_file(file, partial / file.filename());
    const Descriptor copy(::open((partial / file.filename()).c_str(), O_RDONLY | O_CLOEXEC));
    if (!copy || ::fsync(copy.get()) != 0) return system_failure("cannot copy", file.string());
    call.on_progress();
  }
  KEELHOLD_TRY(sync_directory(partial));
  fs::rename(partial, target);
  return {};
}

}  // namespace

Expected<bool> HostDisks::has_fork_notice(Bay bay) const {
  struct stat about{};
  if (::lstat((path(bay) / fork_notice_name).c_str(), &about) == 0) return true;
  // Only an intruder shuts the agent out of a disk, and that must not keep it from being wiped.
  if (errno == ENOENT || errno == ENOTDIR || errno == EACCES) return false;
  return system_failure("cannot look for a fork notice in", path(bay).string());
}

Expected<std::optional<DiskMark>> HostDisks::journal_mark(Bay bay) const {
  const fs::path file = path(bay) / mark_file_name;
  // An intruder may have shut the agent out. If that cannot be undone, the read says so.
  std::error_code ignored;
  fs::permissions(path(bay), fs::perms::owner_all, ignored);
  std::error_code error;
  const fs::file_type type = fs::symlink_status(file, error).type();
  if (type == fs::file_type::none) return failure("cannot look for {}: {}", file.string(), error.message());
  if (type != fs::file_type::regular) return std::nullopt;
  fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write, ignored);
  return open_disk_files(path(bay)).and_then([](const auto& files) { return read_mark(*files); });
}

Expected<bool> HostDisks::has_set_aside() const {
  const fs::path disks = home_ / "disks";
  try {
    return fs::is_directory(disks) && !disks_set_aside(disks).empty();
  } catch (const fs::filesystem_error& error) {
    return failure("cannot look into {}: {}", disks.string(), error.code().message());
  }
}

// It may be repeated, wherever it was cut short: the notice stays in the bay until the rest is in its place.
Expected<std::size_t> HostDisks::set_aside(Bay bay) const {
  std::size_t dropped = 0;
  try {
    DiskCall call;
    const auto lock = claim(bay);
    KEELHOLD_TRY(lock);
    const fs::path disk = path(bay);
    fs::permissions(disk, fs::perms::owner_all);
    const auto is_renamed = can_be_renamed(disk);
    KEELHOLD_TRY(is_renamed);
    const auto kept = files_to_keep(disk, fs::space(disk.parent_path()).available, *is_renamed);
    KEELHOLD_TRY(kept);
    for (const fs::path& file : fs::directory_iterator(disk)) {
      call.on_progress();
      if (is_file_systems_own(file)) continue;
      if (kept->contains(file.filename())) {
        fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write);
        continue;
      }
      shrink_gradually(file, call);
      dropped += fs::remove_all(file);
    }
    // A disk that only the warden disputes has no notice yet, and `recover` looks for one.
    const Descriptor notice(
        ::open((disk / fork_notice_name).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (kept->empty() && !disks_set_aside(disk.parent_path()).empty()) {
      // The earlier ones have used up the share.
    } else if (*is_renamed) {
      fs::rename(disk, next_aside_path(disk.parent_path()));
    } else {
      KEELHOLD_TRY(copy_atomically(disk, next_aside_path(disk.parent_path()), call));
    }
    KEELHOLD_TRY(sync_directory(disk.parent_path()));
  } catch (const fs::filesystem_error& error) {
    return failure("cannot set {} aside: {}", path(bay).string(), error.code().message());
  }
  return wipe(bay).map([&] { return dropped; });
}

bool HostDisks::is_empty(Bay bay) const {
  try {
    return std::ranges::all_of(fs::directory_iterator(path(bay)), [](const fs::directory_entry& entry) {
      // Under an agent that is root, the folder is the agent's own, and the first wipe removes it.
      return entry.path().filename() == lost_found_name && fs::is_directory(entry.symlink_status()) &&
             (is_file_systems_own(entry) || fs::is_empty(entry));
    });
  } catch (const fs::filesystem_error& error) {
    return error.code() == std::errc::no_such_file_or_directory;
  }
}

Expected<Descriptor> HostDisks::claim(Bay bay) const {
  const fs::path disk = path(bay);
  KEELHOLD_TRY(make_directory_with(disk.parent_path(), disk.filename().native(), fs::file_type::directory));
  std::error_code error;
  if (fs::create_directory(disk, error)) KEELHOLD_TRY(sync_directory(disk.parent_path()));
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
    for (fs::recursive_directory_iterator next(path(bay)), end; next != end; ++next) {
      const fs::directory_entry& entry = *next;
      call.on_progress();
      if (is_file_systems_own(entry)) {
        next.disable_recursion_pending();
        continue;
      }
      if (entry.is_symlink()) continue;
      if (entry.is_directory()) fs::permissions(entry.path(), fs::perms::owner_all);
      shrink_gradually(entry.path(), call);
    }
    for (const auto& entry : fs::directory_iterator(path(bay))) {
      if (!is_file_systems_own(entry)) fs::remove_all(entry.path());
      call.on_progress();
    }
    if (!fs::is_empty(path(bay))) fs::rename(*fs::directory_iterator(path(bay)), path(bay) / lost_found_name);
    if (!is_empty(bay)) return failure("cannot wipe {}: it has a folder of root's", path(bay).string());
    // It may have been given access lists or flags that later files would inherit. A mount point has to stay.
    if (::rmdir(path(bay).c_str()) == 0) fs::create_directory(path(bay));
  } catch (const fs::filesystem_error& error) {
    return failure("cannot wipe {}: {}", path(bay).string(), error.code().message());
  }
  KEELHOLD_TRY(sync_directory(path(bay)));
  return sync_directory(path(bay).parent_path());
}

}  // namespace keelhold
