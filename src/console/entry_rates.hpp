#pragma once

#include <map>

#include "cluster/survey.hpp"

namespace keelhold {

// How many entries of each kind the ledger writes, from the replicas' own counts.
class EntryRates {
 public:
  void add(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats, Duration since_last);

  // A second, by the feed's name for the kind, or "declined". Of 2f + 1 seats' figures or more, the f highest
  // are left out. Empty with fewer.
  const std::map<std::string_view, double>& rates() const { return rates_; }

 private:
  using Counts = std::map<std::string_view, u64>;

  // By seat and first vote, which tells one process from the next.
  std::map<std::pair<Seat, std::optional<Time>>, Counts> counts_;
  std::map<std::string_view, double> rates_;
};

}  // namespace keelhold
