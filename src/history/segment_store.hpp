#pragma once

#include <deque>

#include "base/runtime.hpp"
#include "history/number_set.hpp"
#include "history/pace.hpp"
#include "history/shelf.hpp"

namespace keelhold {

// The segments on one disk, and how far each can be trusted. A file found at the start is served at once,
// since every reader checks what it gets, but is held only when it has been checked against the agreed root.
// A damaged file is never removed: it is set aside for repairs to read, until a verified copy replaces it. A
// file that cannot be read is tried again and again, and fetched too. A failed write halts the process.
class SegmentStore {
 public:
  // Nothing while the root is not known.
  using RootOf = std::function<std::optional<Digest>(SegmentNumber)>;

  struct Settings {
    SegmentRange range;  // other files are left alone
    std::size_t hashing_jobs = 0;
    u64 scrub_bytes_per_second = 0;
    // The files found at the start are checked gently, but within about this time. Zero is no hurry.
    Duration check_within{};
    Queue look_up_queue = Queue::bulk_read;
  };

  SegmentStore(const Cluster& cluster, Runtime& runtime, Files& files, const Settings& settings,
               RootOf root_of);

  const SegmentLayout& layout() const { return shelf_->layout(); }
  // Verified and synced.
  const NumberSet& held() const { return held_; }
  // Those, and the ones being checked or written: all that need not be fetched.
  const NumberSet& stored() const { return stored_; }
  // Those, and the ones whose files are damaged or stay unreadable.
  const NumberSet& present() const { return present_; }
  // The highest argument of drop_below(), in this process or an earlier one on this disk.
  SegmentNumber dropped_below() const { return dropped_below_; }
  u64 repaired() const { return repaired_; }
  std::optional<Digest> root_of(SegmentNumber number) const { return root_of_(number); }

  // Submits the write to Queue::bulk_write before it returns.
  void keep(SealedSegment segment);
  // Keeps a peer's slices, which have the right sizes, if they have the agreed root.
  void adopt(SegmentNumber number, std::vector<SharedBytes> slices, std::function<void(bool genuine)> done);
  // Keeps what can be pieced together from the copies, if it has the agreed root.
  void repair(SegmentNumber number, std::vector<DamagedCopy> copies, std::size_t liars,
              std::function<void(bool whole)> done);
  void drop_below(SegmentNumber end);
  // No longer held, until it has been checked again.
  void suspect(SegmentNumber number);

  // Stops short of any entry that contradicts a known root. One turn: see Shelf::look_up().
  void look_up(const Sought& sought, std::vector<SegmentNumber> unsearched,
               std::function<void(Shelf::Findings)> done);
  // Unchecked. Its entries are empty if they cannot be read.
  void read_slice(SegmentNumber number, u32 index, std::function<void(Slice)> done);
  // The same, with checksums, and also from a damaged file.
  void read_slice_as_is(SegmentNumber number, u32 index, std::function<void(Slice)> done);

  // While nothing would come of finishing, the files found at the start are skimmed only as fast as they
  // would be checked, and checked only at the scrubbing rate.
  void set_at_leisure(bool at_leisure) { at_leisure_ = at_leisure; }
  // Skims what the start found, then checks what awaits a check, and otherwise scrubs the held segments from
  // `scrub_from` on. To be called at least every 100 ms.
  void poll(SegmentNumber scrub_from);

 private:
  static constexpr Duration shortest_scrub_pass = 5s;
  static constexpr Duration reread_interval = 1s;
  static constexpr u64 least_check_bytes_per_second = 200 * mib;

  using Check = std::function<Shelf::Checked()>;

  Expected<> read_directory(Files& files);
  bool may_be_intact(SegmentNumber number) const {
    return stored_.contains(number) || unreadable_.contains(number);
  }
  void skim(Time now);
  void check_file(SegmentNumber number, const Digest& root);
  void check_then_write(SegmentNumber number, Check check, std::function<void(const Shelf::Checked&)> done);
  void on_unreadable(SegmentNumber number);
  void reread(Time now);
  void start_hashing();
  void on_written(SegmentNumber number, const Expected<>& written);
  void hold(SegmentNumber number);
  void scrub(SegmentNumber from);

  Runtime& runtime_;
  Settings settings_;
  RootOf root_of_;
  std::shared_ptr<Shelf> shelf_;

  NumberSet held_;
  NumberSet stored_;
  NumberSet unchecked_;
  NumberSet present_;
  NumberSet damaged_;
  NumberSet unreadable_;  // at the last check
  Time next_reread_;
  SegmentNumber dropped_below_ = 0;
  u64 repaired_ = 0;

  // Hashing a segment takes long, so it may fill only some of the threads that also serve look-ups.
  std::deque<std::function<void()>> awaiting_hashing_;
  std::size_t hashing_ = 0;
  std::size_t file_checks_ = 0;

  std::vector<SegmentNumber> unskimmed_;  // the newest last
  std::size_t skims_ = 0;
  bool has_skimmed_ = false;  // and not forgotten it

  bool at_leisure_ = false;
  Pace check_pace_{least_check_bytes_per_second};
  Pace scrub_pace_;
  std::optional<SegmentNumber> scrub_next_;
  Time next_scrub_pass_;
};

}  // namespace keelhold
