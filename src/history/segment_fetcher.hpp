#pragma once

#include "history/segment_repairer.hpp"

namespace keelhold {

// Fills a store's gaps, several segments at a time. Each comes whole from one source, so that a wrong root
// or a missed deadline has one culprit, and a restart loses only the segments under way. A segment that
// every source fails to supply goes to the repairer as well.
class SegmentFetcher {
 public:
  SegmentFetcher(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                 const Neighbours& neighbours, SegmentStore& store, std::size_t parallel);

  // Starts on the lowest of `wanted` that the store lacks, as far as room and pace allow. The store must
  // know their roots.
  void fetch(SegmentRange wanted, Pace& pace);

  void on_slice(PeerId peer, const Slice& slice);
  void on_peer_down(PeerId peer);
  void poll(Time now);

 private:
  static constexpr u32 slices_in_flight = 2;  // of each download
  static constexpr std::size_t gaps_per_scan = 64;
  static constexpr std::size_t setbacks_kept = 1024;
  static constexpr Duration untried_source = 100ms;
  static constexpr Duration retry_gap = 500ms;
  static constexpr Duration least_patience = 1s;
  static constexpr Duration most_patience = 60s;

  struct Download {
    PeerId peer = 0;
    Neighbour source;
    u64 query = 0;
    Time started;
    Duration patience{};
    std::vector<SharedBytes> slices;
    u32 asked = 0;
    u32 received = 0;
    bool storing = false;
  };
  using Downloads = std::map<SegmentNumber, Download>;

  struct Setback {
    std::map<PeerId, Neighbour> tried;
    Time not_before;
    bool all_failed_before = false;
  };

  SegmentNumber next_offered(SegmentNumber from, SegmentNumber end) const;
  bool has_had_its_turn(const Setback& setback, PeerId peer, const Neighbour& source) const;
  std::optional<PeerId> choose_source(SegmentNumber number, Time now);
  void ask(SegmentNumber number, Download& download);
  void store(SegmentNumber number, Download& download);
  Downloads::iterator give_up(Downloads::iterator download, Duration blame);

  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  SegmentStore& store_;
  std::size_t parallel_;
  Reputations reputations_;
  SegmentRepairer repairer_;
  Downloads downloads_;
  std::map<SegmentNumber, Setback> setbacks_;
  // For a whole segment, so that trickling gains nothing. It follows what downloads take on this network.
  Duration patience_ = least_patience;
};

}  // namespace keelhold
