#pragma once

// Finds single entries. Each search goes on for as long as it is wanted.

#include "client/core/router_link.hpp"

namespace keelhold {

// The entry, of either format, that used up the id. It must be in that header's journal.
void find_by_id(RouterLink& link, BookId book, TransferId id, const VerifiedHeader& attested,
                std::function<void(const ProvenEntry&)> done, IsWanted is_wanted);

// `done` gets a page with just that entry, or null if it is none of the member's first `entries`.
void find_by_position(RouterLink& link, Position position, SequenceNumber entries,
                      std::function<void(const EntryPage*)> done, IsWanted is_wanted);

}  // namespace keelhold
