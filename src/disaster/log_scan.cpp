#include "disaster/log_scan.hpp"

namespace keelhold {
namespace {

constexpr std::size_t header_bytes = FrameHeader::encoded_bytes;
constexpr std::size_t sector_bytes = 4 * kib;
// The largest frame, and the zeros that are written ahead.
constexpr u64 frame_bytes_max = 257 * mib;

class Scanner {
 public:
  Scanner(File& file, u64 size, const RecordVisitor& visit) : file_(file), size_(size), visit_(visit) {}

  std::optional<LogFlaw::Kind> run() {
    is_damaged_ = size_ < header_bytes;
    for (u64 offset = 0; offset < size_ && wants_more_;) {
      const std::optional<u64> end = take_good_frame(offset);
      offset = end ? *end : take_bad_frame(offset);
    }
    if (is_unreadable_) return LogFlaw::Kind::unreadable;
    if (is_damaged_) return LogFlaw::Kind::damaged;
    return is_torn_ ? std::optional(LogFlaw::Kind::torn) : std::nullopt;
  }

  bool has_other_records() const { return has_other_records_; }

 private:
  // With zeros for the sectors that cannot be read.
  Bytes read(u64 start, u64 end) {
    if (auto whole = file_.read(start, end - start)) return std::move(*whole);
    Bytes bytes(end - start);
    for (u64 at = start, next = 0; at < end; at = next) {
      next = std::min<u64>((at / sector_bytes + 1) * sector_bytes, end);
      const auto sector = file_.read(at, next - at);
      if (sector) std::ranges::copy(*sector, bytes.data() + (at - start));
      is_unreadable_ = is_unreadable_ || !sector;
    }
    return bytes;
  }

  // Returns its end.
  std::optional<u64> take_good_frame(u64 offset) {
    const u64 start = offset + header_bytes;
    // A hostile file could have every few bytes claim to begin a huge frame.
    if (start > size_ || wasted_bytes_ > 2 * size_) return std::nullopt;
    const Bytes raw = read(offset, start);
    const FrameHeader header = *decode<FrameHeader>(raw);
    if (header.offset != offset || header.length > std::min(frame_bytes_max, size_ - start))
      return std::nullopt;
    const Bytes records = read(start, start + header.length);
    if (sha256({ByteView(raw).first(header_bytes - sizeof(Digest)), records}) != header.checksum) {
      wasted_bytes_ += records.size();
      return std::nullopt;
    }
    if (offset == 0) salt_ = header.salt;
    if (!take_records(records, header.salt == salt_) || header.salt != salt_) is_damaged_ = true;
    return start + header.length;
  }

  // Returns the offset of the next frame, or the file's end.
  u64 take_bad_frame(u64 offset) {
    const u64 limit = std::min(size_, offset + frame_bytes_max);
    const std::optional<u64> next = find_frame(offset + 1, limit);
    if (!next && salt_ && read(offset, std::min(size_, offset + header_bytes)) == end_mark(*salt_, offset))
      return size_;
    const Bytes bytes = read(offset, next.value_or(limit));
    // The first frame is written atomically, and each later one is synced before the next is begun.
    if (offset == 0 || next || limit < size_) is_damaged_ = true;
    is_torn_ = is_torn_ || std::ranges::any_of(bytes, [](u8 byte) { return byte != 0; });
    take_records(ByteView(bytes).subspan(std::min(header_bytes, bytes.size())), false);
    return next.value_or(size_);
  }

  // A frame begins with the file's salt and its own offset.
  std::optional<u64> find_frame(u64 from, u64 limit) {
    constexpr std::size_t mark_bytes = 2 * sizeof(u64);
    // The steps grow, so that what is read stays in proportion to what is passed.
    for (u64 start = from, step = 64; start < limit; start += step, step = std::min<u64>(2 * step, mib)) {
      const Bytes bytes = read(start, std::min<u64>(start + step + mark_bytes, size_));
      for (std::size_t index = 0; index + mark_bytes <= bytes.size(); ++index) {
        std::array<u64, 2> mark{};
        std::memcpy(mark.data(), bytes.data() + index, mark_bytes);
        if (mark[1] == start + index && mark[0] == salt_.value_or(mark[0])) return start + index;
      }
    }
    return std::nullopt;
  }

  // False if one is malformed.
  bool take_records(ByteView records, bool is_intact) {
    bool are_sound = true;
    while (wants_more_ && !records.empty()) {
      const u32 size = decode<u32>(records.first(std::min(sizeof(u32), records.size()))).value_or(0);
      if (size == 0 || size > records.size() - sizeof(u32)) return false;
      const auto record = decode<LogRecord>(records.subspan(sizeof(u32), size));
      are_sound = are_sound && record;
      has_other_records_ = has_other_records_ || (is_intact && !record);
      if (record) wants_more_ = visit_(*record, size, is_intact);
      records = records.subspan(sizeof(u32) + size);
    }
    return are_sound;
  }

  File& file_;
  const u64 size_;
  const RecordVisitor& visit_;
  std::optional<u64> salt_;  // unknown if the first frame is bad
  u64 wasted_bytes_ = 0;
  bool wants_more_ = true;
  bool is_unreadable_ = false;
  bool is_damaged_ = false;
  bool is_torn_ = false;
  bool has_other_records_ = false;
};

}  // namespace

LogScan scan_log(File& file, u64 size, const RecordVisitor& visit) {
  Scanner scanner(file, size, visit);
  const std::optional<LogFlaw::Kind> flaw = scanner.run();
  return {flaw, scanner.has_other_records()};
}

}  // namespace keelhold
