#pragma once

// The window of vulnerability: how long after a break-in a seat may still count as faulty.
//
//     W = max(L, A + slack, B) + 2S
//
// L is the length of a lease, A and B are the ages of the seat's oldest replica disk and oldest vault disk,
// and S is the clock skew. docs/auditor/threat-model.md derives it. This file is its only statement in code:
// `status`, the metric, `attack --roam` and the simulator's attacker all take it from here.

#include "warden/schedule.hpp"
#include "warden/state.hpp"

namespace keelhold {

// When a lease that is granted on `disk` now must end. Records the lease in the disk.
//
// A replica that is resumed may read a disk that an attacker wrote, and sign what it finds there. So its
// lease is no longer than the seat needs to finish its rebuild: it ends with the disk's earlier leases, or
// after the slack if that is later. A vault believes nothing on its disk, and always gets a full lease.
Time record_lease(Disk& disk, Role role, const Schedule& schedule, Time now);

// The disk has been ordered wiped, so nothing is ever started on it again. It keeps the window open until its
// leases have ended.
void record_wipe(WardenState& state, const Disk& disk, Role role, const Schedule& schedule, Time now);

// `max_lease` is the genesis file's, which alone bounds the leases of other wardens.
Duration window_of_vulnerability(const WardenState& state, const Schedule& schedule, Duration max_lease,
                                 Time now);

}  // namespace keelhold
