#pragma once

// The ledger's rules once more, sharing no code with src/ledger, so that a mistake there shows here.

#include <set>

#include "protocol/journal_entry.hpp"

namespace keelhold {

struct ReplayTotals {
  u64 settled = 0;
  u64 declined = 0;
  u64 void_runs = 0;
  u64 operator_orders = 0;
  Amount funded = 0;
};

// Works out what each journal entry should have said, from the genesis file and the entries before it.
class Replay {
 public:
  struct Account {
    Amount balance = 0;
    Position newest_entry = no_position;
    InstitutionId institution = 0;
  };

  struct Gateway {
    InstitutionId institution = 0;
    bool admitted = true;
    std::optional<PublicKey> key;  // once operators have changed the key
    TransferId lowest_undecided = 1;
    std::set<TransferId> decided_above;  // fewer than limits::id_window
  };

  explicit Replay(const Opening& opening);

  // The next entry. After a failure the replay is of no further use.
  Expected<> apply(const JournalEntry& entry);
  void prefetch(const JournalEntry& entry) const;

  // Whether an ordered read of `account`, by its own institution and at position(), could have said this.
  Expected<> check_read(AccountId account, const OperationResult& read) const;
  // Adds up every balance, which must give the opening money and the funding, and returns the sum.
  Expected<Amount> count_money() const;

  Position position() const { return position_; }
  const ReplayTotals& totals() const { return totals_; }
  const std::vector<Account>& accounts() const { return accounts_; }
  const std::vector<Gateway>& gateways() const { return gateways_; }

 private:
  Expected<> follow(const JournalEntry& entry);
  Expected<> follow_transfer(const JournalEntry& entry);
  Expected<> follow_void(const JournalEntry& entry);
  Expected<> follow_funding(const JournalEntry& entry);
  Expected<> follow_opening(const JournalEntry& entry);
  Expected<> follow_admission(const JournalEntry& entry);
  Expected<> follow_revocation(const JournalEntry& entry);

  bool is_admitted(GatewayId gateway) const;
  Outcome right_verdict(const JournalEntry& transfer) const;

  std::vector<Account> accounts_;
  std::vector<Gateway> gateways_;
  Amount opening_money_;
  Position position_ = 0;
  Time time_ = Time::min();
  ReplayTotals totals_;
};

}  // namespace keelhold
