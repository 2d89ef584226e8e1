#pragma once

// The log is a series of files, and a file a series of frames. A frame is written and synced whole before the
// next is begun, so only the last can be torn: a bad frame with a good one after it is damage.
//
// A file starts with a LogStart and then all the ordering records that still matter, in one frame unless they
// are very many. That start is written atomically. So the newest file alone has every vote, and older ones
// are kept only for their blocks.
//
// A file may be written over an old one. Frames of the old one have another salt, and an end mark follows the
// last new frame.

#include "base/files.hpp"
#include "consensus/context.hpp"
#include "protocol/witness_messages.hpp"

namespace keelhold {

inline constexpr std::string_view log_prefix = "log-";
inline constexpr std::size_t largest_frame_bytes = 256 * mib;

struct FrameHeader {
  static constexpr std::size_t encoded_bytes = 52;

  u64 salt = 0;  // random for each file, so that no request can carry something that looks like a frame
  u64 offset = 0;
  u32 length = 0;
  Digest checksum{};  // of the fields above and the records
};

// Stands at `offset` until a frame does. What lies behind it is left from an earlier file.
Bytes end_mark(u64 salt, u64 offset);

struct LogStart {
  Digest cluster{};
  Seat seat = 0;
  Incarnation incarnation;
  Height executed;  // the votes may be used only with a state that has reached this
  // This incarnation may have cast votes that no log holds.
  bool unfit = false;
  u32 carried = 0;  // how many ordering records were written with this start
  Digest chain{};   // of the BlockChain through `executed`
  // These never change in an incarnation. A seat's first has no key, and the founding_witnesses().
  PublicKey first_key{};
  std::vector<HostId> witnesses;
};

// Where an encoding lies in its file.
struct Extent {
  u64 offset = 0;
  u32 size = 0;
};

// A batch that was executed here without having been vouched for.
struct FetchedBatch {
  SharedBatch batch;
};

// An executed block. Its batches lie earlier in the same file, each at the end of a record.
struct LoggedBlock {
  Block block;
  std::vector<Extent> batches;
  Digest chain_before{};  // of the BlockChain that this block extends
};

using LogRecord = std::variant<LogStart, OrderingRecord, LoggedBlock, FetchedBatch>;

// Adding a batch copies none of it. The records are encoded by whoever finishes the frame.
class FrameBuilder {
 public:
  FrameBuilder(u64 salt, u64 offset) : salt_(salt), offset_(offset) {}

  Extent add(LogRecord record);

  u64 offset() const { return offset_; }
  std::size_t size() const { return size_; }
  bool has_records() const { return !records_.empty(); }
  FrameBuilder next() const { return {salt_, offset_ + size()}; }

  // Its bytes, with the checksum.
  Bytes finish() const;
  // The same, with an end mark, and zeros to the end of a page so that the old page need not be read.
  Bytes finish_over_old_bytes() const;

 private:
  Bytes encode_padded_to(std::size_t size) const;

  u64 salt_;
  u64 offset_;
  std::size_t size_ = FrameHeader::encoded_bytes;
  std::vector<std::pair<u32, LogRecord>> records_;  // each with its encoded size
};

enum class LogEnd : u8 {
  whole,
  torn,
  damaged,
  unreadable,     // a read failed, so it is not known how the file ends
  other_release,  // a frame has a good checksum, and records that do not decode
};

struct GoodFrame {
  u64 offset = 0;
  Bytes header;
  Bytes records;
};

// Hands `visit` each record of each good frame, those that follow a damaged or unreadable one too. It returns
// false for a record that does not decode, which ends the reading. `last`, if given, receives the last good
// frame.
LogEnd read_frames(File& file, const std::function<bool(ByteView record)>& visit, GoodFrame* last = nullptr);

}  // namespace keelhold
