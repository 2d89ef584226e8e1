#pragma once

#include "base/versioned.hpp"
#include "consensus/context.hpp"
#include "consensus/cut.hpp"
#include "execution/block_hashing.hpp"
#include "execution/handover_pace.hpp"
#include "ledger/ledger.hpp"
#include "ledger/prefetch.hpp"
#include "protocol/door_link_messages.hpp"

namespace keelhold {

// A chain has this from its first handover or new epoch under ledger version 3.
struct ChainSinceVersion3 {
  std::vector<Seat> ranking;           // that of `terms`
  std::vector<Seat> previous_ranking;  // that of `previous_terms`
  std::vector<Time> tokens_full_at;    // by seat: see take_handover_token()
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
  u64 runs_since_checkpoint = 0;  // that superseded another
  Digest blocks{};                // of the BlockChain through this height
  Height last_entry_height;       // of the latest block that added to the journal
  Time first_entry_time;          // of the first since the last checkpoint, if there is one
  Appended<ChainSinceVersion3> since_version_3;
};

// Ready to be sent to the lane's writer, so that the thread that votes does nothing for a single request.
struct LaneResults {
  LaneId lane;
  ResultRange range;
  // Gateways' requests among them that wrote to the journal, and their operations that did.
  u32 paid_requests = 0;
  u32 paid_operations = 0;
};

struct Execution {
  std::vector<LaneResults> lanes;         // in the order of execution; several for a lane with many results
  Tips tips;                              // reached in the block's own epoch
  std::vector<GatewayId> gateways_named;  // by operators' commands
  u64 operations = 0;
  bool ends_epoch = false;
  bool is_checkpoint = false;
  // The block has raised the ledger's version beyond this release. Nothing else here is then of any use, nor
  // is the state: attest nothing, and store nothing.
  bool needs_later_release = false;
};

using BatchFinder = std::function<SharedBatch(const Tip& tip)>;

// The batches that the block after `chain` takes in, in order of execution. Nothing if one is missing.
// `find` is asked for them last to first, and for none after one that it lacks.
std::optional<std::vector<SharedBatch>> gather(const Cluster& cluster, const Chain& chain, const Block& block,
                                               const BatchFinder& find);

// The replicated state: a pure function of the blocks.
class StateMachine {
 public:
  // The checkpoint of height 0.
  static Snapshot first_snapshot(const Cluster& cluster, Ledger& ledger);
  // The checkpoint that follows the last block of an earlier format, and begins an epoch with this roster.
  static Snapshot snapshot_after(const BlockHeader& last, const Roster& roster, Ledger& ledger);
  // The pages are untrusted input. A replica must draw `seed` at random.
  static Expected<StateMachine> restore(const Cluster& cluster, const Snapshot& pages,
                                        const IndexSeed& seed = {});

  std::optional<std::vector<SharedBatch>> gather(const Block& block, const BatchFinder& find) const {
    return keelhold::gather(*cluster_, chain_, block, find);
  }
  Execution execute(const Block& block, const std::vector<SharedBatch>& batches);
  // The same, with the hashing of entries and results as side work, which is finished when this returns.
  Execution execute(const Block& block, const std::vector<SharedBatch>& batches, SideWork& side);

  Snapshot snapshot();

  const Cluster& cluster() const { return *cluster_; }
  const Chain& chain() const { return chain_; }
  Height height() const { return chain_.header.height; }
  // A trigger of checkpoints, or a limit on the log between them, as it is for a state of this size.
  u64 scaled(u64 for_small_state) const;
  Ledger& ledger() { return ledger_; }
  const Ledger& ledger() const { return ledger_; }

 private:
  // A request on its way to execution. Its memory is used again and again.
  struct Decoded {
    const Batch* batch = nullptr;
    std::size_t index = 0;  // in the batch
    Request request;
    CommandBody body;
    bool has_body = false;  // it is a gateway's, and well formed
  };

  // The next request to decode.
  struct Cursor {
    std::span<const SharedBatch> batches;
    std::size_t index = 0;  // in the first of them
  };

  StateMachine(const Cluster& cluster, Chain chain, Ledger ledger)
      : cluster_(&cluster), chain_(std::move(chain)), ledger_(std::move(ledger)) {}

  // Stops early if the ledger's version rises beyond this release.
  void execute_requests(const std::vector<SharedBatch>& batches, Execution& execution, MerkleTree& tree,
                        SideWork& side);
  // Decodes the next few requests into `decoded_`, and fetches their rows. Empty after the last.
  std::span<const Decoded> prepare(Cursor& next);
  // Appends its result to those of the last lane.
  void execute(const Decoded& decoded, Execution& execution);
  // Into `result_`.
  void execute(const Decoded& decoded, const Digest& digest);
  // Into `result_`, unless a closed ledger executes the request as an open one does.
  bool answer_while_closed(const Decoded& decoded);
  Disposition hand_over(const HandoverOrder& order);
  bool ends_stand_in(const Block& block) const;
  void begin_epoch(const Block& last);
  // Begins it if need be. Null under an earlier version.
  ChainSinceVersion3* since_version_3();
  bool is_checkpoint_due(Time time_before) const;

  const Cluster* cluster_;
  Chain chain_;
  Ledger ledger_;
  Time block_time_;  // while a block executes: what the seats' clocks agreed on for it
  // The ledger was closed when this block began. The block's entries may be dated in the past, so an opening
  // counts from the next.
  bool is_block_closed_ = false;
  std::vector<Decoded> decoded_ = std::vector<Decoded>(WantedRows::operations_at_once);
  WantedRows wanted_;
  BlockHashing hashing_;
  Result result_;
};

}  // namespace keelhold
