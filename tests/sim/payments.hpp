#pragma once

// For attackers and scripts that look into commands and results, or make up their own.

#include "fakes/test_cluster.hpp"
#include "protocol/door_messages.hpp"

namespace keelhold::sim {

// Those of a gateway's request. None for anything else.
std::vector<Call> calls_in(const ToDoor& message);
// Adds to the amount of its last transfer, and leaves the signature. False if it does not end with one.
bool raise_payment(GatewayRequest& request, Amount by);

// An operators' command has executed, and its verdict is `ok`.
bool is_done(const Result& result);
// Null unless the result's first read is of a balance.
const BalanceReading* balance_in(const Result& result);
// Changes a balance, a call's position or, failing those, the result's own position.
void falsify(Result& result);

// So many transfers of 57 bytes each. They write nothing, since their calls are ahead of the book.
GatewayRequest idle_transfers(fakes::TestCluster& keys, GatewayId gateway, std::size_t count);

}  // namespace keelhold::sim
