#pragma once

// What clients/openapi.yaml promises. Every 64-bit number is a string, so that JavaScript loses no digit.

#include "client/core/replies.hpp"
#include "http/messages.hpp"

namespace keelhold {

// "settled", "declined", "unknown", "held" or "discarded". A caller is told of no other fate.
std::string_view status_of(const TransferReply& reply);

// 200 if every outcome is final, else 202. `trouble` is a hint at why one is unknown.
HttpResponse transfer_response(const TransferReply& reply, std::string_view trouble);
HttpResponse batch_response(std::span<const TransferReply> replies, std::string_view trouble);

HttpResponse balance_response(AccountId account, const AccountReply& reply);
HttpResponse statement_response(AccountId account, const AccountReply& reply,
                                const std::optional<std::string>& next_cursor);
HttpResponse health_response(const Digest& cluster, GatewayId gateway, const BlockHeader& header,
                             std::size_t unsettled);

}  // namespace keelhold
