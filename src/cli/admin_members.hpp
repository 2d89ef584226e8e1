// What `admin` knows of members under version 3: their listings, and where each stands.
#pragma once

#include "cli/admin_submit.hpp"

namespace keelhold::cli {

Action show_members_command(CLI::App& command);

// Refuses an order of version 3 while the ledger is at 2, and a listing that repeats another member's routing
// number or envelope key.
Expected<> check_later_order(const NumberedAction& action, OperatorDesk& desk);

}  // namespace keelhold::cli
