#include "os/process_lock.hpp"

#include <fcntl.h>

namespace keelhold {

Expected<Descriptor> take_process_lock(const std::filesystem::path& file) {
  Descriptor lock(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock) return system_failure("cannot open", file.string());
  struct flock whole = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(lock.get(), F_SETLK, &whole) == 0) return lock;
  return failure("process {} already holds {}", process_lock_holder(file).value_or(0), file.string());
}

std::optional<pid_t> process_lock_holder(const std::filesystem::path& file) {
  const Descriptor lock(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock whole = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (!lock || ::fcntl(lock.get(), F_GETLK, &whole) != 0) return {};
  if (whole.l_type == F_UNLCK || whole.l_pid <= 0) return {};
  return whole.l_pid;
}

Expected<bool> is_process_lock_held(const std::filesystem::path& file) {
  const Descriptor lock(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock && (errno == ENOENT || errno == ENOTDIR)) return false;
  struct flock whole = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (!lock || ::fcntl(lock.get(), F_GETLK, &whole) != 0)
    return system_failure("cannot tell whether a process holds", file.string());
  return whole.l_type != F_UNLCK;
}

}  // namespace keelhold
