#pragma once

#include "sync/batch_fetcher.hpp"

namespace keelhold {

// The blocks that are decided and not yet executed, however this replica learned of them: from its own
// agreement, or because f + 1 seats say that they executed them. The second way needs no roster and no vote,
// so it serves a successor, a laggard and a replica that the leader leaves out, all alike.
class CatchUp {
 public:
  // A reply to FetchBlocks has at most this many.
  static constexpr u64 blocks_per_reply = limits::parts_per_reply;

  CatchUp(const Process& process, const ReplicaPeers& peers)
      : process_(process), peers_(peers), batches_(process, peers) {}

  void on_decided(const Block& block);
  // The peer has executed this block.
  void on_claim(const Lease& from, const Block& block);
  void on_contents(PeerId from, const Contents& contents) { batches_.on_contents(from, contents); }
  // Blocks of an earlier epoch that were decided beyond its end are dropped here.
  void on_executed(Height height, Epoch epoch);

  const Block* decided(Height height) const;
  // Among the batches fetched with FetchContents.
  SharedBatch find(const Tip& tip) const { return batches_.find(tip); }
  // The next block is decided, but a batch of it is missing. `held` are those that follow that one. The
  // block's tips vouch for them, so they are kept, and only the rest is asked for.
  void on_batches_missing(std::vector<SharedBatch> held = {}, bool leads = false) {
    batches_.on_missing(std::move(held), leads);
  }
  // It has them all now. While it is being executed, those of later blocks must be kept.
  void on_batches_found(const std::vector<SharedBatch>& batches) { batches_.on_found(batches); }

  // Peers have been ahead for this long without a block being executed here.
  Duration stuck_for() const;
  // f + 1 seats, so an honest one, had none of the batches when they were last asked. What a faulty seat
  // hands over meanwhile does not change that.
  bool is_turned_away() const { return batches_.is_turned_away(); }
  bool is_owed_batches() const { return batches_.is_owed_the_front(); }

  Time poll();

 private:
  struct Claim {
    Digest block{};
    Time expires;
  };

  Time fetch_blocks(Height peers_executed);

  const Process& process_;
  const ReplicaPeers& peers_;
  Height executed_;
  Epoch epoch_;
  Time behind_since_ = never;

  std::map<Height, Block> decided_;
  Height decided_through_;
  std::map<Height, std::vector<Claim>> claims_;  // by seat
  Height blocks_asked_from_;
  Time blocks_asked_at_;

  BatchFetcher batches_;
};

}  // namespace keelhold
