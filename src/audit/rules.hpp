#pragma once

// The ledger's rules once more, as docs/auditor gives them. They share no code with src/ledger, so that a
// mistake there shows here. Each function applies the entry at state.position.

#include "audit/replay_state.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold::replay {

Expected<> follow_format1(State& state, const JournalEntry& entry);

// These read from `given` only what was asked. They complete `right`, which has the time, the seed and the
// tail, and are left only its sequence numbers and back-pointers short of what the entry must be.
Expected<> follow_call(State& state, const Entry& given, Entry& right);
Expected<> follow_expiry(State& state, Entry& right);
// For every other entry: the operators', the clerk's and a recovery's.
Expected<> follow_command(State& state, const Entry& given, Entry& right);

}  // namespace keelhold::replay
