#pragma once

#include "protocol/entry.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

// The numbered action that writes such an entry, if there is one. A stop command's revocation gives
// RevokeGateway too, and an `ok` FundMember gives the order within it.
std::optional<NumberedAction> recorded_action(const Entry& entry);

}  // namespace keelhold
