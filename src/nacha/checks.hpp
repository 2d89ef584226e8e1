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
  MemberReading member;
  RightsReading key;
  std::map<AccountId, ReadResult> accounts;
};

struct Needs {
  std::map<AccountId, Amount> by_account;
  Amount to_others = 0;
};

// An account that `means` lacks is not checked.
Outcome<> check_means(const Means& means, const Needs& needs);

}  // namespace keelhold::nacha
