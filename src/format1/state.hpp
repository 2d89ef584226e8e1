#pragma once

// The replicated state of format 1. Executing a block gives the very header that 607c68a6 gave.

#include "format1/ledger.hpp"

namespace keelhold::format1 {

struct EpochTerms {
  Epoch epoch;
  Height start;
  Roster roster;
  Seat first_leader = 0;
};

struct LastHandover {
  Time time;
  Height height;
};

// A checkpoint's first page. Replaying keeps only the header, the terms, the tips and the handovers current.
struct Chain {
  BlockHeader header;
  EpochTerms terms;
  std::optional<EpochTerms> previous_terms;
  std::vector<Tip> tips;
  std::vector<LastHandover> handovers;
  Height last_checkpoint;
  u64 operations_since_checkpoint = 0;
  u64 gateways_with_recent_verdicts = 0;
  u64 recent_outcomes_written = 0;
  u64 runs_since_checkpoint = 0;
  Digest blocks{};
};

using Batches = std::map<Digest, Batch>;

class State {
 public:
  // From a checkpoint's pages, back to back.
  static std::optional<State> read(const Cluster& cluster, ByteView pages);

  // The batches that the next block takes in, in order of execution. Nothing if one is missing.
  std::optional<std::vector<const Batch*>> gather(const Block& block, const Batches& known) const;
  void execute(const Block& block, const std::vector<const Batch*>& batches);

  const BlockHeader& header() const { return chain_.header; }
  Ledger& ledger() { return ledger_; }
  const Ledger& ledger() const { return ledger_; }

 private:
  // The verdicts of one of a gateway's last requests, which a copy of it gets too.
  struct RecentRequest {
    Digest request{};
    Position first_entry = 0;
    u64 outcomes_at = ~u64{0};  // which stands for all `ok`
  };

  explicit State(const Cluster& cluster) : cluster_(&cluster) {}

  std::vector<OperationResult> execute(const Request& request, const Digest& digest, Time block_time);
  void remember_or_repeat(const GatewayOrder& order, const Digest& digest,
                          std::vector<OperationResult>& results);
  Outcome hand_over(const HandoverOrder& order, Time block_time);

  const Cluster* cluster_;
  Chain chain_;
  std::map<u64, RecentRequest> recent_;  // by slot
  Bytes recent_outcomes_;                // a ring
  Ledger ledger_;
};

// Within limits, and signed by whom it claims.
bool is_authentic(const Cluster& cluster, const Request& request);

}  // namespace keelhold::format1
