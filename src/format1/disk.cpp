#include "format1/disk.hpp"

#include <charconv>

#include "base/mirrored_file.hpp"
#include "protocol/upgrade.hpp"
#include "protocol/verifier.hpp"

namespace keelhold::format1 {
namespace {

constexpr u64 max_frame_bytes = 256 * mib;
constexpr u64 max_index_bytes = 4 * mib;
constexpr u64 max_piece_bytes = 640 * kib;

struct FrameHeader {
  static constexpr std::size_t encoded_bytes = 52;

  u64 salt = 0;
  u64 offset = 0;
  u32 length = 0;
  Digest checksum{};  // of the fields above and the records
};

struct DiskClaim {
  static constexpr std::string_view domain = "keelhold/disk-claim";

  Incarnation incarnation;
};

struct Format2LogStart {
  Digest cluster{};
  Seat seat = 0;
  Incarnation incarnation;
  Height executed;
  bool unfit = false;
  u32 carried = 0;
  Digest chain{};
  PublicKey first_key{};
  std::vector<u16> witnesses;
};

struct CheckpointIndex {
  Manifest manifest;
  std::vector<u64> piece_ends;
};

struct IndexTrailer {
  static constexpr std::size_t encoded_bytes = 36;

  Digest checksum{};
  u32 length = 0;
};

std::string log_name(u64 number) {
  return fmt::format("log-{:020}", number);
}

std::string checkpoint_name(u64 height) {
  return fmt::format("checkpoint-{:020}", height);
}

// After the last frame come only the zeros that were written ahead.
Expected<> check_ends_in_zeros(File& file, u64 offset, u64 size) {
  const auto rest = file.read(offset, std::min(size - offset, max_frame_bytes));
  KEELHOLD_TRY(rest);
  if (offset > 0 && offset + rest->size() == size && std::ranges::count(*rest, 0) == std::ssize(*rest))
    return {};
  return failure("it is torn or damaged at byte {}", offset);
}

Expected<LogRecord> decode_record(ByteView bytes, Format format) {
  if (format == 1 || bytes.empty() || bytes.front() != LogRecord(LogStart{}).index())
    return decode_for<LogRecord>(bytes, format);
  const auto start = decode<Format2LogStart>(bytes.subspan(1));
  KEELHOLD_TRY(start);
  const auto& [cluster, seat, incarnation, executed, unfit, carried, chain, first_key, witnesses] = *start;
  return LogStart{cluster, seat, incarnation, executed, unfit, {}, carried, chain, {first_key}, {witnesses}};
}

Expected<Incarnation> first_owner(const Cluster& cluster, Seat seat, Files& disk) {
  const auto file = read_mirrored(disk, "upgrade", mib);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  const auto proof = file.and_then([](const Mirrored& read) { return decode<UpgradeProof>(read.contents); });
  return proof && keelhold::is_authentic(cluster, *proof) ? proof->terms.first_incarnation_of(seat)
                                                          : first_incarnation;
}

}  // namespace

std::string segment_name(SegmentNumber number) {
  return fmt::format("segment-{:010}", number);
}

Expected<DiskListing> list_disk(Files& disk) {
  const auto names = disk.list();
  KEELHOLD_TRY(names);
  DiskListing listing;
  for (const std::string& name : *names) {
    u64 number = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), number);
    if (name == log_name(number)) listing.logs.push_back(number);
    if (name == checkpoint_name(number)) listing.checkpoints.push_back(number);
    if (name == segment_name(number)) listing.segments.push_back(number);
  }
  return listing;
}

Expected<Incarnation> read_claim(const Cluster& cluster, Seat seat, Files& disk) {
  const auto file = read_mirrored(disk, "lease", mib);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  const auto claim = file.and_then([](const Mirrored& read) { return decode<Endorsement>(read.contents); });
  if (!claim || claim->seat() != seat) return first_owner(cluster, seat, disk);
  const Incarnation incarnation = claim->lease.terms.incarnation;
  return Verifier(cluster).is_genuine(*claim, digest_of(DiskClaim{incarnation}))
             ? incarnation
             : first_owner(cluster, seat, disk);
}

