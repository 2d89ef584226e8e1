#pragma once

#include <unordered_map>

#include "ordering/lane.hpp"
#include "protocol/limits.hpp"
#include "recovery/replica_peers.hpp"

namespace keelhold {

// The blocks that are decided and not yet executed, however this replica learned of them: from its own
// agreement, or because f + 1 seats say that they executed them. The second way needs no roster and no vote,
// so it serves a successor, a laggard and a replica that the leader leaves out, all alike.
class CatchUp {
 public:
  // A reply to FetchBlocks has at most this many.
  static constexpr u64 blocks_per_reply = limits::parts_per_reply;

  CatchUp(const Process& process, const ReplicaPeers& peers)
      : process_(process), peers_(peers), sources_(process.cluster.seats()) {}

  void on_decided(const Block& block);
  // The peer has executed this block.
  void on_claim(const Lease& from, const Block& block);
  void on_contents(PeerId from, const Contents& contents);
  // Blocks of an earlier epoch that were decided beyond its end are dropped here.
  void on_executed(Height height, Epoch epoch);

  const Block* decided(Height height) const;
  // Among the batches fetched with FetchContents.
  SharedBatch find(const Tip& tip) const;
  // The next block is decided, but a batch of it is missing. `held` are those that follow that one. The
  // block's tips vouch for them, so they are kept, and only the rest is asked for.
  void on_batches_missing(std::vector<SharedBatch> held = {});
  // It has them all now. While it is being executed, those of later blocks must be kept.
  void on_batches_found() { missing_since_ = never; }

  // Peers have been ahead for this long without a block being executed here.
  Duration stuck_for() const;
  // f + 1 seats, so an honest one, had none of the batches when they were last asked. What a faulty seat
  // hands over meanwhile does not change that.
  bool is_turned_away() const;

  Time poll();

 private:
  struct Claim {
    Digest block{};
    Time expires;
  };

  struct ContentsRequest {
    PeerId source = 0;
    FetchContents asked;
    Time sent;
    std::optional<Duration> answered_after;
  };

  struct Source {
    Time failed_at;
    PeerId last_link = 0;
    bool had_nothing = false;  // in its last reply
  };

  static constexpr Duration least_reply_time = 100ms;

  Time fetch_blocks(Height peers_executed);
  Time fetch_contents(Height peers_executed);
  FetchContents next_contents() const;
  void end_request();
  void forget_empty_replies();
  std::optional<PeerId> next_source();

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

  Time missing_since_ = never;
  std::vector<SharedBatch> held_;  // of the next block
  std::optional<ContentsRequest> request_;
  Duration reply_time_ = least_reply_time;
  std::unordered_map<Digest, SharedBatch, DigestHash> contents_;
  std::size_t contents_bytes_ = 0;
  std::vector<Source> sources_;  // by seat
  Seat last_source_ = 0;
};

}  // namespace keelhold
