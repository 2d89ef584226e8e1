#pragma once

#include "ledger/entry_writer.hpp"
#include "ledger/kept_calls.hpp"
#include "protocol/gateway_command.hpp"

namespace keelhold {

// Executes commands: a pure function of the blocks. It decides which calls and actions execute, and
// EntryWriter does the rest. The caller appends the entries to the journal. Movable.
//
// Commands are authentic, and otherwise untrusted.
class ClearingLedger {
 public:
  // After a replay, `seed` is the last entry's, which no member knows.
  explicit ClearingLedger(LedgerState state, const BlockSeed& seed = {});
  // Takes its pages from the front of `unread`. They are untrusted.
  static Expected<ClearingLedger> restore(UnreadPages& unread, const IndexSeed& index_seed);

  // Before each block's commands, even if it has none. `time` is the ledger's, which never goes back by
  // itself, and `agreed` is what the seats' clocks say. Both are dates. Writes the expiries that are due.
  void begin_block(Time time, Time agreed, const std::vector<Digest>& batches);
  // For the block's header, once its commands have run.
  Time time() const { return writer_.time(); }

  // `body` is what read_body() made of it, or null if that failed, and `digest` is its digest_of(). Reuses
  // the memory of `result`. To be quick, first fetch its WantedRows.
  void execute(const GatewayCommand& command, const CommandBody* body, const Digest& digest,
               GatewayResult& result);
  // `under` is the delegation whose keys have signed it, or none for the genesis file's. Unless that is the
  // one in force, nothing is written, and so no serial is spent.
  OperatorResult execute(const NumberedCommand& command, const Delegation& under = {});
  OperatorResult execute(const StopCommand& command, const Delegation& under = {});
  OperatorResult execute(const ClerkCommand& command, const Delegation& under = {});
  OperatorResult execute(const DelegatedCommand& command);
  OperatorResult execute(const Delegation& delegation);

  // False once a numbered command has raised the version beyond this release. The process must then stop,
  // and neither attest nor store anything of that block.
  bool is_runnable() const { return state().counters().version <= newest_ledger_version; }

  // For `recover`, which may have lost numbers that callers were told: see numbering.hpp. The entries get
  // `time`, which is no earlier than the last one's.
  void skip_lost_numbers(Time time, Time date);
  // The part of that which voids ids, in every book.
  void skip_lost_ids(Time date);

  // See EntryWriter.
  ByteView entries() const { return writer_.entries(); }
  Bytes take_entries(Bytes spare = {}) { return writer_.take_entries(std::move(spare)); }

  // Between blocks. See LedgerState.
  void share_into(Snapshot& snapshot);
  // Of the rows that share_into() gives.
  u64 state_bytes() const;

  const LedgerState& state() const { return writer_.state(); }
  const KeptCalls& kept_calls() const { return kept_; }

 private:
  ClearingLedger(LedgerState state, const BlockSeed& seed, TableOf<CallReply> replies, KeptCalls kept);

  void execute(const Call& call, GatewayId signer, CallReply reply, CallResult& result);
  std::optional<RememberedCall> recall(const Call& call) const;
  void write(const Call& call, GatewayId signer, CallReply reply, CallResult& result);
  ReadResult read(GatewayId asker, const LedgerRead& question) const;
  void skip_lost_ids_of(BookId book, Time date);
  // More were due than a block may end. No verdict or reading may count them as open.
  bool has_due_holds() const { return state().due_hold(time()).has_value(); }
  OperatorResult result_of(Disposition disposition) const;
  OperatorResult result_of_writing(Disposition disposition) const;
  bool is_in_force(const Delegation& delegation) const { return delegation == state().delegation(); }
  OperatorResult with_delegation(OperatorResult result) const;

  EntryWriter writer_;
  BlockSeed seed_;
  // PBFT's cache of replies, with a row for each of the ring's. A command is often executed twice: a gateway
  // sends it through a second door, or a door packs it again after an epoch has ended. `known` would send the
  // gateway to the journal, which costs far more than the call did. No entry depends on these rows, and a
  // replay starts without them.
  TableOf<CallReply> replies_;
  KeptCalls kept_;  // none before version 3
  Time agreed_;     // while a block executes
};

}  // namespace keelhold
