#pragma once

#include <deque>

#include "history/local_history.hpp"
#include "history/neighbours.hpp"
#include "history/pace.hpp"

namespace keelhold {

// Serves a store or a disk to peers. Each seat has its own share, so a greedy one delays only itself, and has
// one for copying and one for look-ups, so a statement never waits behind a refill. The latter is divided by
// effort among the institutions for which the seat asks, so a greedy one of those delays only itself too.
class SegmentServer {
 public:
  struct Rates {  // for each seat
    u64 bytes_per_second = 0;  // read or sent for another seat: once for copying, and once for look-ups
    u64 bytes_per_second_for_own_seat = 0;
    u64 look_ups_per_second = 0;  // for the own seat, in StoredHistory::Findings::effort
    // A replica needs little history from other seats, since it asks its own seat's vault first. This is
    // multiplied by f, so that f faulty replicas together get no more than one does among four.
    u64 times_dearer_for_replicas = 1;
  };

  SegmentServer(const Cluster& cluster, Seat seat, Runtime& runtime, PeerLinks& peers,
                const Neighbours& neighbours, LocalHistory& local, const Rates& rates);

  using PeerRequest = std::variant<FetchRoots, FetchChunks, LookUp>;

  void on_request(PeerId peer, const PeerRequest& request);
  Time poll();

 private:
  static constexpr std::size_t waiting_per_share = 512;
  static constexpr std::size_t jobs_per_share = 3;
  // By then the query that caused a look-up has had its reply: see JournalQueries.
  static constexpr Duration abandoned_after = 3s;

  struct Waiting {
    PeerId peer = 0;
    PeerRequest request;
    Time arrived;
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
  u64 price_for(PeerId peer) const;
  void end_job(Share& share, InstitutionId payer);
  Time serve_all(std::vector<Share>& shares);
  template <class Fetch>
  void serve(Share& share, const Waiting& waiting, const Fetch& request);
  void serve(Share& share, const Waiting& waiting, const LookUp& request);

  TreeShape shape_;
  Seat seat_;
  u64 price_for_replicas_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  LocalHistory& local_;
  std::vector<Share> copying_;  // by seat
  std::vector<Share> looking_up_;
};

}  // namespace keelhold
