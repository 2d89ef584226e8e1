#pragma once

#include <deque>
#include <map>

#include "history/rows.hpp"
#include "ledger/journal.hpp"
#include "protocol/history_messages.hpp"

namespace keelhold {

// The entries that a replica has in memory: the journal's tail, and the segments that it sealed last. So a
// follower never needs the disk just because a segment was sealed between two of its queries.
//
// The index of ids, and that of feed numbers, is built only when somebody asks for such a number, and a
// little at a time. That takes the time of the thread that votes.
class RecentEntries {
 public:
  // The salt keeps anybody from choosing numbers that share a bucket.
  RecentEntries(u64 segment_entries, u64 salt) : segment_entries_(segment_entries), salt_(salt | 1) {}

  // `journal` stays valid until the next call. The rest need one.
  void on_state(const Journal& journal);
  // Keeps it if it is the next, and comes from a Journal.
  void on_sealed(const SealedSegment& segment);

  // With its whole siblings within its segment. Nothing if it is not in memory.
  std::optional<FoundEntry> at(Position position) const;

  // Indexes some more entries, for streams of that kind. True once it has all.
  bool catch_up(Stream::Kind kind);
  // Only when caught up. It does not look in a segment that nobody asked about while that was the tail.
  std::optional<Position> find(Stream stream, u64 number) const;

 private:
  static constexpr u32 none = ~u32{0};

  struct Row {
    Stream stream;
    u64 number = 0;
    u32 offset = 0;      // of its entry in the segment
    u32 earlier = none;  // the row before it in its bucket
  };

  struct VoidIds {
    IndexRow ids;
    u32 offset = 0;
  };

  struct Index {
    u64 entries = 0;          // that it has taken in
    std::vector<u32> newest;  // row, by bucket
    std::vector<Row> rows;
    std::map<std::pair<Stream, u64>, VoidIds, std::greater<>> voids;
  };

  using Indexes = std::map<SegmentNumber, Index, std::greater<>>;

  const SealedSegment* sealed(SegmentNumber number) const;
  ByteView entry(Position position) const;
  std::size_t bucket(Stream stream, u64 number) const;
  void follow_journal(Indexes& indexes) const;
  void take_in(Index& index, Stream::Kind kind, Position first, u64 count);

  u64 segment_entries_;
  u64 salt_;
  const Journal* journal_ = nullptr;
  std::deque<SealedSegment> sealed_;  // consecutive
  std::map<Stream::Kind, Indexes> indexes_;
  std::vector<IndexRow> rows_;  // of the entries that are being taken in
};

}  // namespace keelhold
