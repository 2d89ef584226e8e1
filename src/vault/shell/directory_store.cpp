#include "vault/shell/directory_store.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "os/descriptor.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Below the folder of a kind and a level.
constexpr int folder_depth = 2;
// A file is written back in steps, so that it does not hold up the sync of a log on the same disk.
constexpr std::size_t write_step_bytes = 512 * kib;
// Syncs that overlap share the disk's flushes.
constexpr std::size_t parallel_syncs = 32;

bool is_absent(const std::error_code& error) {
  return error == std::errc::no_such_file_or_directory;
}

class Reader final : public StoreReader {
 public:
  explicit Reader(fs::path root) : root_(std::move(root)) {}

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override {
    const fs::path path = root_ / key_of(copy.name);
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
    if (!file && errno == ENOENT) return failure("it is not in the store");
    struct stat about{};
    if (!file || ::fstat(file.get(), &about) != 0) return unreadable(system_failure("cannot open it"));
    if (offset + size > static_cast<u64>(about.st_size)) return failure("it is too short");
    Bytes bytes(size);
    for (std::size_t done = 0; done < size;) {
      const ssize_t count = ::pread(file.get(), &bytes[done], size - done, static_cast<off_t>(offset + done));
      if (count == 0) return unreadable(failure("a read of it was cut short"));
      if (count < 0) return unreadable(system_failure("cannot read it"));
      done += static_cast<std::size_t>(count);
    }
    return bytes;
  }

  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override {
    const fs::path prefix = key_prefix(id);
    std::vector<StoredCopy> found;
    KEELHOLD_TRY(walk(prefix.parent_path(), 0, prefix.filename().native(), [&](const ObjectName& name) {
      found.push_back({name});
      return true;
    }));
    std::ranges::sort(found);
    return found;
  }

  Expected<> list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) override {
    KEELHOLD_TRY(walk(fmt::format("{}/{}", name_of(kind), level), folder_depth, "",
                      [&](const ObjectName& name) { return visit(name.id); }));
    return {};
  }

  Expected<std::vector<ObjectId>> list_folder(ObjectKind kind, u8 level, u64 folder) override {
    std::vector<ObjectId> found;
    KEELHOLD_TRY(walk(folder_key(kind, level, folder), 0, "", [&](const ObjectName& name) {
      found.push_back(name.id);
      return true;
    }));
    return found;
  }

 private:
  // Visits the objects that lie `depth` folders down, and whose files begin with `stem`. False once `visit`
  // has said so. Links are not followed.
  Expected<bool> walk(const fs::path& folder, int depth, std::string_view stem,
                      const std::function<bool(const ObjectName&)>& visit) const {
    std::error_code error;
    for (fs::directory_iterator entry(root_ / folder, error), end; !error && entry != end;
         entry.increment(error)) {
      const fs::path file = entry->path().filename();
      if (depth == 0) {
        const auto name =
            file.native().starts_with(stem) ? name_with_key((folder / file).native()) : std::nullopt;
        if (name && !visit(*name)) return false;
      } else if (!entry->is_symlink(error) && entry->is_directory(error)) {
        auto goes_on = walk(folder / file, depth - 1, stem, visit);
        if (!goes_on || !*goes_on) return goes_on;
      } else if (error && !is_absent(error)) {
        break;
      }
    }
    if (!error || is_absent(error)) return true;
    return unreadable(failure("cannot list {}: {}", (root_ / folder).string(), error.message()));
  }

  fs::path root_;
};

WriteResult failed(int error, std::string_view action, const fs::path& path) {
  return {error == ENOSPC || error == EDQUOT ? WriteResult::Status::full : WriteResult::Status::failed,
          fmt::format("{} {}: {}", action, path.string(), std::generic_category().message(error))};
}

// Without a final slash, so that its parent is the folder above.
fs::path normal_root(const fs::path& root) {
  return (fs::absolute(root).lexically_normal() / "").parent_path();
}

