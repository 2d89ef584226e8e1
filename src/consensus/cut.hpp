#pragma once

// What a set of summaries, each from another seat, proves.

#include "protocol/ordering_messages.hpp"

namespace keelhold {

using Summaries = std::vector<SharedSummary>;

bool exists(const Cluster& cluster, LaneId lane);
bool is_well_formed(const Cluster& cluster, const Summary& summary);
bool is_well_formed(const Cluster& cluster, const Tips& tips);

// Null if the summary has nothing of that lane.
const LaneAck* ack_of(const Summary& summary, LaneId lane);
bool lists(const Summary& summary, const Tip& tip);

// For each lane in which 2f + 1 of the summaries have opened the same run, the highest batch that as many
// list, or else just the opening. Or a higher batch that f + 1 of them have seen certified: one of those is
// honest, so nobody need pass on a lease that is about to end.
Tips certified_tips(const Cluster& cluster, const Summaries& summaries);

// The (f + 1)th latest time among at least 2f + 1 summaries. It is no later than some honest clock. Skew
// aside, it is no earlier than a certified batch was made, or `lease_margin` before one that is vouched for.
Time agreed_time(const Cluster& cluster, const Summaries& summaries);

// The empty tip if the lane is left out.
Tip tip_in(const Tips& tips, LaneId lane);

// Some lane of `tips` goes beyond `known`.
bool advances(const Tips& tips, const Tips& known);

// Raises each lane of `known` to `tips`.
void raise_tips(Tips& known, const Tips& tips);

}  // namespace keelhold
