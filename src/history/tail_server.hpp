#pragma once

#include "history/neighbours.hpp"
#include "history/pace.hpp"
#include "ledger/journal.hpp"

namespace keelhold {

// Sends the journal's tail to the seat's own vaults. They ask for chunks of the segment that is open, under
// a root of zeros, and the last chunk may be short. A replica of an earlier release says that it lacks them.
class TailServer {
 public:
  TailServer(Seat seat, Runtime& runtime, PeerLinks& peers, const Neighbours& neighbours)
      : seat_(seat), runtime_(runtime), peers_(peers), neighbours_(neighbours) {}

  static bool is_for_tail(const FetchChunks& request) { return request.root == Digest{}; }

  void on_request(PeerId peer, const FetchChunks& request);
  // Not while a block is being executed. Returns when it next wants to be called.
  Time answer(const Journal& journal);

 private:
  // They are copied on the thread that votes.
  static constexpr u64 bytes_per_second = 50 * mib;

  Seat seat_;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  Pace pace_{bytes_per_second};
  std::map<PeerId, FetchChunks> waiting_;
};

}  // namespace keelhold