Expected<> read_log(Files& disk, u64 number, const std::function<bool(LogRecord&&, std::size_t)>& visit,
                    Format format) {
  const auto read = [&](const std::shared_ptr<File>& file) -> Expected<> {
    const auto size = file->size();
    KEELHOLD_TRY(size);
    std::optional<u64> salt;
    u64 offset = 0;
    for (u64 start = FrameHeader::encoded_bytes; start <= *size;
         start = offset + FrameHeader::encoded_bytes) {
      const auto raw = file->read(offset, FrameHeader::encoded_bytes);
      KEELHOLD_TRY(raw);
      const FrameHeader header = decode<FrameHeader>(*raw).value();
      if (header.offset != offset || header.salt != salt.value_or(header.salt) ||
          header.length > std::min(max_frame_bytes, *size - start))
        break;
      const auto records = file->read(start, header.length);
      KEELHOLD_TRY(records);
      if (sha256({ByteView(*raw).first(raw->size() - sizeof(Digest)), *records}) != header.checksum) break;
      for (codec::Reader reader(*records); !reader.at_end();) {
        Bytes bytes;
        auto record = reader.read(bytes) ? decode_record(bytes, format) : failure("it is cut short");
        if (!record) return failure("a record in the frame at byte {} is not of format {}", offset, format);
        if (!visit(std::move(*record), bytes.size())) return failure("it was not read to its end");
      }
      salt = header.salt;
      offset = start + header.length;
    }
    return check_ends_in_zeros(*file, offset, *size);
  };
  const Expected<> whole = disk.open(log_name(number)).and_then(read);
  return whole ? whole : in_context(log_name(number), whole.error());
}

Expected<CheckpointFile> CheckpointFile::open(Files& disk, Height height) {
  auto file = disk.open(checkpoint_name(height.value));
  KEELHOLD_TRY(file);
  const auto size = (*file)->size();
  KEELHOLD_TRY(size);
  const u64 index_end = *size - std::min<u64>(*size, IndexTrailer::encoded_bytes);
  const auto trailer = (*file)->read(index_end, IndexTrailer::encoded_bytes).and_then(decode<IndexTrailer>);
  KEELHOLD_TRY(trailer);
  if (trailer->length > std::min(index_end, max_index_bytes)) return failure("its index is damaged");
  const auto bytes = (*file)->read(index_end - trailer->length, trailer->length);
  KEELHOLD_TRY(bytes);
  auto index = decode<CheckpointIndex>(*bytes);
  if (sha256({*bytes}) != trailer->checksum || !index || index->manifest.height != height ||
      index->piece_ends.empty() || index->manifest.pieces.size() != index->piece_ends.size())
    return failure("its index is damaged");
  return CheckpointFile{std::move(*file), std::move(index->manifest), std::move(index->piece_ends)};
}

Expected<Bytes> CheckpointFile::read_piece(std::size_t index) const {
  const u64 begin = index == 0 ? 0 : piece_ends[index - 1];
  if (piece_ends[index] - begin > max_piece_bytes) return failure("its index is damaged");
  const auto piece = file->read(begin, piece_ends[index] - begin);
  KEELHOLD_TRY(piece);
  const auto pages = decode<std::vector<Bytes>>(*piece);
  if (!pages || sha256({*piece}) != manifest.pieces[index]) return failure("piece {} is damaged", index);
  Bytes joined;
  for (const Bytes& page : *pages) joined.insert(joined.end(), page.begin(), page.end());
  return joined;
}

Expected<Bytes> read_segment(const Cluster& cluster, Files& disk, SegmentNumber number, const Digest& root) {
  auto entries = disk.open(segment_name(number)).and_then([&](const std::shared_ptr<File>& file) {
    return file->read(0, cluster.segment_entries() * Entry::encoded_bytes);
  });
  if (entries && tree_of(*entries).root() != root) return failure("{} is damaged", segment_name(number));
  return entries;
}

}  // namespace keelhold::format1
