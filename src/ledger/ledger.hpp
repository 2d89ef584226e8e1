#pragma once

#include "ledger/clearing_ledger.hpp"
#include "ledger/journal.hpp"

namespace keelhold {

// The ledger's live state together with the journal that it has written. Movable.
class Ledger {
 public:
  // The ledger of the genesis file's Opening. Gateway g has gateway_keys[g].
  static Ledger open(const Cluster& cluster, std::span<const PublicKey> gateway_keys);
  // The ledger that follows a journal of format 1.
  static Expected<Ledger> after(const Cluster& cluster, const Format1State& old, Journal journal);
  // The pages are untrusted input. Whoever executes gateways' commands must draw `seed` at random.
  static Expected<Ledger> restore(const Cluster& cluster, UnreadPages pages, const IndexSeed& seed = {});
  // Replaying `journal` must give the state of `clearing`, apart from entries that it has not handed out yet.
  Ledger(ClearingLedger clearing, Journal journal);

  // For executing commands. Call append_written() before the journal or a snapshot is next used.
  ClearingLedger& clearing() { return clearing_; }
  // Hashing waits for every earlier write to reach the cache, so it is much quicker for a whole block's
  // entries than between them.
  void append_written();

  // Copies no full page. See PagedTable.
  Snapshot snapshot();
  // About how long a snapshot is, without the journal's tail. It follows from the numbers of rows alone.
  u64 state_bytes() const { return clearing_.state_bytes(); }

  // See execution/closed_ledger.hpp. It is part of the snapshot, whose digest a recovery's genesis file has.
  bool is_closed() const { return is_closed_; }
  void set_closed(bool is_closed) { is_closed_ = is_closed; }

  const LedgerState& state() const { return clearing_.state(); }
  u64 era() const { return state().counters().era; }
  u64 gateway_count() const { return state().books().size(); }
  // Nothing if unknown or revoked.
  std::optional<AdmittedGateway> gateway(GatewayId gateway) const { return state().gateway(gateway); }
  // Each gives nothing if there is no such thing.
  std::optional<MemberId> owner(AccountId account) const;
  std::optional<MemberId> book_owner(BookId book) const;

  Journal& journal() { return journal_; }
  const Journal& journal() const { return journal_; }

 private:
  ClearingLedger clearing_;
  Journal journal_;
  bool is_closed_ = false;
  Bytes spare_;  // takes turns with the memory in which `clearing_` writes entries
};

}  // namespace keelhold
