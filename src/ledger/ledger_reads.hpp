#pragma once

#include "ledger/ledger_state.hpp"
#include "protocol/gateway_command.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

// Of another member's account or book, a member learns only that it exists.
ReadResult answer_read(const LedgerState& state, GatewayId asker, const LedgerRead& read);

// For the clerk. Each gives nothing if there is no such thing.
std::optional<WindowReport> report_on(const LedgerState& state, const ShowWindow& query);
std::optional<MemberReading> report_on(const LedgerState& state, const ShowMember& query);
std::optional<GatewayReport> report_on(const LedgerState& state, const ShowGateway& query);
std::optional<GatewayReport> report_on(const LedgerState& state, const FindKey& query);
std::optional<MembersReport> report_on(const LedgerState& state, const ShowMembers& query);
std::optional<BalancesReport> report_on(const LedgerState& state, const ShowBalances& query);

// The member may pay in the book, and read it.
bool may_use_book(const LedgerState& state, MemberIndex member, BookId book);

}  // namespace keelhold
