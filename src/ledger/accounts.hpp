#pragma once

#include "ledger/paged_table.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

struct Account {
  static constexpr std::size_t encoded_bytes = 20;

  Amount balance = 0;
  Position newest_entry = no_position;  // that moved money here
  InstitutionId institution = 0;
};

// Every balance. They add up to money(), which never exceeds limits::money, so no credit can overflow.
class Accounts {
 public:
  explicit Accounts(const Opening& opening);
  // Takes its pages from the front of `unread`. Everything is untrusted.
  static Expected<Accounts> restore(u64 count, Amount money, u64 journal_size, UnreadPages& unread);

  u64 size() const { return table_.size(); }
  Amount money() const { return money_; }
  Account operator[](AccountId account) const { return table_[account]; }
  // Any number will do.
  void prefetch(AccountId account) const { table_.prefetch(account); }

  // Each of these decides the entry that is about to take `position`: it moves the money if it may, and
  // fills in the outcome and the back-pointers.
  void transfer(InstitutionId payer, JournalEntry& entry, Position position);
  void fund(JournalEntry& entry, Position position);

  // Adds empty accounts.
  Outcome open(InstitutionId institution, u64 count);

  std::size_t page_count() const { return table_.page_count(); }
  void copy_ahead(double share) { table_.copy_ahead(share); }
  void share_into(Snapshot& snapshot) { table_.share_into(snapshot); }

 private:
  using Table = PagedTable<Account, Account::encoded_bytes>;

  Accounts(Table table, Amount money) : table_(std::move(table)), money_(money) {}

  Outcome judge(InstitutionId payer, const JournalEntry& entry) const;
  void debit(JournalEntry& entry, Position position);
  void credit(JournalEntry& entry, Position position);

  Table table_;
  Amount money_;
};

}  // namespace keelhold
