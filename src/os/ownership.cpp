#include "os/ownership.hpp"

#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/descriptor.hpp"

namespace keelhold {

namespace fs = std::filesystem;

Expected<> give_to_owner_of(const fs::path& home, const fs::path& tree, std::string_view spared) {
  struct stat owner{};
  if (::stat(home.c_str(), &owner) != 0) return system_failure("cannot look at", home.native());
  if (::geteuid() != 0 || owner.st_uid == 0) return {};
  if (::chown(tree.c_str(), owner.st_uid, owner.st_gid) != 0)
    return system_failure("cannot change the owner of", tree.native());
  for (fs::recursive_directory_iterator entry(tree), end; entry != end; ++entry) {
    if (entry->path().filename() == spared) entry.disable_recursion_pending();
    if (::lchown(entry->path().c_str(), owner.st_uid, owner.st_gid) != 0)
      return system_failure("cannot change the owner of", entry->path().native());
  }
  const Descriptor folder(::open(tree.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::syncfs(folder.get()) != 0) return system_failure("cannot sync", tree.native());
  return {};
}

Expected<> become_owner_of(const fs::path& home) {
  struct stat owner{};
  if (::stat(home.c_str(), &owner) != 0) return system_failure("cannot look at", home.native());
  if (::geteuid() != 0 || owner.st_uid == 0) return {};
  if (::setgroups(0, nullptr) == 0 && ::setgid(owner.st_gid) == 0 && ::setuid(owner.st_uid) == 0) return {};
  return system_failure("cannot act as the owner of", home.native());
}

}  // namespace keelhold
