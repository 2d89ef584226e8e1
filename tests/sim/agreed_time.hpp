#pragma once

#include "base/rank.hpp"
#include "consensus/cut.hpp"

namespace keelhold::sim {

// A date for a scripted leader's block that lies between honest clocks: the (f + 1)th latest of a quorum.
inline Time agreed_time(const Cluster& cluster, const Summaries& summaries) {
  std::vector<Time> times;
  times.reserve(summaries.size());
  for (const SharedSummary& one : summaries) times.push_back(one->summary.time);
  return nth_highest(std::move(times), cluster.weak_quorum());
}

}  // namespace keelhold::sim
