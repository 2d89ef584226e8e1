#pragma once

// Which operations pay. Fencing, the refusal of a full door, repeated verdicts and recovery all ask here, so
// that none of them can overlook a new operation.

#include <algorithm>

#include "base/overloaded.hpp"
#include "protocol/request.hpp"

namespace keelhold {

// Null for an operation that spends no id and moves nothing. One that pays has exactly one journal entry once
// it has a verdict, which RecentVerdicts and Reenactment rely on.
inline const Transfer* payment_in(const Operation& operation) {
  // Each is named, so that a new one does not compile until it is here.
  return std::visit(Overloaded{
                        [](const Transfer& transfer) { return &transfer; },
                        [](const ReadAccount& /*read*/) -> const Transfer* { return nullptr; },
                        [](const ReadNextId& /*read*/) -> const Transfer* { return nullptr; },
                        [](const ReadGateway& /*read*/) -> const Transfer* { return nullptr; },
                        [](const OpenSession& /*open*/) -> const Transfer* { return nullptr; },
                    },
                    operation);
}

inline bool is_payment(const Operation& operation) {
  return payment_in(operation) != nullptr;
}

inline bool has_payment(const GatewayOrder& order) {
  return std::ranges::any_of(order.operations, is_payment);
}

}  // namespace keelhold
