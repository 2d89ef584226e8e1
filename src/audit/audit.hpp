#pragma once

// Replays the whole journal of a running cluster, and holds the cluster's roots and balances to it.

#include <functional>
#include <istream>

#include "audit/replay.hpp"
#include "audit/slices.hpp"

namespace keelhold {

// What an audit asks of the cluster. Calls block, and return only what f + 1 seats attest.
class AuditSource {
 public:
  using TakeSlice = std::function<Expected<>(const HashedSlice&)>;

  virtual ~AuditSource() = default;

  // It covers every entry and every read that anybody had been told of when the call began.
  virtual Expected<BlockHeader> newest_header() = 0;

  // The slices of the journal as it was at `header`, in order, from the one that starts at `start`.
  virtual Expected<> read_journal(Position start, const BlockHeader& header, const TakeSlice& take) = 0;

  struct Reads {
    GatewayId gateway = 0;
    std::vector<AccountId> accounts;  // at most limits::operations_per_request
  };
  // Ordered reads that leave the gateways' floors alone. One result for each account, in order.
  virtual Expected<std::vector<OperationResult>> read_accounts(const std::vector<Reads>& orders) = 0;

  // The key that read_accounts() would use, if it has one.
  virtual std::optional<PublicKey> key_of(GatewayId gateway) = 0;
};

struct AuditReport {
  BlockHeader header;  // the last one that the journal was held to
  ReplayTotals totals;
  Amount money = 0;
  u64 accounts = 0;
  u64 accounts_compared = 0;  // the rest belong to institutions for which the source has no key
};

// Sees each entry once it has been checked.
using EntryObserver = std::function<void(Position, const JournalEntry&)>;

// Fails at the first thing that is wrong. Its memory follows the number of accounts, not of entries.
//
// `copy` has the journal's first entries, back to back, so that only the rest is fetched. It is not trusted:
// it is replayed and hashed like the rest, before the cluster is asked anything.
Expected<AuditReport> audit(const Cluster& cluster, AuditSource& source, const EntryObserver& observer,
                            std::istream* copy = nullptr);

}  // namespace keelhold
