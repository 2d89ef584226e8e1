#include "storage/log_format.hpp"

#include <set>

namespace keelhold {
namespace {

constexpr std::size_t checked_header_bytes = FrameHeader::encoded_bytes - sizeof(Digest);
// One frame, and the zeros that are written ahead. A file of holes could otherwise be searched for ever.
constexpr std::size_t longest_torn_bytes = largest_frame_bytes + 1 * mib;
// Far more than is ever logged between two checkpoints.
constexpr u64 longest_file_bytes = u64{64} * 1024 * mib;
constexpr std::size_t scan_bytes = 1 * mib;
constexpr std::size_t bad_frames_max = 64;
constexpr u64 sector_bytes = 512;
constexpr u64 page_bytes = 4 * kib;
// A disk may take seconds over each.
constexpr std::size_t bad_sectors_max = 64;

Digest checksum_of(ByteView header, ByteView records) {
  return sha256({header.first(checked_header_bytes), records});
}

// Reads zeros for the sectors that cannot be read. Those spoil the checksums of their own frames, and of no
// others.
class SectorReader {
 public:
  explicit SectorReader(File& file) : file_(file) {}

  Expected<u64> size() { return file_.size(); }
  bool has_failed() const { return has_failed_; }

  Expected<Bytes> read(u64 offset, std::size_t count) {
    auto whole = file_.read(offset, count);
    if (!is_unreadable(whole)) return whole;
    has_failed_ = true;
    Bytes bytes(count);
    for (u64 at = offset, next = 0; at < offset + count; at = next) {
      next = std::min<u64>((at / sector_bytes + 1) * sector_bytes, offset + count);
      if (bad_sectors_.contains(at / sector_bytes)) continue;
      if (const auto sector = file_.read(at, next - at)) {
        std::ranges::copy(*sector, bytes.data() + (at - offset));
      } else {
        bad_sectors_.insert(at / sector_bytes);
        if (bad_sectors_.size() > bad_sectors_max) return whole;
      }
    }
    return bytes;
  }