// The object's file first. Any folder on the way may be new, the store's own too.
std::vector<fs::path> paths_to_sync(const fs::path& root, const ObjectName& name) {
  std::vector<fs::path> paths{root / key_of(name)};
  while (paths.back() != root.parent_path()) paths.push_back(paths.back().parent_path());
  return paths;
}

WriteResult sync_paths(const fs::path& root, std::span<const fs::path> paths) {
  for (const fs::path& path : paths) {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    // The store may be a mount point in a folder that this user cannot read.
    const bool is_above = path == root.parent_path();
    if (file ? ::fsync(file.get()) != 0 && !(is_above && errno == EINVAL) : !is_above)
      return failed(errno, "cannot sync", path);
  }
  return {};
}

// The file has no name until all of it is written, and linkat() never replaces one.
WriteResult create_file(const fs::path& path, ByteView bytes, bool syncs_contents) {
  if (std::error_code error; !fs::create_directories(path.parent_path(), error) && error)
    return failed(error.value(), "cannot make the folder of", path);
  const Descriptor file(::open(path.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0444));
  if (!file) return failed(errno, "cannot create", path);
  while (!bytes.empty()) {
    const ssize_t count = ::write(file.get(), bytes.data(), std::min(bytes.size(), write_step_bytes));
    if (count < 0) return failed(errno, "cannot write", path);
    bytes = bytes.subspan(static_cast<std::size_t>(count));
    constexpr unsigned write_back = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
    if (!bytes.empty() && ::sync_file_range(file.get(), 0, 0, write_back) != 0 && errno != ENOSYS)
      return failed(errno, "cannot write", path);
  }
  if (syncs_contents && ::fsync(file.get()) != 0) return failed(errno, "cannot sync", path);
  const std::string unnamed = fmt::format("/proc/self/fd/{}", file.get());
  if (::linkat(AT_FDCWD, unnamed.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0)
    return errno == EEXIST ? WriteResult{WriteResult::Status::exists} : failed(errno, "cannot name", path);
  return {};
}

class Writer final : public StoreWriter {
 public:
  explicit Writer(fs::path root) : root_(std::move(root)) {}

  WriteResult create(const ObjectName& name, ByteView bytes) override {
    const WriteResult created = create_file(root_ / key_of(name), bytes, true);
    return created.status == WriteResult::Status::done ? sync(name) : created;
  }

  WriteResult sync(const ObjectName& name) override { return sync_paths(root_, paths_to_sync(root_, name)); }

 private:
  fs::path root_;
};

}  // namespace

BatchWriter::BatchWriter(const fs::path& root) : root_(normal_root(root)) {}

WriteResult BatchWriter::create(const ObjectName& name, ByteView bytes) {
  const WriteResult created = create_file(root_ / key_of(name), bytes, false);
  return created.status == WriteResult::Status::done ? sync(name) : created;
}

WriteResult BatchWriter::sync(const ObjectName& name) {
  const std::scoped_lock lock(mutex_);
  for (fs::path& path : paths_to_sync(root_, name)) unsynced_.insert(std::move(path));
  return {};
}

WriteResult BatchWriter::flush() {
  std::unique_lock lock(mutex_);
  const std::vector<fs::path> paths(unsynced_.begin(), unsynced_.end());
  unsynced_.clear();
  lock.unlock();
  const std::size_t share = paths.size() / parallel_syncs + 1;
  std::vector<std::future<WriteResult>> syncs;
  for (std::size_t first = 0; first < paths.size(); first += share) {
    syncs.push_back(std::async(std::launch::async, sync_paths, root_,
                               std::span(paths).subspan(first, std::min(share, paths.size() - first))));
  }
  for (auto& one : syncs) {
    if (WriteResult result = one.get(); !result.is_stored()) return result;
  }
  return {};
}

std::unique_ptr<StoreReader> directory_reader(fs::path root) {
  return std::make_unique<Reader>(std::move(root));
}

std::unique_ptr<StoreWriter> directory_writer(fs::path root) {
  return std::make_unique<Writer>(normal_root(root));
}

}  // namespace keelhold
