#pragma once

// The root's order that opens a recovered ledger.

#include "cli/admin_draft.hpp"

namespace keelhold::cli {

Action open_ledger_command(CLI::App& command);

Expected<> submit_opening(const Cluster& cluster, const Motion& motion, const AdminOptions& options,
                          Output& output);
// An order that does nothing but write an entry, which makes every earlier opening void.
Expected<Matter> withdraw_opening(const Cluster& cluster, const DraftOptions& options);
// After that has executed. An opening spends no serial, so it may have come first.
Expected<> check_still_closed(OperatorDesk& desk, Output& output);

// Fails if the ledger is closed, and would hold that action back.
Expected<> check_not_held_back(const NumberedAction& action, OperatorDesk& desk);

}  // namespace keelhold::cli
