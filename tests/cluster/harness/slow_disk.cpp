// keelhold-slow-disk FOLDER
//
// Mounts itself over the folder and passes everything through to it. Each line of input says how many
// milliseconds every sync takes on top from then on, and -1 makes syncs hang. It ends when its input closes.

#define FUSE_USE_VERSION 312

#include <dirent.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <thread>

namespace {

using Path = const char*;
using Open = fuse_file_info*;

int root = -1;
std::atomic<int> delay_ms = 0;

Path relative(Path path) {
  return path[1] == '\0' ? "." : path + 1;
}

int result(long returned) {
  return returned < 0 ? -errno : static_cast<int>(returned);
}

int descriptor(Open file) {
  return static_cast<int>(file->fh);
}

int open_as(Path path, int flags, mode_t mode, Open file) {
  // The kernel follows each write under O_SYNC or O_DSYNC with a call of sync_slowly().
  const int opened = openat(root, relative(path), flags & ~(O_NOFOLLOW | O_DIRECT | O_SYNC), mode);
  if (opened < 0) return -errno;
  file->fh = static_cast<unsigned>(opened);
  file->keep_cache = (flags & O_DIRECTORY) == 0;
  return 0;
}

int sync_slowly(Path, int only_data, Open file) {
  const int outcome = result(only_data != 0 ? fdatasync(descriptor(file)) : fsync(descriptor(file)));
  delay_ms.wait(-1);
  std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
  return outcome;
}

int list(Path, void* names, fuse_fill_dir_t add, off_t, Open folder, fuse_readdir_flags) {
  DIR* entries = fdopendir(openat(descriptor(folder), ".", O_DIRECTORY));
  if (entries == nullptr) return -errno;
  while (const dirent* entry = readdir(entries)) {
    struct stat facts{};
    facts.st_ino = entry->d_ino;
    facts.st_mode = DTTOIF(mode_t{entry->d_type});
    add(names, entry->d_name, &facts, 0, {});
  }
  return closedir(entries);
}

fuse_operations operations() {
  fuse_operations on{};
  on.init = [](fuse_conn_info*, fuse_config* config) -> void* {
    config->use_ino = config->hard_remove = config->nullpath_ok = 1;
    return nullptr;
  };
  on.getattr = [](Path path, struct stat* facts, Open file) {
    return result(file != nullptr ? fstat(descriptor(file), facts)
                                  : fstatat(root, relative(path), facts, AT_SYMLINK_NOFOLLOW));
  };
  on.open = [](Path path, Open file) { return open_as(path, file->flags, 0, file); };
  on.create = [](Path path, mode_t mode, Open file) { return open_as(path, file->flags, mode, file); };
  on.opendir = [](Path path, Open file) { return open_as(path, O_DIRECTORY, 0, file); };
  on.read = [](Path, char* bytes, size_t size, off_t at, Open file) {
    return result(pread(descriptor(file), bytes, size, at));
  };
  on.write = [](Path, const char* bytes, size_t size, off_t at, Open file) {
    return result(pwrite(descriptor(file), bytes, size, at));
  };
  on.readdir = list;
  on.fsync = on.fsyncdir = sync_slowly;
  on.release = on.releasedir = [](Path, Open file) { return result(close(descriptor(file))); };
  on.mkdir = [](Path path, mode_t mode) { return result(mkdirat(root, relative(path), mode)); };
  on.unlink = [](Path path) { return result(unlinkat(root, relative(path), 0)); };
  on.rmdir = [](Path path) { return result(unlinkat(root, relative(path), AT_REMOVEDIR)); };
  on.rename = [](Path from, Path to, unsigned flags) {
    return result(renameat2(root, relative(from), root, relative(to), flags));
  };
  on.chmod = [](Path path, mode_t mode, Open file) {
    return result(file != nullptr ? fchmod(descriptor(file), mode) : fchmodat(root, relative(path), mode, 0));
  };
  on.truncate = [](Path, off_t size, Open file) {
    return file != nullptr ? result(ftruncate(descriptor(file), size)) : -ENOTSUP;
  };
  on.fallocate = [](Path, int mode, off_t at, off_t size, Open file) {
    return result(fallocate(descriptor(file), mode, at, size));
  };
  on.statfs = [](Path, struct statvfs* facts) { return result(fstatvfs(root, facts)); };
  on.utimens = [](Path, const timespec*, Open) { return 0; };
  return on;
}

}  // namespace

int main(int count, char** words) {
  if (count != 2) return 2;
  umask(0);
  root = open(words[1], O_DIRECTORY);
  std::thread([] {
    for (int ms = 0; std::cin >> ms; delay_ms.notify_all()) delay_ms = ms;
    std::_Exit(0);
  }).detach();
  fuse_args arguments{};
  for (const char* word :
       {Path{words[0]}, Path{words[1]}, "-f", "-oallow_other,max_threads=200,max_idle_threads=200"})
    fuse_opt_add_arg(&arguments, word);
  const fuse_operations on = operations();
  return fuse_main(arguments.argc, arguments.argv, &on, nullptr);
}
