#pragma once

// The replicated state of formats 1 and 2. Executing a block gives the very header that their releases gave.

#include "format1/ledger.hpp"

namespace keelhold::format1 {

struct EpochTerms {
  Epoch epoch;
  Height start;
  Roster roster;
  Seat first_leader = 0;
  Since<2, std::vector<PublicKey>> first_keys;
};

struct LastHandover {
  Time time;
  Height height;
  Since<2, PublicKey> first_key;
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
  static std::optional<State> read(const Cluster& cluster, ByteView pages, Format format = 1);

  // The batches that the next block takes in, in order of execution. Nothing if one is missing.
  std::optional<std::vector<const Batch*>> gather(const Block& block, const Batches& known) const;
  void execute(const Block& block, const std::vector<const Batch*>& batches);

  const BlockHeader& header() const { return chain_.header; }
  // Of the first process of the incarnation in the roster. Zero for a first disk, and in format 1.
  const PublicKey& first_key(Seat seat) const { return chain_.handovers[seat].first_key.value; }
  Ledger& ledger() { return ledger_; }
  const Ledger& ledger() const { return ledger_; }

 private:
  // The verdicts of one of a gateway's last requests, which a copy of it gets too.
  struct RecentRequest {
    Digest request{};
    Position first_entry = 0;
    u64 outcomes_at = ~u64{0};  // which stands for all `ok`
  };

  State(const Cluster& cluster, Format format) : cluster_(&cluster), format_(format) {}

  std::vector<OperationResult> execute(const Request& request, const Digest& digest, Time block_time);
  void remember_or_repeat(const GatewayOrder& order, const Digest& digest,
                          std::vector<OperationResult>& results);
  Outcome hand_over(const HandoverOrder& order, Time block_time);

  const Cluster* cluster_;
  Format format_;
  Chain chain_;
  std::map<u64, RecentRequest> recent_;  // by slot
  Bytes recent_outcomes_;                // a ring
  Ledger ledger_;
};

// Within limits, and signed by whom it claims.
bool is_authentic(const Cluster& cluster, const Request& request, Format format = 1);

}  // namespace keelhold::format1
