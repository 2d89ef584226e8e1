#pragma once

// Execution waits for memory far longer than it computes. These start the fetching early, and change nothing.

#include "ledger/ledger_state.hpp"
#include "protocol/gateway_command.hpp"

namespace keelhold {

// A row is found through its page's address, so it takes two steps to fetch.
enum class Prefetch : u8 { addresses, rows };

// For the start of a command: its `addresses` two commands before it executes, and its `rows` one before.
void prefetch(const LedgerState& state, const GatewayCommand& command, const CommandBody& body,
              Prefetch stage);

// For what follows, as the call or the operation at `index` is about to execute.
void prefetch_beyond(const LedgerState& state, const CommandBody& body, std::size_t index);
void prefetch_beyond(const LedgerState& state, const Call& call, std::size_t index);

}  // namespace keelhold
