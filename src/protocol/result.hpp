#pragma once

// What execution says, and how a stranger can believe it.

#include "base/merkle.hpp"
#include "protocol/command_result.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

struct Result {
  static constexpr std::string_view domain = "keelhold/command-result";

  Digest request{};
  // A GatewayResult for a GatewayRequest, and an OperatorResult for every other kind.
  std::variant<GatewayResult, OperatorResult> body;

  bool operator==(const Result&) const = default;

  // Null for the other kind.
  const GatewayResult* for_gateway() const { return std::get_if<GatewayResult>(&body); }
  const OperatorResult* for_operator() const { return std::get_if<OperatorResult>(&body); }
};

using Roster = std::vector<Incarnation>;  // by seat

// What a replica attests once it has executed a block.
struct BlockHeader {
  static constexpr std::string_view domain = "keelhold/block-header";

  Height height;
  Digest parent{};  // of the header before
  Digest block{};
  u64 era = 0;  // how often the operators have set the ledger's time: see SetTime
  Time time;    // agreed; never goes back within an era
  u32 result_count = 0;
  Digest results_root{};
  u64 journal_size = 0;
  Digest journal_root{};
  // In force after this block: a handover's own block already shows the new epoch.
  Epoch epoch;
  Roster roster;

  bool operator==(const BlockHeader&) const = default;
};

// To be believed once f + 1 seats endorse it under live leases.
struct AttestedHeader {
  BlockHeader header;
  std::vector<Endorsement> endorsements;
};

// Microseconds for each Stage of a trace (see trace.hpp). Whoever sends them may lie, about their number too.
using StageTimes = std::vector<u32>;

// The sums of some traces.
struct StageTotals {
  u64 traces = 0;
  std::vector<u64> microseconds;  // for each Stage
};

struct Answer {
  Result result;
  u32 index = 0;  // among the block's results
  MerklePath path;
  StageTimes stages;  // empty unless the door has sampled the request; no signature covers them
  std::shared_ptr<const AttestedHeader> attested;
};

// The result is in the header. Whether the header is attested is for Verifier::attests to say.
bool is_included(const Answer& answer);

}  // namespace keelhold
