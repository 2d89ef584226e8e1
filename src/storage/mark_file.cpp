#include "storage/mark_file.hpp"

#include "base/record.hpp"

namespace keelhold {

Expected<std::optional<DiskMark>> read_mark(Files& files) {
  const auto loaded = load_record<DiskMark>(files, mark_file_name, 1 * kib);
  // An intruder can put a good checksum on anything, and must not keep a disk from being wiped by that.
  if (is_from_other_release(loaded)) return std::nullopt;
  KEELHOLD_TRY(loaded);
  return loaded->value;
}

Expected<> write_mark(Files& files, const DiskMark& mark, bool is_there) {
  return (is_there ? overwrite_mirrored : write_mirrored)(files, mark_file_name, encode(mark));
}

}  // namespace keelhold
