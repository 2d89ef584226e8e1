#pragma once

// One entry of either format, as a member gets it on a statement or for an id.

#include "protocol/entry_view.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

using ShownEntry = std::variant<JournalEntry, EntryView>;

// Takes one whole entry. Nothing if it is malformed.
std::optional<ShownEntry> show_entry(ByteView entry, MemberId member);

// The next three take untrusted entries.

std::optional<Digest> leaf_of(const ShownEntry& entry);
// The next older entry of the account's statement, which may be no_position. Nothing unless this entry
// changed the account's balance, and shows the account's side.
std::optional<Position> previous_on_statement(const ShownEntry& entry, AccountId account);
// The entry uses up that id, and shows so.
bool decides(const ShownEntry& entry, BookId book, TransferId id);

struct ProvenEntry {
  Position position = 0;
  ShownEntry entry;
  MerklePath path;
};

bool is_included(const ProvenEntry& proven, const BlockHeader& header);

}  // namespace keelhold
