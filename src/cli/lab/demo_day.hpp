#pragma once

#include "cli/output.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::cli {

// Runs `keelhold` with those words on the demo's cluster, and returns the JSON that it prints. While it
// runs, it calls `meanwhile` now and then, unless that is empty.
using RunCommand = std::function<Expected<nlohmann::ordered_json>(
    std::vector<std::string> words, const std::function<Expected<>()>& meanwhile)>;

// Plays the day of docs/operator/clearing-day.md, with gateways 0 and 1 as two members. Window 1 must be
// open. Fails unless each member's books, kept from its feed alone, equal the ledger.
Expected<> show_clearing_day(const LocalGateways& gateways, const RunCommand& run, Output& output);

}  // namespace keelhold::cli
