#pragma once

#include <deque>

#include "history/neighbours.hpp"

namespace keelhold {

// The agreed roots of one shard's range, learned from replicas. Nothing is believed on the word of fewer than
// f + 1 seats under live leases, and nothing is read from disk.
class RootList {
 public:
  RootList(const Cluster& cluster, PeerLinks& peers, const Neighbours& neighbours, SegmentRange range)
      : cluster_(cluster), peers_(peers), neighbours_(neighbours), range_(range) {}

  // At least this many segments are sealed.
  std::optional<SegmentNumber> sealed() const { return sealed_; }
  // The roots of the range below this are known.
  SegmentNumber known_below() const { return range_.first + roots_.size(); }
  std::optional<Digest> root(SegmentNumber number) const;

  void on_standing();
  void on_roots(PeerId peer, const Roots& roots);
  void on_peer_down(PeerId peer) { witnesses_.erase(peer); }
  // Asks each replica that has more to tell.
  void poll(Time now);

 private:
  static constexpr Duration retry_gap = 300ms;

  struct Witness {
    std::deque<Digest> said;  // from known_below() on
    SegmentNumber asked_from = 0;
    Time ask_again;
  };

  std::optional<Digest> next_agreed() const;

  const Cluster& cluster_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  SegmentRange range_;
  std::optional<SegmentNumber> sealed_;
  std::vector<Digest> roots_;
  std::map<PeerId, Witness> witnesses_;
};

}  // namespace keelhold
