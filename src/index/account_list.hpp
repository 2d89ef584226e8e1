#pragma once

#include "index/back_office.hpp"

namespace keelhold {

struct AccountsQuestion {
  std::optional<AccountId> after;
  std::size_t limit = 0;  // 1 to 1,000
};

// The member's accounts by rising number, with their balances at one moment, as `GET /v1/accounts` has them.
OrProblem<JsonObject> list_accounts(BackOffice& office, const AccountsQuestion& question,
                                    const Patience& patience);

}  // namespace keelhold
