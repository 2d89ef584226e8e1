#pragma once

// What a set of summaries, each from another seat, proves.

#include "consensus/effects.hpp"

namespace keelhold {

using Summaries = std::vector<SharedSummary>;

bool exists(const Cluster& cluster, LaneId lane);
bool is_well_formed(const Cluster& cluster, const Summary& summary);
bool is_well_formed(const Cluster& cluster, const Tips& tips);

// Null if the summary has nothing of that lane.
const LaneAck* ack_of(const Summary& summary, LaneId lane);
bool lists(const Summary& summary, const Tip& tip);
// It lists that batch, or has opened the run if the tip is a bare opening.
bool vouches_for(const Summary& summary, const Tip& tip);
// The authors of those that do.
SeatSet vouchers_among(const Summaries& summaries, const Tip& tip);

// For each lane in which 2f + 1 of the summaries have opened the same run, the highest batch that as many
// list, or else just the opening. The leader must propose these.
Tips certified_tips(const Cluster& cluster, const Summaries& summaries);

// The empty tip if the lane is left out.
Tip tip_in(const Tips& tips, LaneId lane);

// Some lane of `tips` goes beyond `known`.
bool advances(const Tips& tips, const Tips& known);

// Raises each lane of `known` to `tips`.
void raise_tips(Tips& known, const Tips& tips);

}  // namespace keelhold
