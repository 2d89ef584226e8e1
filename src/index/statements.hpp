#pragma once

// An account's past: its attested balance, less what the member's later events moved.

#include "index/back_office.hpp"
#include "index/statement_files.hpp"

namespace keelhold {

// As `GET /v1/accounts/{account}/balance?at=` has it.
OrProblem<JsonObject> read_past_balance(BackOffice& office, AccountId account, Time at,
                                        const Patience& patience);

struct StatementQuestion {
  AccountId account = 0;
  Period period;
  std::size_t limit = 0;
  std::optional<std::string> cursor;
  bool has_originals = false;  // a true return's line gets its payment, as `returned`
};

// One page, as `GET /v1/accounts/{account}/statement` has it for a period. All pages have the same balances
// and totals. Each line has just been proved, and lies on the account's own chain of entries.
OrProblem<JsonObject> read_statement(BackOffice& office, const StatementQuestion& question,
                                     const Patience& patience);

// Gives `take` every page in turn, until it fails.
OrProblem<> read_whole_statement(BackOffice& office, StatementQuestion question,
                                 const std::optional<StatementForm>& form, const Patience& patience,
                                 const std::function<OrProblem<>(const JsonValue&)>& take);

}  // namespace keelhold
