#include "os/whole_directory.hpp"

#include <fcntl.h>

#include "os/descriptor.hpp"
#include "os/disk_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

Expected<> fill(const fs::path& draft, const fs::path& entry, fs::file_type type) {
  const auto files = open_disk_files(draft);
  KEELHOLD_TRY(files);
  if (type == fs::file_type::directory) {
    KEELHOLD_TRY(open_disk_files(entry));
  } else if (!Descriptor(::open(entry.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600))) {
    return system_failure("cannot create", entry.native());
  }
  return (*files)->sync_names();
}

}  // namespace

Expected<> make_directory_with(const fs::path& directory, std::string_view entry, fs::file_type type) {
  const fs::path target = (fs::absolute(directory) / "").parent_path();
  std::error_code error;
  if (fs::is_directory(target, error)) return {};
  if (error && error != std::errc::no_such_file_or_directory)
    return unreadable(failure("cannot look for {}: {}", target.string(), error.message()));
  const fs::path draft = target.native() + std::string(partial_suffix);
  Expected<> made = fill(draft, draft / entry, type);
  if (made && std::rename(draft.c_str(), target.c_str()) != 0)
    made = system_failure("cannot make", target.native());
  if (!made) {
    fs::remove(draft / entry, error);
    fs::remove(draft, error);
    // Another caller may have been first.
    if (!fs::is_directory(target, error)) return made;
  }
  return open_disk_files(target.parent_path()).and_then([](const auto& above) {
    return above->sync_names();
  });
}

}  // namespace keelhold
