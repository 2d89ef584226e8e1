#include "os/disk_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/time.hpp"
#include "os/descriptor.hpp"
#include "os/disk_call.hpp"
#include "os/threads.hpp"

namespace keelhold {
namespace {

// At most two steps of one file wait in front of anybody else's sync.
constexpr std::size_t writeback_step = 256 * kib;
// So that a long read of a slow disk shows progress.
constexpr std::size_t read_step = 4 * mib;
constexpr off_t shrink_step = 8 * mib;
constexpr Duration shrink_pause = 2ms;

class Directory {
 public:
  explicit Directory(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  int get() const { return descriptor_.get(); }

  // The last close of a removed file frees all of it in one go. So that happens in the background, in steps.
  void close(Descriptor file) {
    struct stat status{};
    if (fstat(file.get(), &status) != 0 || status.st_nlink > 0 || status.st_size <= shrink_step) return;
    remover_.submit([this, held = std::make_shared<Descriptor>(std::move(file)), size = status.st_size] {
      shrink(held->get(), size);
    });
  }

 private:
  void shrink(int file, off_t size) const {
    // The kernel grants a write lease only if nobody else, in any process, has the file open.
    if (fcntl(file, F_SETLEASE, F_WRLCK) != 0) return;
    fcntl(file, F_SETLEASE, F_UNLCK);
    // A power cut must not bring the name back with half the file.
    if (fsync(get()) != 0) return;
    for (size -= shrink_step; size > 0 && ftruncate(file, size) == 0; size -= shrink_step) {
      std::this_thread::sleep_for(shrink_pause);
    }
  }

  Descriptor descriptor_;
  WorkerPool remover_{"remove", Priority::background, 1};
};

class DiskFile final : public File {
 public:
  DiskFile(std::shared_ptr<Directory> directory, std::string name, Descriptor descriptor)
      : directory_(std::move(directory)), name_(std::move(name)), descriptor_(std::move(descriptor)) {}
  ~DiskFile() override { directory_->close(std::move(descriptor_)); }

  Expected<u64> size() override {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0) return unreadable(system_failure("cannot measure", name_));
    return static_cast<u64>(status.st_size);
  }

  Expected<Bytes> read(u64 offset, std::size_t count) override {
    DiskCall call(DiskCall::grace_for_reads);
    const auto end = size();
    KEELHOLD_TRY(end);
    if (offset > *end || count > *end - offset) return too_short(offset, count);
    Bytes bytes(count);
    for (std::size_t done = 0; done < count;) {
      if (done > 0) call.on_progress();
      const ssize_t got = pread(descriptor_.get(), bytes.data() + done, std::min(count - done, read_step),
                                static_cast<off_t>(offset + done));
      if (got < 0) return unreadable(system_failure("cannot read", name_));
      if (got == 0) return too_short(offset, count);
      done += static_cast<std::size_t>(got);
    }
    return bytes;
  }

  Expected<> write(u64 offset, ByteView bytes) override {
    while (!bytes.empty()) {
      const DiskCall call;
      const ssize_t put = pwrite(descriptor_.get(), bytes.data(), std::min(bytes.size(), writeback_step),
                                 static_cast<off_t>(offset));
      if (put < 0) return system_failure("cannot write", name_);
      const auto count = static_cast<std::size_t>(put);
      offset += count;
      bytes = bytes.subspan(count);
      dirty_bytes_ += count;
      if (dirty_bytes_ >= writeback_step) KEELHOLD_TRY(start_writeback());
    }
    return {};
  }

  Expected<> truncate(u64 size) override {
    const DiskCall call;
    if (ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0)
      return system_failure("cannot truncate", name_);
    return {};
  }

  Expected<> sync() override {
    const DiskCall call;
    if (lost_writes_) return failure("cannot sync {}: an earlier write to it was lost", name_);
    dirty_bytes_ = 0;
    if (fdatasync(descriptor_.get()) == 0) return {};
    lost_writes_ = true;
    return system_failure("cannot sync", name_);
  }

 private:
  tl::unexpected<Error> too_short(u64 offset, std::size_t count) const {
    return failure("{} ends before the {} bytes at {}", name_, count, offset);
  }

  Expected<> start_writeback() {
    dirty_bytes_ = 0;
    constexpr unsigned after_the_last_step = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
    if (sync_file_range(descriptor_.get(), 0, 0, after_the_last_step) == 0 || errno == ENOSYS) return {};
    // The kernel reports a failed writeback once, and this call has taken that report from sync().
    lost_writes_ = true;
    return system_failure("cannot write", name_);
  }

