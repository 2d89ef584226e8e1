#pragma once

#include "cluster/survey.hpp"

namespace keelhold {

struct RunningRelease {
  std::string process;             // such as "the agent of seat1-door0"
  std::optional<Release> release;  // nothing if it does not answer
};

// Of the seat's warden, its agents, and all that they run. A witness is always its agent's own program.
std::vector<RunningRelease> releases_in(const SeatSurvey& seat);

// Their different names, such as "1.0.0,1.1.0".
std::string release_names(const SeatSurvey& seat);

// The newest version of the ledger that all of those can run. Nothing if one does not answer.
std::optional<LedgerVersion> newest_version_of(const SeatSurvey& seat);

// Names what stands in the way of raising the ledger to that version. Up to f seats may be `ignored`, or a
// faulty one could hold the others back for ever.
Expected<> check_seats_can_run(const Survey& survey, LedgerVersion version, std::span<const Seat> ignored);

}  // namespace keelhold
