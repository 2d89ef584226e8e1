#include "os/private_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "os/descriptor.hpp"
#include "os/disk_files.hpp"

namespace keelhold {

Expected<> make_private_directory(const std::filesystem::path& directory) {
  KEELHOLD_TRY(open_disk_files(directory));  // makes it, and syncs its name
  std::error_code ignored;
  using enum std::filesystem::perms;
  std::filesystem::permissions(directory, group_all | others_all, std::filesystem::perm_options::remove,
                               ignored);
  return {};
}

Expected<> make_private_file(const std::filesystem::path& file) {
  constexpr mode_t private_mode = S_IRUSR | S_IWUSR;
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) {
    if (errno == ENOENT && Descriptor(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, private_mode)))
      return {};
    return system_failure("cannot create", file.native());
  }
  const bool is_open_to_others = S_ISREG(status.st_mode) && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0;
  if (is_open_to_others && ::chmod(file.c_str(), status.st_mode & private_mode) != 0)
    return system_failure("cannot keep other users from reading", file.native());
  return {};
}

}  // namespace keelhold