 private:
  File& file_;
  bool has_failed_ = false;
  std::set<u64> bad_sectors_;
};

struct Frame {
  u64 salt = 0;                  // as its header has it, if there is one
  std::optional<Bytes> records;  // nothing if the frame is bad
  Bytes header;
};

Expected<Frame> read_frame(SectorReader& file, u64 offset, u64 file_size) {
  if (file_size - offset < FrameHeader::encoded_bytes) return Frame{};
  const auto header_bytes = file.read(offset, FrameHeader::encoded_bytes);
  KEELHOLD_TRY(header_bytes);
  const FrameHeader header = *decode<FrameHeader>(*header_bytes);
  const u64 start = offset + FrameHeader::encoded_bytes;
  if (header.offset != offset || header.length > std::min<u64>(largest_frame_bytes, file_size - start)) {
    return Frame{header.salt};
  }
  auto records = file.read(start, header.length);
  KEELHOLD_TRY(records);
  if (checksum_of(*header_bytes, *records) != header.checksum) return Frame{header.salt};
  return Frame{header.salt, std::move(*records), *header_bytes};
}

// Where a later frame was begun, which shows that the one at `bad_offset` had been synced. The later one need
// not be whole: its salt and its own offset say enough.
Expected<std::optional<u64>> find_frame_after(SectorReader& file, u64 salt, u64 bad_offset, u64 limit) {
  constexpr std::size_t mark_bytes = 2 * sizeof(u64);
  const Bytes pattern = encode(salt);
  const std::boyer_moore_horspool_searcher searcher(pattern.begin(), pattern.end());
  for (u64 start = bad_offset + 1; start + mark_bytes <= limit; start += scan_bytes) {
    const auto bytes = file.read(start, std::min<u64>(scan_bytes + mark_bytes, limit - start));
    KEELHOLD_TRY(bytes);
    const auto last = bytes->end() - sizeof(u64);
    for (auto found = bytes->begin(); (found = std::search(found, last, searcher)) != last; ++found) {
      const auto index = static_cast<std::size_t>(found - bytes->begin());
      if (*decode<u64>(ByteView(*bytes).subspan(index + sizeof(u64), sizeof(u64))) == start + index)
        return start + index;
    }
  }
  return std::nullopt;
}

bool visit_records(ByteView records, const std::function<bool(ByteView)>& visit) {
  while (!records.empty()) {
    if (records.size() < sizeof(u32)) return false;
    const u32 size = *decode<u32>(records.first(sizeof(u32)));
    records = records.subspan(sizeof(u32));
    if (size == 0 || size > records.size() || !visit(records.first(size))) return false;
    records = records.subspan(size);
  }
  return true;
}

Expected<LogEnd> scan_frames(SectorReader& file, const std::function<bool(ByteView)>& visit,
                             GoodFrame& last) {
  const auto size = file.size();
  KEELHOLD_TRY(size);
  u64 salt = 0;
  u64 offset = 0;
  std::size_t bad_frames = 0;
  do {
    auto frame = read_frame(file, offset, *size);
    KEELHOLD_TRY(frame);
    if (offset == 0) salt = frame->salt;
    if (frame->records && frame->salt == salt) {
      last = {offset, std::move(frame->header), std::move(*frame->records)};
      if (!visit_records(last.records, visit)) return LogEnd::other_release;
      offset += FrameHeader::encoded_bytes + last.records.size();
      continue;
    }
    // Every salt is odd. One that was zeroed could be guessed, and a request made to look like a frame.
    if (salt % 2 == 0 || *size > longest_file_bytes || bad_frames == bad_frames_max) return LogEnd::damaged;
    const u64 limit = std::min<u64>(*size, offset + longest_torn_bytes);
    const auto next = find_frame_after(file, salt, offset, limit);
    KEELHOLD_TRY(next);
    if (!*next && limit < *size) return LogEnd::damaged;
    if (!*next) return offset == 0 || bad_frames > 0 ? LogEnd::damaged : LogEnd::torn;
    ++bad_frames;
    offset = **next;
  } while (offset < *size);
  return bad_frames > 0 ? LogEnd::damaged : LogEnd::whole;
}

}  // namespace

Extent FrameBuilder::add(LogRecord record) {
  const Extent extent{offset_ + size_ + sizeof(u32), static_cast<u32>(encoded_size(record))};
  records_.emplace_back(extent.size, std::move(record));
  size_ += sizeof(u32) + extent.size;
  return extent;
}

Bytes FrameBuilder::encode_padded_to(std::size_t size) const {
  Bytes bytes(size);
  u8* next = bytes.data() + FrameHeader::encoded_bytes;
  for (const auto& [length, record] : records_) {
    encode_at(next, length);
    encode_at(next + sizeof(u32), record);
    next += sizeof(u32) + length;
  }
  const ByteView records = ByteView(bytes).first(size_).subspan(FrameHeader::encoded_bytes);
  encode_at(bytes.data(), FrameHeader{salt_, offset_, static_cast<u32>(records.size())});
  encode_at(bytes.data() + checked_header_bytes, checksum_of(bytes, records));
  return bytes;
}

Bytes FrameBuilder::finish() const {
  return encode_padded_to(size_);
}

Bytes FrameBuilder::finish_over_old_bytes() const {
  const Bytes mark = end_mark(salt_, offset_ + size_);
  const u64 end = offset_ + size_ + mark.size();
  Bytes bytes = encode_padded_to((end + page_bytes - 1) / page_bytes * page_bytes - offset_);
  std::ranges::copy(mark, bytes.data() + size_);
  return bytes;
}

// It must not begin as a frame does, or it would show a torn frame before it to have been synced.
Bytes end_mark(u64 salt, u64 offset) {
  return encode(FrameHeader{~salt, offset});
}

LogEnd read_frames(File& file, const std::function<bool(ByteView)>& visit, GoodFrame* last) {
  GoodFrame unwanted;
  SectorReader reader(file);
  const auto end = scan_frames(reader, visit, last != nullptr ? *last : unwanted);
  if (end == LogEnd::other_release) return *end;
  return is_unreadable(end) || reader.has_failed() ? LogEnd::unreadable : end.value_or(LogEnd::damaged);
}

}  // namespace keelhold
