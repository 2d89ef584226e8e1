#pragma once

#include "consensus/context.hpp"
#include "consensus/cut.hpp"
#include "ledger/ledger.hpp"
#include "ledger/recent_verdicts.hpp"
#include "protocol/door_link_messages.hpp"

namespace keelhold {

// A seat's latest handover, and its block.
struct LastHandover {
  Time time;  // the block's own, which the ledger's may be ahead of
  Height height;
  PublicKey first_key{};
};

// The live state that is not the ledger's. It is the first page of every checkpoint.
struct Chain {
  BlockHeader header;
  EpochTerms terms;
  std::optional<EpochTerms> previous_terms;
  Tips tips;                            // executed in this epoch
  std::vector<LastHandover> handovers;  // by seat
  Height last_checkpoint;
  u64 operations_since_checkpoint = 0;
  RecentVerdicts::Size recent_verdicts;  // in a snapshot, their pages come before the ledger's
  u64 runs_since_checkpoint = 0;         // that superseded another
  Digest blocks{};                       // of the BlockChain through this height
};

// Ready to be sent to the lane's writer, so that the thread that votes does nothing for a single request.
struct LaneResults {
  LaneId lane;
  ResultRange range;
};

struct Execution {
  std::vector<LaneResults> lanes;         // in the order of execution; several for a lane with many results
  Tips tips;                              // reached in the block's own epoch
  std::vector<GatewayId> gateways_named;  // by operators' orders
  u64 operations = 0;
  bool ends_epoch = false;
  bool is_checkpoint = false;
};

using BatchFinder = std::function<SharedBatch(const Tip& tip)>;

// The replicated state: a pure function of the blocks.
class StateMachine {
 public:
  // The checkpoint of height 0.
  static Snapshot first_snapshot(const Cluster& cluster, Ledger& ledger);
  // The checkpoint that follows the last block of an earlier format, and begins an epoch with this roster.
  static Snapshot snapshot_after(const BlockHeader& last, const Roster& roster, Ledger& ledger);
  // The pages are untrusted input.
  static Expected<StateMachine> restore(const Cluster& cluster, const Snapshot& pages);

  // The batches that the next block takes in, in order of execution. Nothing if one is missing.
  // `find` is asked for them last to first, and for none after one that it lacks.
  std::optional<std::vector<SharedBatch>> gather(const Block& block, const BatchFinder& find) const;
  Execution execute(const Block& block, const std::vector<SharedBatch>& batches);

  Snapshot snapshot();
  // After each block, to spread the cost of the next checkpoint. It changes no result.
  void prepare_snapshot();

  const Chain& chain() const { return chain_; }
  Height height() const { return chain_.header.height; }
  Ledger& ledger() { return ledger_; }
  const Ledger& ledger() const { return ledger_; }

 private:
  StateMachine(const Cluster& cluster, Chain chain, RecentVerdicts recent, Ledger ledger)
      : cluster_(&cluster),
        chain_(std::move(chain)),
        recent_(std::move(recent)),
        ledger_(std::move(ledger)) {}

  void execute(const Batch& batch, Execution& execution, MerkleTree& tree);
  std::vector<OperationResult> execute(const Request& request, const Digest& digest);
  OperationResult execute(const OperatorOrder& order);
  Outcome hand_over(const HandoverOrder& order);
  void begin_epoch(const Block& last);
  bool is_checkpoint_due(Time time_before) const;

  const Cluster* cluster_;
  Chain chain_;
  RecentVerdicts recent_;
  Ledger ledger_;
  Time block_time_;  // while a block executes: what the seats' clocks agreed on for it
};

}  // namespace keelhold
