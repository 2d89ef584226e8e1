#pragma once

// Only the journal says which entries have gone to the ACH operator, or back to their originator, and a
// recovery may lose that. The files that were handed on then take its place. spec/nacha_restore.py is the
// model.

#include <set>
#include <span>

#include "nacha/report.hpp"
#include "nacha/session.hpp"

namespace keelhold::nacha {

// Nothing after this time has been lost. The feed has `events`.
Outcome<Time> lost_until(Session& session, SequenceNumber events);

// Entries, by their indexes.
struct HandedOn {
  std::set<std::size_t> rest;
  std::set<std::size_t> returned;
};

// `earlier` are what rest_file() and returns_file() gave for `file`. `fates` are what the journal has.
Outcome<HandedOn> find_handed_on(const File& file, std::span<const Fate> fates,
                                 std::span<const File> earlier);

}  // namespace keelhold::nacha
