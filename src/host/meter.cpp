#include "host/meter.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <unordered_map>
#include <unordered_set>

#include "os/threads.hpp"

namespace keelhold {
namespace {

constexpr Duration least_pause = 1s;
constexpr Duration longest_pause = 5s;
// So that measuring a process with very many files or connections takes about a twentieth of a processor.
constexpr int pause_per_time_measuring = 20;
constexpr u64 block_bytes = 512;
// An honest process renames a file once, so it is found at the second attempt.
constexpr int attempts_to_find_a_file = 50;
// A process that is exiting cannot be measured either, and should be reported by its own exit status.
constexpr int most_failed_measurements = 3;

struct FolderEntry {
  std::string name;
  ino_t inode;
};

// All of a directory's entries, or more than `most` of them. They are read in one call, during which the
// kernel lets nothing be renamed: between two calls, a file could move to the part that has been read.
std::optional<std::vector<FolderEntry>> list(const Descriptor& directory, std::size_t most) {
  for (std::size_t size = 64 * kib;; size *= 4) {
    const auto buffer = std::make_unique_for_overwrite<char[]>(size);
    ::lseek(directory.get(), 0, SEEK_SET);
    const ssize_t filled = ::getdents64(directory.get(), buffer.get(), size);
    if (filled < 0) return {};
    std::vector<FolderEntry> entries;
    for (ssize_t at = 0; at < filled;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.get() + at);
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") entries.push_back({std::string(name), entry->d_ino});
      at += entry->d_reclen;
    }
    if (entries.size() > most || filled + sizeof(dirent64) <= size) return entries;
  }
}

Descriptor open_directory(int parent, const char* path) {
  return Descriptor(::openat(parent, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

struct Meter::Shared {
  using BytesByInode = std::unordered_map<ino_t, u64>;

  void run() {
    using Clock = std::chrono::steady_clock;
    Duration pause = least_pause;
    for (int failures = 0; !root.wait(pause);) {
      const auto began = Clock::now();
      BytesByInode files;
      failures = add_named_files(files) && (!sees_open_files || add_deleted_files(files)) ? 0 : failures + 1;
      std::optional<std::string> found = excess(files);
      if (failures == most_failed_measurements) found = "it hides its files from being measured";
      if (found) {
        const std::lock_guard lock(mutex);
        verdict = std::move(found);
        return root.signal(SIGKILL);
      }
      const auto took = std::chrono::duration_cast<Duration>(Clock::now() - began);
      pause = std::clamp<Duration>(took * pause_per_time_measuring, least_pause, longest_pause);
    }
  }

  // False if the process keeps renaming a file, so that it is never where it was listed. A disk that cannot
  // be read counts as empty, since that is not the process's doing.
  bool add_named_files(BytesByInode& files) const {
    std::unordered_set<ino_t> missed;
    for (int attempt = 0; attempt < attempts_to_find_a_file; ++attempt) {
      const std::unordered_set<ino_t> wanted = std::exchange(missed, {});
      for (const FolderEntry& entry : list(disk, limits.files).value_or(std::vector<FolderEntry>{})) {
        if (attempt > 0 && !wanted.contains(entry.inode)) continue;
        struct stat about{};
        if (::fstatat(disk.get(), entry.name.c_str(), &about, AT_SYMLINK_NOFOLLOW) != 0) {
          if (errno == ENOENT) missed.insert(entry.inode);
          continue;
        }
        // Another file has taken the name. On some overlays the two numbers differ for good, but then so
        // do the devices.
        if (about.st_ino != entry.inode && about.st_dev == device) missed.insert(entry.inode);
        files[about.st_ino] = about.st_blocks * block_bytes;
      }
      if (missed.empty() || files.size() > limits.files) return true;
    }
    return false;
  }

  // False if its descriptors cannot be seen, as happens once its first thread has exited.
  bool add_deleted_files(BytesByInode& files) const {
    const Descriptor descriptors = open_directory(process.get(), "fd");
    const auto entries = list(descriptors, std::numeric_limits<std::size_t>::max());
    if (!entries || entries->empty()) return false;
    for (const FolderEntry& entry : *entries) {
      struct stat about{};
      if (::fstatat(descriptors.get(), entry.name.c_str(), &about, 0) != 0) continue;
      if (S_ISREG(about.st_mode) && about.st_nlink == 0) files[about.st_ino] = about.st_blocks * block_bytes;
    }
    return true;
  }

  std::optional<std::string> excess(const BytesByInode& files) const {
    u64 bytes = 0;
    for (const auto& [inode, size] : files) bytes += size;
    if (bytes > limits.disk) return fmt::format("its files take {} bytes, which is over max_disk", bytes);
    if (files.size() > limits.files) return "it has more files than max_files";
    // That directory has a link for each thread, and two more.
    struct stat threads{};
    if (::fstatat(process.get(), "task", &threads, 0) == 0 && threads.st_nlink > u64{limits.threads} + 2)
      return "it has more threads than max_threads";
    return {};
  }

  const ProcessHandle root;
  const Descriptor process;  // its directory in /proc
  const Descriptor disk;
  const ResourceLimits limits;
  bool sees_open_files = false;
  dev_t device = 0;

  std::mutex mutex;
  std::optional<std::string> verdict;
};

u64 disk_limit(const std::filesystem::path& disk, const ResourceLimits& limits) {
  // At the default, the agent still has room for its own files.
  std::error_code error;
  return limits.disk > 0 ? limits.disk : std::filesystem::space(disk.parent_path(), error).capacity / 10 * 9;
}

Expected<Meter> Meter::start(const Inmate& inmate, const std::filesystem::path& disk, ResourceLimits limits) {
  limits.disk = disk_limit(disk, limits);
  auto root = ProcessHandle::open(inmate.root().pid());
  KEELHOLD_TRY(root);
  const auto shared = std::make_shared<Shared>(
      std::move(*root), open_directory(AT_FDCWD, fmt::format("/proc/{}", inmate.pid()).c_str()),
      open_directory(AT_FDCWD, disk.c_str()), limits);
  struct stat about{};
  if (::fstat(shared->disk.get(), &about) != 0) return system_failure("cannot measure", disk.string());
  shared->device = about.st_dev;
  // What cannot be seen of a clean process is the host's doing, and must not be held against it later.
  Shared::BytesByInode ignored;
  shared->sees_open_files = shared->add_deleted_files(ignored);
  start_thread("meter", Priority::normal, [shared] { shared->run(); }).detach();
  return Meter(shared);
}

std::optional<std::string> Meter::verdict() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->verdict;
}

}  // namespace keelhold
