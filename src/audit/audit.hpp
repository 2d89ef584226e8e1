#pragma once

// Replays the journal of a running cluster, and holds the cluster's roots and balances to it.

#include <functional>
#include <istream>

#include "audit/jobs_in_order.hpp"
#include "audit/net_positions.hpp"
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
  struct Reading {
    Position position = 0;
    std::optional<BalanceReading> balance;  // nothing if the read was declined

    static Reading of(Position position, const ReadResult& result) {
      const auto* balance = std::get_if<BalanceReading>(&result);
      return {position, balance != nullptr ? std::optional(*balance) : std::nullopt};
    }
  };
  // One call of read_accounts() names no more gateways than this. Each takes f + 2 connections.
  static constexpr std::size_t max_readers = 128;
  // Ordered reads. One reading for each account, in order.
  virtual Expected<std::vector<Reading>> read_accounts(const std::vector<Reads>& orders) = 0;

  // Ordered reads with the clerk's key, which take version 3. One reading for each account from the `first`
  // that was opened up to `end`, in order. None at all if this source cannot read so.
  virtual Expected<std::vector<Reading>> read_as_clerk(u64 /*first*/, u64 /*end*/) { return {}; }

  // The key that read_accounts() would use, if it has one.
  virtual std::optional<PublicKey> key_of(GatewayId gateway) = 0;
};

struct AuditReport {
  BlockHeader header;  // the last one that the journal was held to
  ReplayTotals totals;
  Amount money = 0;
  u64 accounts = 0;                  // when the audit began
  u64 accounts_compared = 0;         // under version 2, only those of members for which the source has a key
  Position resumed_at = 0;           // the entries below this were checked by earlier audits
  Time resumed_after = Time::min();  // the time of the last of those
  // Calls whose key had been used before, so long ago that only their gateway could know. See KeyUses.
  u64 repeated_keys = 0;
  Position first_repeated_key = no_position;
  WindowNumber open_window = 1;
  std::set<MemberId> members;
};

// Sees each entry once it has been checked, as Replay::apply() returns it and as it is stored.
using EntryObserver = std::function<void(Position, const Entry&, ByteView)>;

struct AuditOptions {
  // See Replay. An audit that resumes keeps that of the first.
  u64 key_span = Replay::default_key_span;
  // The journal's first entries, back to back, so that only the rest is fetched. It is not trusted: it is
  // replayed and hashed like the rest, before the cluster is asked anything.
  std::istream* copy = nullptr;
  // Empty, or what an earlier audit left here, which is trusted and then takes the place of `copy`. An audit
  // that passes replaces it.
  Bytes* progress = nullptr;
  // Sees the state from which the audit resumes, before any entry, and may refuse it.
  std::function<Expected<>(const replay::State&)> on_resume;
  // What the observer sums up. `progress` carries the sums beyond its range to the next audit.
  NetPositions* nets = nullptr;
  // See Replay::take_founding_keys().
  std::span<const PublicKey> founding_keys;
  // They hash the copy ahead of the replay.
  Workers workers;
  // So many live balances may wait for the replay to reach their positions, or a 32nd of all if that is more.
  u64 accounts_per_round = u64{256} * 1024;
};

// Fails at the first thing that is wrong. Its memory follows the number of accounts, not of entries.
Expected<AuditReport> audit(const Cluster& cluster, AuditSource& source, const EntryObserver& observer,
                            const AuditOptions& options = {});

}  // namespace keelhold
