#pragma once

#include "history/neighbours.hpp"
#include "history/segment_store.hpp"

namespace keelhold {

// For segments that no source can supply whole. It collects every disk's copy as it is, this one's included,
// and has the store piece the segment together. That reads a copy from each seat, so it does one at a time.
class SegmentRepairer {
 public:
  SegmentRepairer(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                  const Neighbours& neighbours, SegmentStore& store);

  // Asks for one attempt. The store must know the segment's root.
  void request(SegmentNumber number) { requested_.insert(number); }

  void on_slice(PeerId peer, const Slice& slice);
  void poll(Time now);

 private:
  // A seat has an old and a new copy of a shard, and a replica and its successor.
  static constexpr std::size_t sources_per_seat_max = 4;
  static constexpr Duration timeout_min = 1s;
  static constexpr Duration timeout_max = 60s;
  static constexpr Duration pause_after_failure = 1s;

  struct Source {
    std::optional<PeerId> peer;  // nothing for this process's own disk
    DamagedCopy copy;
    u32 next_slice = 0;
  };

  struct Attempt {
    SegmentNumber number = 0;
    u64 query = 0;
    Time deadline;
    std::vector<Source> sources;
  };

  void start(SegmentNumber number, Time now);
  void ask(const Source& source);
  void receive(std::optional<PeerId> peer, u64 query, const Slice& slice);
  bool is_pending(const Source& source) const { return source.next_slice < store_.layout().slices(); }
  void finish(bool timed_out);

  std::size_t f_;
  Seat own_seat_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  SegmentStore& store_;

  NumberSet requested_;
  SegmentNumber next_ = 0;  // round robin, so that a segment which is lost for good holds up no other
  std::optional<Attempt> attempt_;
  Time not_before_;
  Duration timeout_ = timeout_min;
};

}  // namespace keelhold
