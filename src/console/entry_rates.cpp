#include "console/entry_rates.hpp"

#include "base/rank.hpp"
#include "protocol/entry.hpp"

namespace keelhold {

void EntryRates::add(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats,
                     Duration since_last) {
  const auto earlier = std::exchange(counts_, {});
  std::map<std::string_view, std::vector<u64>> increases;
  for (const SeatSurvey& seat : seats) {
    const ReplicaReport* voter = voter_of(seat);
    if (voter == nullptr) continue;
    const std::pair process(seat.status.seat, voter->first_vote);
    const std::vector<u64>& entries = voter->ledger.entries;
    Counts& counts = counts_[process] = {{"declined", voter->ledger.declines}};
    for (std::size_t type = 0; type <= static_cast<std::size_t>(highest(EntryType{})); ++type)
      counts[to_string(static_cast<EntryType>(type))] = type < entries.size() ? entries[type] : 0;
    const auto before = earlier.find(process);
    if (before == earlier.end()) continue;
    for (const auto& [kind, count] : counts)
      increases[kind].push_back(count - std::min(count, before->second.at(kind)));
  }
  rates_.clear();
  for (const auto& [kind, claims] : increases) {
    if (claims.size() >= thresholds.honest_majority() && since_last > 0s)
      rates_[kind] =
          static_cast<double>(nth_highest(claims, thresholds.weak_quorum())) / in_seconds(since_last);
  }
}

}  // namespace keelhold
