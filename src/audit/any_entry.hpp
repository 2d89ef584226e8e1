#pragma once

// For tools that read whole journals, which may hold both formats.

#include "protocol/entry.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

// The whole entries with which these untrusted bytes begin.
std::vector<ByteView> split_entries(ByteView run);

// What a format 1 entry says, in the terms of format 3. It gets no members, sequence numbers or key.
Entry restate(const JournalEntry& entry);

// One whole, untrusted entry of either format.
Expected<Entry> read_entry(ByteView bytes);

// Of the operators' numbered command that wrote the entry, or 0.
u64 serial_of(const Entry& entry);

}  // namespace keelhold
