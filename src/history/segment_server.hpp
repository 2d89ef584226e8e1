#pragma once

#include "history/neighbours.hpp"
#include "history/segment_store.hpp"

namespace keelhold {

// Serves a store to peers. Each seat has its own share, so a greedy one delays only itself, and has one
// for copying and one for look-ups, so a statement never waits behind a rebuild. The latter is divided
// by effort among the institutions for which the seat asks, so a greedy one of those delays only itself too.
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
  // By then the query that caused a look-up has had its reply: see JournalQueries.
  static constexpr Duration abandoned_after = 3s;

  struct Waiting {
    PeerId peer = 0;
    std::variant<FetchSlice, LookUp> request;
    Time arrived;
    std::vector<SegmentNumber> unsearched;  // of a look-up that has begun
  };

  // One institution's look-ups, or all of the copying.
  struct Flow {
    std::deque<Waiting> waiting;
    std::size_t jobs = 0;
    u64 spent = 0;  // effort, counted on from where the share's clock stood when the flow began
  };

  struct Share {
    Pace pace;
    std::map<InstitutionId, Flow> flows;
    std::size_t waiting = 0;
    std::size_t jobs = 0;
    u64 clock = 0;  // what the flow that was served last had spent before
  };

  void enqueue(std::vector<Share>& shares, InstitutionId payer, Waiting waiting);
  void shed(Share& share);
  void refuse(const Waiting& waiting);
  void end_job(Share& share, InstitutionId payer);
  Time serve_all(std::vector<Share>& shares);
  void serve(Share& share, const Waiting& waiting, const FetchSlice& request);
  void serve(Share& share, const Waiting& waiting, const LookUp& request);

  Seat seat_;
  u64 price_for_replicas_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  SegmentStore& store_;
  std::vector<Share> copying_;  // by seat
  std::vector<Share> looking_up_;
};

}  // namespace keelhold
