#pragma once

#include "ledger/entry_writer.hpp"

namespace keelhold {

// Brings a state forward by entries alone, as `recover` does from a stored checkpoint. The entries are
// untrusted: it does again what each says was asked, and the same bytes must come out. Times and seeds are
// taken as given.
class LedgerReplay {
 public:
  explicit LedgerReplay(LedgerState state) : writer_(std::move(state)) {}

  // One whole format 3 entry, for the next position. After a failure the replay is of no further use.
  Expected<> add(ByteView entry);

  // The entries so far do not end within a call, a stop, the closing of a window, or a block's expiries.
  bool is_at_boundary() const { return given_.empty(); }
  // Only at a boundary.
  LedgerState finish() &&;

 private:
  bool redo(const Entry& entry);
  bool redo_call(const Entry& entry);
  bool redo_void_ids(const Entry& entry);
  bool redo_recovery(Time date);
  bool redo_revocation(const Entry& entry);
  bool redo_suspension(const Entry& entry);
  bool redo_numbered(const NumberedAction& action, Time agreed);

  EntryWriter writer_;
  Bytes given_;               // since the last boundary
  std::size_t compared_ = 0;  // of those bytes
  Call call_;                 // as far as it has been given
  CallResult result_;
  Bytes spare_;
};

}  // namespace keelhold
