#pragma once

#include "vault/neighbours.hpp"
#include "vault/segment_store.hpp"

namespace keelhold {

// Serves a store to peers. Each seat has its own share, so a greedy one delays only itself, and has one
// for copying and one for look-ups, so a statement never waits behind a rebuild.
class SegmentServer {
 public:
  struct Rates {  // for each seat
    u64 bytes_per_second = 0;
    u64 bytes_per_second_for_own_seat = 0;
    u64 look_ups_per_second = 0;  // in Shelf::Findings::effort
  };

  SegmentServer(const Cluster& cluster, Seat seat, Runtime& runtime, PeerLinks& peers,
                const Neighbours& neighbours, SegmentStore& store, const Rates& rates);

  void on_request(PeerId peer, const FetchSlice& request);
  void on_request(PeerId peer, const LookUp& request);
  Time poll();

 private:
  static constexpr std::size_t waiting_per_share = 512;
  static constexpr std::size_t jobs_per_share = 3;

  struct Waiting {
    PeerId peer = 0;
    std::variant<FetchSlice, LookUp> request;
  };

  struct Share {
    Pace pace;
    std::deque<Waiting> waiting;
    std::size_t jobs = 0;
  };

  bool enqueue(std::vector<Share>& shares, const Waiting& waiting);
  Time serve_all(std::vector<Share>& shares);
  void serve(Share& share, PeerId peer, const FetchSlice& request);
  void serve(Share& share, PeerId peer, const LookUp& request);

  Seat seat_;
  u64 price_for_replicas_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  SegmentStore& store_;
  std::vector<Share> copying_;  // by seat
  std::vector<Share> looking_up_;
  std::size_t waiting_ = 0;
};

}  // namespace keelhold
