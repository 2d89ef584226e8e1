#include "host/warden_record.hpp"

#include <bit>

#include "base/record.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "warden-record";
// For each of the file's two copies. The least is more than any record without its contents.
constexpr std::size_t least_room = 16 * kib;
constexpr std::size_t most_room = 4 * WardenRecord::contents_bytes_max;
// For the checksum and length of a copy.
constexpr std::size_t copy_overhead = 64;

struct Stored {
  Digest cluster{};
  WardenRecord record;
  Bytes padding;
};

// Zero unless the file has one of the sizes that are written here.
std::size_t room_in(Files& files) {
  const u64 room =
      files.open(file_name).and_then([](const auto& file) { return file->size(); }).value_or(0) / 2;
  return std::has_single_bit(room) && room >= least_room && room <= most_room ? room : 0;
}

Expected<> store(Files& files, Stored stored, std::size_t room) {
  const std::size_t size = encoded_size(stored) + copy_overhead;
  if (size > room) return failure("the record is too long");
  stored.padding.resize(room - size);
  const Bytes bytes = encode(stored);
  if (room == room_in(files) && overwrite_mirrored(files, file_name, bytes)) return {};
  return write_mirrored(files, file_name, bytes);
}

}  // namespace

// A record is written over the last, in a file that grows ahead of need. An intruder who fills the disk could
// otherwise stop the warden, and with it the wipe that would free the disk. For the same reason, contents
// that outgrow the file on a full disk are left out.
Expected<> save_warden_record(Files& files, const Digest& cluster, const WardenRecord& record) {
  Stored stored{cluster, record};
  const std::size_t room = room_in(files);
  const std::size_t wanted = std::clamp(std::bit_ceil(encoded_size(stored) * 3 / 2), least_room, most_room);
  if (wanted > room && store(files, stored, wanted)) return {};
  if (encoded_size(stored) + copy_overhead > room) stored.record.contents.clear();
  return store(files, std::move(stored), std::max(room, least_room));
}

Expected<WardenRecord> load_warden_record(Files& files, const Digest& cluster) {
  const auto file = load_record<Stored>(files, file_name, most_room);
  KEELHOLD_TRY(file);
  const std::optional<Stored>& stored = file->value;
  const WardenRecord record = stored && stored->cluster == cluster ? stored->record : WardenRecord{};
  // The last agent may have died before it had made the record, or the file's name, durable.
  KEELHOLD_TRY(save_warden_record(files, cluster, record));
  KEELHOLD_TRY(files.sync_names());
  return record;
}

}  // namespace keelhold
