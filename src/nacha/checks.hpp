#pragma once

// Why a well-formed file is not paid. Each runs before anything is sent.

#include "nacha/file.hpp"
#include "nacha/session.hpp"

namespace keelhold::nacha {

// The ledger takes no debits. So a file may have only offsets: at the member's own bank, from one account in
// each batch, and adding up to the file's credits.
Outcome<> check_debits(const File& file, RoutingNumber own);

// That of the file, and those of the credits that the ledger is to pay, in UTC.
Outcome<> check_dates(const File& file, const std::function<bool(std::size_t entry)>& is_to_pay, Time now);

// What a member could pay at one moment. A decline is for good, so a file that these cannot cover waits.
struct Means {
  MemberReading member;  // with the highest debt that settling the closed windows will leave
  RightsReading key;
  AccountId account = 0;  // that pays
  ReadResult balance;
  __int128 debt_once_closed = 0;  // the same, if the open window closed now
};

struct Needs {
  Amount total = 0;
  Amount to_others = 0;
};

// The refusal has amounts only for a caller that `may_read` them.
Outcome<> check_means(const Means& means, const Needs& needs, bool may_read);
// How much could be paid even if the window closed meanwhile. It may be less than the needs.
__int128 sure_room(const Means& means, const Needs& needs);

// Whether the entries after this one are likely to be declined too.
bool is_payers_trouble(Verdict verdict);

}  // namespace keelhold::nacha
