#pragma once

// A door tells its own seat's replica that a caller has hung up, so that its open queries are dropped. It
// does so by a query in nobody's name, which an earlier release merely refuses.

#include "protocol/door_link_messages.hpp"

namespace keelhold {

inline ForwardedQuery caller_gone(u64 caller) {
  return {.caller = caller};
}

inline bool is_caller_gone(const ForwardedQuery& query) {
  return query.asker == PublicKey{};
}

}  // namespace keelhold
