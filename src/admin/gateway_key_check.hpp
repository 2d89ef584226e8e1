#pragma once

#include "protocol/command_result.hpp"
#include "protocol/genesis.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

// The ledger would admit one key for two members, and no later order could undo what its holder then did. So
// the commands refuse that before they send the order. `holder` is the ledger's answer to FindKey.
Expected<> check_gateway_key(const AdmitGateway& admit, const Genesis& genesis,
                             std::span<const PublicKey> first_gateway_keys,
                             const std::optional<GatewayReport>& holder);

}  // namespace keelhold
