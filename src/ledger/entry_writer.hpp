#pragma once

#include "ledger/ledger_state.hpp"
#include "protocol/call.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

// Does what has been let in: judges it, applies the entries, and encodes them. It hashes nothing, so leaves
// can be computed on another thread. Movable.
class EntryWriter {
 public:
  explicit EntryWriter(LedgerState state) : state_(std::move(state)) {}

  // For the entries from here on. The time must be a date.
  void stamp(Time time, const BlockSeed& seed);
  Time time() const { return time_; }

  // The call is well formed, its book is of the signer's member, and the ring lacks its key. Fills in all of
  // `result`, reusing its memory.
  void write_call(GatewayId signer, const Call& call, CallResult& result);
  // Spends the next serial. An action that sets the time sets it to `agreed`, or to its own date if later.
  Entry write_numbered(const NumberedAction& action, Time agreed);
  // Each of the next three writes nothing unless it returns `executed`.
  Disposition write_stop(const StopAction& action);
  Disposition close_window(WindowNumber window);
  Disposition delegate(const Delegation& delegation);
  // Up to limits::expiries_per_block, earliest first.
  void expire_holds();
  // Makes positions and account numbers leap to the marks of that date.
  void write_recovery(Time date);
  // The next `count` ids of a book that exists.
  void void_ids(BookId book, u64 count);

  // The entries since the last take_entries(), back to back.
  ByteView entries() const { return entries_; }
  // The next ones go into the memory of `spare`.
  Bytes take_entries(Bytes spare = {});

  const LedgerState& state() const { return state_; }
  // Not for applying entries.
  LedgerState& state() { return state_; }

 private:
  Entry blank() const { return {.time = time_, .seed = seed_}; }
  void write(Entry& entry);
  Disposition stop(const SuspendMember& action);
  Disposition stop(const StopGateway& action);

  LedgerState state_;
  Time time_;
  BlockSeed seed_{};
  Bytes entries_;
  std::vector<Entry> undo_;  // of the atomic call that is being written
};

}  // namespace keelhold
