#pragma once

// What execution says, and how a stranger can believe it.

#include "base/merkle.hpp"
#include "protocol/lease.hpp"

namespace keelhold {

enum class Outcome : u8 {
  // Verdicts. A transfer's goes into the journal and is final.
  ok,
  invalid,
  forbidden,
  insufficient_funds,
  // No verdict now, and nothing moved.
  decided_earlier,  // the id has a verdict already, or is void: the journal says which
  too_early,        // beyond the id window, out of serial order, or too soon after a handover
  not_admitted,     // no such gateway, another key, or revoked
  fenced,           // the order's session has ended, or its signer lacks the gateway's last payment
};
constexpr Outcome highest(Outcome /*outcome*/) {
  return Outcome::fenced;
}

constexpr bool is_verdict(Outcome outcome) {
  switch (outcome) {
    case Outcome::ok:
    case Outcome::invalid:
    case Outcome::forbidden:
    case Outcome::insufficient_funds:
      return true;
    case Outcome::decided_earlier:
    case Outcome::too_early:
    case Outcome::not_admitted:
    case Outcome::fenced:
      break;
  }
  return false;
}

std::string_view to_string(Outcome outcome);

struct OperationResult {
  Outcome outcome = Outcome::ok;
  // A verdict's journal entry. For anything else, the size of the journal at that moment.
  Position position = 0;
  // A balance, a next id, a first account. The next serial if an operator's was wrong, and the gateway's last
  // origin if a transfer's id was spent.
  u64 value = 0;
  Position newest_entry = no_position;  // of the account that was read

  bool operator==(const OperationResult&) const = default;
};

struct Result {
  static constexpr std::string_view domain = "keelhold/result";

  Digest request{};
  std::vector<OperationResult> operations;  // one for each, in order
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
