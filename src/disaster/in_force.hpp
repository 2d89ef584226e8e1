#pragma once

#include <vector>

#include "ledger/ledger_state.hpp"

namespace keelhold {

// Segments that no survivor has intact. Their entries are in the balances, and can never be read again.
struct Hole {
  SegmentNumber first = 0;
  SegmentNumber last = 0;  // is lost too

  bool operator==(const Hole&) const = default;
};

// The findings that the founding states beside the genesis file's Descent. They are not in that file, since
// gateways of earlier releases must be able to read it.
struct RecoveryTerms {
  u8 faults = 0;  // the lost cluster's f, by which all findings were made
  LedgerVersion version = 0;
  Delegation delegation;
  std::vector<Hole> holes;

  bool operator==(const RecoveryTerms&) const = default;
};

// The stops and limits, which the operators compare with their own records before they open the ledger.
struct Protections {
  struct Limited {
    MemberId member = 0;
    MemberLimits limits;
  };
  struct Narrowed {
    GatewayId gateway = 0;
    KeyRights rights;
  };

  std::vector<MemberId> suspended;
  std::vector<GatewayId> revoked;
  std::vector<Limited> limited;    // those whose limits are not the default
  std::vector<Narrowed> narrowed;  // those whose key lacks a right, or has a limit
};

Protections protections_in(const LedgerState& state);

}  // namespace keelhold
