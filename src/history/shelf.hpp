#pragma once

#include "history/damaged_copies.hpp"
#include "history/id_directory.hpp"

namespace keelhold {

// An entry, and the segment root that its path leads to. It is genuine if that is the agreed root.
struct Finding {
  ProvenEntry proven;
  std::optional<Digest> root;
};

Finding finding_of(const SegmentLayout& layout, ProvenEntry proven);

// The blocking half of a SegmentStore: all that its jobs do. Any thread may use it.
class Shelf {
 public:
  struct Findings {
    std::vector<Finding> found;
    std::optional<SegmentNumber> unreadable;
    u64 effort = 0;                         // entries proved and indexes searched
    std::vector<SegmentNumber> unsearched;  // the search for an id is not over: these are left
  };

  struct Checked {
    bool entries_good = false;
    std::shared_ptr<const SegmentImage> to_write;  // if the entries are good and the file is not
    bool unreadable = false;                       // so nothing is known about the file
  };

  Shelf(const Cluster& cluster, Files& files) : layout_(cluster), files_(files) {}

  const SegmentLayout& layout() const { return layout_; }

  // Serves the segment from memory until write_staged(). This call alone does not block.
  void stage(SealedSegment segment);
  Expected<> write_staged(SegmentNumber number);

  // Lets look_up() find the ids of a file that has not been checked, until forget_skimmed().
  void skim(SegmentNumber number);
  void forget_skimmed();

  // Compares the whole file with what the root implies, and syncs it.
  Checked check(SegmentNumber number, const Digest& root);
  Checked check(SegmentNumber number, const Digest& root, const std::vector<SharedBytes>& slices);
  Checked check(SegmentNumber number, const Digest& root, std::span<const DamagedCopy> copies,
                std::size_t liars);
  Expected<> write(SegmentNumber number, const SegmentImage& image);
  // Also records `all_below` on the disk, in the name of an empty file. `recorded` is the previous value.
  void remove(const std::vector<SegmentRange>& ranges, SegmentNumber all_below, SegmentNumber recorded);
  // What remove() recorded, if this is the name of that file.
  static std::optional<SegmentNumber> dropped_below(std::string_view name);

  // A search for an id takes turns, so that a long one holds up no other. To go on, pass what the last turn
  // left unsearched.
  Findings look_up(const Sought& sought, std::vector<SegmentNumber> unsearched = {});
  Expected<Slice> slice(SegmentNumber number, u32 index);
  Expected<Slice> slice_as_is(SegmentNumber number, u32 index);

 private:
  // A search waits for no more of the staged segments than this, however far the disk has fallen behind.
  static constexpr std::size_t staged_searched = 4;
  static constexpr std::size_t searched_per_turn = 64;
  // An unchecked file may name any number of gateways.
  static constexpr std::size_t most_skimmed_rows = 2'000'000;

  struct Staged {
    SealedSegment segment;
    std::once_flag derived;
    std::shared_ptr<const SegmentImage> image;
  };

  // Derived by whichever job needs it first. Null if the segment is not staged.
  std::shared_ptr<const SegmentImage> staged_image(SegmentNumber number);
  std::vector<SegmentNumber> newest_staged();
  Checked check_entries(SegmentNumber number, const Digest& root, Bytes entries);
  Expected<SegmentReader> open(SegmentNumber number);
  bool prove_into(Findings& findings, Position position);
  Findings seek(const ChainFrom& chain);
  std::vector<SegmentNumber> candidates_for(const VerdictOn& wanted);
  Findings seek(const VerdictOn& wanted, std::vector<SegmentNumber> candidates);

  SegmentLayout layout_;
  Files& files_;
  IdDirectory directory_;
  IdDirectory skimmed_;  // apart, so that a false file leaves no trace
  std::mutex staged_mutex_;
  std::map<SegmentNumber, std::shared_ptr<Staged>> staged_;
};

}  // namespace keelhold
