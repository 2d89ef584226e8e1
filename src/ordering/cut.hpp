#pragma once

// What a set of summaries, each from another seat, proves.

#include "protocol/ordering_messages.hpp"

namespace keelhold {

using Summaries = std::vector<SharedSummary>;

bool is_well_formed(const Cluster& cluster, const Summary& summary);

bool lists(const Holding& holding, const Tip& tip);

// For each lane, the highest batch that 2f + 1 of the summaries list; the empty tip if there is none.
std::vector<Tip> certified_tips(const Cluster& cluster, const Summaries& summaries);

// The (f + 1)th latest time among at least 2f + 1 summaries. It is no later than some honest clock. And f + 1
// honest seats listed each certified batch after it was made, so it is no earlier than that, skew aside.
Time agreed_time(const Cluster& cluster, const Summaries& summaries);

// Some lane of `tips` goes beyond `known`. An empty list stands for empty lanes.
bool advances(const std::vector<Tip>& tips, const std::vector<Tip>& known);

// Raises each lane of `known` to `tips`.
void raise_tips(std::vector<Tip>& known, const std::vector<Tip>& tips);

}  // namespace keelhold
