#pragma once

#include "audit/replay.hpp"
#include "ledger/format1_state.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

// Works out what format 1 ended with from its entries. Only the audit still has its rules.
class Format1Reenactment {
 public:
  Format1Reenactment(const Opening& opening, std::span<const PublicKey> opening_keys)
      : replay_(opening), state_(opening_state(opening, opening_keys)) {}

  // One whole, untrusted entry. False if it is wrong, and this is then of no further use.
  bool add(ByteView bytes);

  // Of the last entry.
  Time time() const { return replay_.state().time; }
  // What must be added before format 1 can end.
  std::vector<JournalEntry> voids_for_skipped_ids() const;
  // It refers to this.
  Format1State state(Time ended) const;

 private:
  Replay replay_;
  Format1State state_;  // what the audit has no use for
};

}  // namespace keelhold