  std::shared_ptr<Directory> directory_;
  std::string name_;
  Descriptor descriptor_;
  std::atomic<std::size_t> dirty_bytes_ = 0;
  std::atomic<bool> lost_writes_ = false;
};

Expected<> check_name(const std::string& name) {
  if (name.find('/') != std::string::npos) return failure("{} is not a plain file name", name);
  return {};
}

class DiskFiles final : public Files {
 public:
  DiskFiles(std::filesystem::path path, Descriptor descriptor)
      : path_(std::move(path)), directory_(std::make_shared<Directory>(std::move(descriptor))) {}

  Expected<std::shared_ptr<File>> create(const std::string& name) override {
    const DiskCall call;
    return open_with(name, O_RDWR | O_CREAT | O_TRUNC);
  }

  Expected<std::shared_ptr<File>> open(const std::string& name) override {
    const DiskCall call(DiskCall::grace_for_reads);
    const bool writable = faccessat(directory_->get(), name.c_str(), W_OK, 0) == 0;
    return open_with(name, writable ? O_RDWR : O_RDONLY);
  }

  Expected<std::vector<std::string>> list() override {
    DiskCall call(DiskCall::grace_for_reads);
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      call.on_progress();
      // A file that cannot be examined is listed: leaving it out would say that it is missing.
      std::error_code ignored;
      const std::filesystem::file_type type = entry->symlink_status(ignored).type();
      if (type == std::filesystem::file_type::regular || type == std::filesystem::file_type::none)
        names.push_back(entry->path().filename());
    }
    if (error) return unreadable(failure("cannot list {}: {}", path_.string(), error.message()));
    std::ranges::sort(names);
    return names;
  }

  Expected<> rename(const std::string& from, const std::string& to) override {
    const DiskCall call;
    KEELHOLD_TRY(check_name(from));
    KEELHOLD_TRY(check_name(to));
    const auto replaced = open(to);  // so that Directory::close() frees it
    if (renameat(directory_->get(), from.c_str(), directory_->get(), to.c_str()) != 0) {
      return system_failure("cannot rename", path_of(from));
    }
    return {};
  }

  Expected<> remove(const std::string& name) override {
    const DiskCall call;
    KEELHOLD_TRY(check_name(name));
    const auto removed = open(name);  // so that Directory::close() frees it
    if (unlinkat(directory_->get(), name.c_str(), 0) != 0)
      return system_failure("cannot remove", path_of(name));
    return {};
  }

  Expected<> sync_names() override {
    const DiskCall call;
    if (fsync(directory_->get()) != 0) return system_failure("cannot sync", path_.native());
    return {};
  }

 private:
  std::string path_of(const std::string& name) const { return path_ / name; }

  // An attacker may have had this disk, and left links or pipes under the names of files.
  Expected<std::shared_ptr<File>> open_with(const std::string& name, int flags) {
    KEELHOLD_TRY(check_name(name));
    std::string path = path_of(name);
    Descriptor file(
        openat(directory_->get(), name.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600));
    struct stat status{};
    if (!file || fstat(file.get(), &status) != 0) {
      // Nothing has that name, or a link, a directory or a socket has.
      const bool is_missing = errno == ENOENT || errno == ELOOP || errno == EISDIR || errno == ENXIO;
      const auto error = system_failure("cannot open", path);
      return is_missing ? error : unreadable(error);
    }
    if (!S_ISREG(status.st_mode)) return failure("{} is not a regular file", path);
    return std::make_shared<DiskFile>(directory_, std::move(path), std::move(file));
  }

  std::filesystem::path path_;
  std::shared_ptr<Directory> directory_;
};

Descriptor open_directory(const std::filesystem::path& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Syncs each parent too: a file is only as durable as the names that lead to it.
Expected<> create_durably(const std::filesystem::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) return {};
  const std::filesystem::path parent = directory.has_parent_path() ? directory.parent_path() : ".";
  if (parent != directory) KEELHOLD_TRY(create_durably(parent));
  if (mkdir(directory.c_str(), 0777) != 0 && errno != EEXIST)
    return system_failure("cannot create", directory.native());
  if (fsync(open_directory(parent).get()) != 0) return system_failure("cannot sync", parent.native());
  return {};
}

}  // namespace

Expected<std::unique_ptr<Files>> open_disk_files(const std::filesystem::path& directory) {
  KEELHOLD_TRY(create_durably(directory));
  Descriptor descriptor = open_directory(directory);
  if (!descriptor) return system_failure("cannot open the directory", directory.native());
  return std::make_unique<DiskFiles>(directory, std::move(descriptor));
}

}  // namespace keelhold
