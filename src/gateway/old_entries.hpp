#pragma once

#include "client/core/gateway.hpp"
#include "gateway/old_keys.hpp"

namespace keelhold {

// Fetches the entries of old_ids_of(). `done` may run at once.
inline void fetch_old_entries(Gateway& gateway, BookId number, const OldKey& key, const OldBook& book,
                              Time deadline, OnRead<OldEntries> done) {
  const std::vector<TransferId> ids = old_ids_of(key, book);
  if (ids.empty()) return done(OldEntries());
  gateway.look_up_old(number, ids, deadline, [done = std::move(done)](const auto& found) {
    if (!found) return done(tl::unexpected(found.error()));
    OldEntries entries;
    for (const auto& [id, proven] : *found)
      entries[id] = {proven.position, std::get<JournalEntry>(proven.entry)};
    done(std::move(entries));
  });
}

}  // namespace keelhold
