#include "os/movable.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "os/descriptor.hpp"

namespace keelhold {

Expected<> check_movable(const std::filesystem::path& tree) {
  struct statx found{};
  if (::statx(AT_FDCWD, tree.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &found) != 0)
    return errno == ENOENT ? Expected<>{} : system_failure("cannot look at", tree.native());
  if (S_ISLNK(found.stx_mode) || (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)
    return failure("{} is a mount point or a link", tree.string());
  if (!S_ISDIR(found.stx_mode)) return {};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(tree, error), end; !error && entry != end;
       entry.increment(error)) {
    KEELHOLD_TRY(check_movable(entry->path()));
  }
  if (error) return failure("cannot list {}: {}", tree.string(), error.message());
  return {};
}

}  // namespace keelhold
