#pragma once

#include "client/core/router_link.hpp"

namespace keelhold {

struct StatementRequest {
  AccountId account = 0;
  std::size_t lines = 0;
  Position from = no_position;  // in place of the account's newest entry
};

// Follows an account's back-pointers from the newest entry that `balance`, an ordered ReadBalance, named.
// Each entry is proved, and names the only one that may come next, so a door can neither forge, skip nor
// reorder any. `done` runs at once if there is nothing to fetch.
void walk_statement(RouterLink& link, const StatementRequest& request, const Readings& balance,
                    std::function<void(AccountReply)> done, IsWanted is_wanted);

}  // namespace keelhold
