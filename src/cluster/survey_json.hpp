#pragma once

// What `status --json` and the console's state have in common.

#include <nlohmann/json_fwd.hpp>

#include "cluster/diagnosis.hpp"

namespace keelhold {

// Fields of the whole cluster.
nlohmann::ordered_json describe_health(const Diagnosis& diagnosis);
// Fields of one seat.
nlohmann::ordered_json describe_health(const SeatHealth& seat);
// Null for nothing.
nlohmann::ordered_json describe_ledger(const std::optional<LedgerReport>& ledger);

}  // namespace keelhold
