#include "host/warden_record.hpp"

#include "base/mirrored_file.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "warden-record";
// More than any message from a warden.
constexpr std::size_t stored_bytes = 5 * kib;
constexpr std::size_t file_bytes_max = 64 * kib;

struct Stored {
  Digest cluster{};
  WardenRecord record;
  Bytes padding;
};

}  // namespace

// Every record takes the same space. An intruder who fills the disk could otherwise stop the warden, and with
// it the wipe that would free the disk.
Expected<> save_warden_record(Files& files, const Digest& cluster, const WardenRecord& record) {
  Stored stored{cluster, record};
  if (encoded_size(stored) > stored_bytes) return failure("the record is too long");
  stored.padding.resize(stored_bytes - encoded_size(stored));
  const Bytes bytes = encode(stored);
  if (overwrite_mirrored(files, file_name, bytes)) return {};
  return write_mirrored(files, file_name, bytes);
}

Expected<WardenRecord> load_warden_record(Files& files, const Digest& cluster) {
  const auto file = read_mirrored(files, file_name, file_bytes_max);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  const auto stored = file.and_then([](const Mirrored& read) { return decode<Stored>(read.contents); });
  const WardenRecord record = stored && stored->cluster == cluster ? stored->record : WardenRecord{};
  // The last agent may have died before it had made the record, or the file's name, durable.
  KEELHOLD_TRY(save_warden_record(files, cluster, record));
  KEELHOLD_TRY(files.sync_names());
  return record;
}

}  // namespace keelhold
