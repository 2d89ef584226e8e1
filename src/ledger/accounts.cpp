#include "ledger/accounts.hpp"

#include "protocol/limits.hpp"

namespace keelhold {

Accounts::Accounts(const Opening& opening) : money_(opening.accounts * opening.balance) {
  for (AccountId account = 0; account < opening.accounts; ++account) {
    table_.push_back({.balance = opening.balance,
                      .institution = static_cast<InstitutionId>(account % opening.institutions)});
  }
}

Expected<Accounts> Accounts::restore(u64 count, Amount money, u64 journal_size, UnreadPages& unread) {
  if (money > limits::money) return failure("the snapshot holds too much money");
  auto table = Table::restore(count, unread);
  KEELHOLD_TRY(table);
  Amount unaccounted = money;
  for (AccountId number = 0; number < count; ++number) {
    const Account account = (*table)[number];
    if (account.balance > unaccounted) return failure("the balances add up to more than {}", money);
    unaccounted -= account.balance;
    if (account.newest_entry != no_position && account.newest_entry >= journal_size) {
      return failure("account {} points past the end of the journal", number);
    }
  }
  if (unaccounted != 0) return failure("the balances add up to less than {}", money);
  return Accounts(std::move(*table), money);
}

void Accounts::transfer(InstitutionId payer, JournalEntry& entry, Position position) {
  entry.outcome = judge(payer, entry);
  if (entry.outcome != Outcome::ok) return;
  debit(entry, position);
  credit(entry, position);
}

void Accounts::fund(JournalEntry& entry, Position position) {
  const bool valid = entry.credit < size() && entry.amount > 0 && entry.amount <= limits::money - money_;
  entry.outcome = valid ? Outcome::ok : Outcome::invalid;
  if (!valid) return;
  money_ += entry.amount;
  credit(entry, position);
}

Outcome Accounts::open(InstitutionId institution, u64 count) {
  if (count == 0 || count > limits::accounts_per_order || size() + count > limits::accounts) {
    return Outcome::invalid;
  }
  for (u64 opened = 0; opened < count; ++opened) table_.push_back({.institution = institution});
  return Outcome::ok;
}

Outcome Accounts::judge(InstitutionId payer, const JournalEntry& entry) const {
  if (entry.debit >= size() || entry.credit >= size() || entry.amount == 0 || entry.debit == entry.credit) {
    return Outcome::invalid;
  }
  const Account account = table_[entry.debit];
  if (account.institution != payer) return Outcome::forbidden;
  return account.balance < entry.amount ? Outcome::insufficient_funds : Outcome::ok;
}

void Accounts::debit(JournalEntry& entry, Position position) {
  Account account = table_[entry.debit];
  account.balance -= entry.amount;
  entry.previous_of_debit = std::exchange(account.newest_entry, position);
  table_.set(entry.debit, account);
}

void Accounts::credit(JournalEntry& entry, Position position) {
  Account account = table_[entry.credit];
  account.balance += entry.amount;
  entry.previous_of_credit = std::exchange(account.newest_entry, position);
  table_.set(entry.credit, account);
}

}  // namespace keelhold
