#pragma once

// The window of vulnerability: how long after a break-in a seat may still count as faulty.
//
//     W = max(L, A + slack) + 2S    if the warden can account for its seat, and unbounded otherwise
//
// L is the length of a lease, A is the age of the seat's oldest replica disk,
// and S is the clock skew. docs/auditor/threat-model.md derives it. This file is its only statement in code:
// `status`, the metric, `attack --roam` and the simulator's attacker all take it from here.

#include "protocol/verifier.hpp"
#include "warden/schedule.hpp"
#include "warden/state.hpp"
#include "warden/status.hpp"

namespace keelhold {

// When a lease that is granted on `disk` now must end. Records the lease in the disk.
//
// A replica that is resumed may read a disk that an attacker wrote, and sign what it finds there. So its
// lease is no longer than the seat needs to finish its rebuild: it ends with the disk's earlier leases, or
// after the slack if that is later. Only a disk that is too slow to read in that time gets longer, up to a
// full lease, and W then covers that lease too. A slow disk's lease may also be cut short, to end with other
// seats'. A vault has no disk, and always gets a full lease.
Time record_lease(Disk& disk, Role role, const Schedule& schedule, Time now);

// The disk has been ordered wiped, so nothing is ever started on it again. It keeps the window open until its
// leases have ended.
void record_wipe(WardenState& state, const Disk& disk, Role role, const Schedule& schedule, Time now);

// `saved` is the latest state that is known to be saved, `wardens` all that the warden has heard of
// replacements, and `now` the time if the other wardens confirm it. The seat's running processes say that
// each segment below `kept_below` is safe, on the replica's disk, or in the store.
Window window_of_vulnerability(const std::optional<WardenState>& saved, const Schedule& schedule,
                               const Verifier& wardens, std::optional<Time> now, SegmentNumber kept_below);

// The seats whose warden, as `wardens` knows it, is not the one that `state` puts into leases.
std::vector<Seat> seats_with_uncarried_news(const WardenState& state, const Verifier& wardens);

}  // namespace keelhold
