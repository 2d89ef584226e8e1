#pragma once

// A recovery may have lost stops, limits and dismissals, so its ledger stays closed until the root has had
// them repeated, and opens it. These rules lie above the ledger's. They only hold requests back, and write no
// entry, so they are the same for every version. See journal/a-recovered-ledger-stays-closed.md.

#include "ledger/ledger_state.hpp"
#include "protocol/request.hpp"

namespace keelhold {

// Only a release that runs this version can keep a ledger closed, whatever that ledger's own version is.
inline constexpr LedgerVersion first_version_to_keep_closed = 4;

// The root's order to open the ledger. It travels as a stop command, which has no serial either.
struct LedgerOpening {
  Position position = 0;  // the journal's next, so that any entry after its proposal makes it void

  StopCommand command() const;
};

// Nothing unless the root has signed one. To an open ledger it is a stop command that does not decode.
std::optional<LedgerOpening> opening_in(const Request& request);

// A read of the ledger that a closed one answers with `too_early`, and an open one with `decided_earlier`.
NumberedRequest closure_read();

// Those that move money or time.
bool waits_until_open(const NumberedAction& action);
// Whether a closed ledger, in this state, keeps the operators' request from executing.
bool waits_until_open(const Request& request, const LedgerState& state);
// A command that only reads does not.
bool waits_until_open(const CommandBody& body);

// The time of a closed ledger's entries: `now`, unless a hold would have expired by then.
Time time_while_closed(const LedgerState& state, Time now);

}  // namespace keelhold
