#pragma once

#include "disaster/trail.hpp"
#include "history/gathering.hpp"
#include "history/journal_tree.hpp"
#include "history/watched_reader.hpp"

namespace keelhold {

// Reads sealed segments from surviving stores and replicas' disks, any of which may be damaged or forged.
class SurvivingHistory {
 public:
  // Both outlive this.
  SurvivingHistory(const Cluster& cluster, const Remains& remains, const Trail& trail);

  // Of the journal that the trail leads to.
  SegmentNumber followed() const { return tree_.sealed(); }
  // Of one of those, through the pages above it. Nothing if no survivor can make one of those whole.
  std::optional<Digest> root_of(SegmentNumber number);
  // Those that end with the segment whose root was found last.
  std::vector<ClosedPage> pages_closed_by(SegmentNumber number) const;
  // From all survivors together.
  std::optional<Bytes> entries_with(const TreeNode& segment);

  // The root that the trail's journal had with so many entries, unless that takes something which is lost.
  std::optional<Digest> root_at(u64 size);

  // For a segment that nothing confirms: the roots under which the disk has it, each with the entries if the
  // survivors can make them whole.
  std::map<Digest, std::optional<Bytes>> versions_on(const SurvivingDisk& disk, SegmentNumber number);
  std::vector<Digest> roots_named_on(const SurvivingDisk& disk, SegmentNumber number);
  std::vector<SurvivingDisk> holders_of(SegmentNumber number) const;

  // Fails if a listing or a read has failed so far, on that seat's disks or else on any. What then seems to
  // be missing or damaged may be intact.
  Expected<> check_all_was_read(std::optional<Seat> seat = {}) const;
  // Counts those failures, so that a caller can tell whether one of its own answers rests on any.
  u64 failures(std::optional<Seat> seat = {}) const;

 private:
  struct Source {
    Source(TreeShape shape, const SurvivingDisk& disk);
    Source(const Source&) = delete;

    // Since at_hand(). What is left of a damaged object may lie behind it, whatever the flaw is called.
    std::optional<Error> failed_read;
    WatchedReader reader;
    StoredHistory history;
    std::optional<std::set<std::pair<SegmentNumber, Digest>>> named;  // listed when first needed
  };

  void note(const SurvivingDisk& disk, const Flaw& flaw);
  Source& source_of(const SurvivingDisk& disk);
  std::vector<StoreAtHand> at_hand(std::span<const SurvivingDisk> disks);
  // By the segments' names alone, as most seats have them.
  std::vector<Digest> guess_children(NodeId page);

  const Remains& remains_;
  const Trail& trail_;
  JournalTree tree_;
  std::map<Seat, std::string> failed_reads_;
  std::map<Seat, u64> failures_;
  std::map<std::pair<const void*, const void*>, Source> sources_;
};

}  // namespace keelhold
