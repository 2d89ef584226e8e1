#include "os/storage_identity.hpp"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <memory>

#include "os/descriptor.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

Expected<struct statx> look_at(const fs::path& path) {
  struct statx about{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &about) == 0) return about;
  const bool is_missing = errno == ENOENT || errno == ENOTDIR;
  const auto error = system_failure("cannot find", path.native());
  return is_missing ? error : unreadable(error);
}

}  // namespace

Expected<StorageId> storage_at(const fs::path& path) {
  return look_at(path).map([](const struct statx& about) {
    const u64 born_ns = static_cast<u64>(about.stx_btime.tv_sec) * 1'000'000'000 + about.stx_btime.tv_nsec;
    return StorageId{makedev(about.stx_dev_major, about.stx_dev_minor), about.stx_ino,
                     (about.stx_mask & STATX_BTIME) != 0 ? born_ns : 0};
  });
}

Expected<> check_leads_to(const fs::path& path, const StorageId& storage) {
  const auto found = storage_at(path);
  KEELHOLD_TRY(found);
  if (*found != storage) return failure("{} was replaced, unmounted or mounted over", path.string());
  return {};
}

Expected<fs::path> mount_point_of(const fs::path& path) {
  std::error_code error;
  fs::path point = fs::canonical(path, error);
  if (error) return unreadable(failure("cannot resolve {}: {}", path.string(), error.message()));
  for (; point.has_relative_path(); point = point.parent_path()) {
    const auto about = look_at(point);
    KEELHOLD_TRY(about);
    if ((about->stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) break;
  }
  return point;
}

Expected<> check_still_mounted(const fs::path& volume, const fs::path& record) {
  const auto found = storage_at(volume);
  if ((found || is_unreadable(found)) && mount_point_of(volume).value_or(volume) == volume) return {};
  return failure("nothing is mounted at {}, where a volume was: mount it. If it is gone for good, delete {}",
                 volume.string(), record.string());
}

Expected<> check_no_volume_is_due(const fs::path& path) {
  const std::unique_ptr<FILE, decltype(&::endmntent)> table(::setmntent(_PATH_MNTTAB, "re"), ::endmntent);
  std::error_code error;
  const std::array places{fs::absolute(path, error).lexically_normal(), fs::weakly_canonical(path, error)};
  mntent entry{};
  std::array<char, std::size_t{3} * PATH_MAX> text{};
  while (table && ::getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr) {
    // By name first, since a look at another volume may hang.
    const auto lies_on_it = [&](const fs::path& place) {
      return (place / "").native().starts_with((fs::path(entry.mnt_dir) / "").lexically_normal().native());
    };
    if (!fs::path(entry.mnt_dir).is_absolute() || std::ranges::none_of(places, lies_on_it)) continue;
    const auto point = mount_point_of(entry.mnt_dir);
    if (point && *point == fs::canonical(entry.mnt_dir, error)) continue;
    return failure("nothing is mounted at {}, where {} has a volume: mount it, or take its line out",
                   entry.mnt_dir, _PATH_MNTTAB);
  }
  return {};
}

}  // namespace keelhold
