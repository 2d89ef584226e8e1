#include "storage/fork_notice.hpp"

namespace keelhold {

// The name is made durable first, since a full disk may have no room for the details.
Expected<> leave_fork_notice(Files& files, std::string_view details) {
  const auto file = files.create(fork_notice_name);
  KEELHOLD_TRY(file);
  KEELHOLD_TRY(files.sync_names());
  KEELHOLD_TRY((*file)->write(0, bytes_of(details)));
  return (*file)->sync();
}

}  // namespace keelhold
