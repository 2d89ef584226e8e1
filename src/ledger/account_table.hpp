#pragma once

#include "ledger/rows.hpp"
#include "protocol/numbering.hpp"

namespace keelhold {

// The accounts by their numbers, which have a gap for each recovery that may have lost some.
struct AccountTable {
  TableOf<AccountRow> rows;
  Numbering numbers;

  u64 size() const { return rows.size(); }
  AccountId next() const { return numbers.number_of(size()); }
  bool has(AccountId account) const { return row_of(account) < size(); }

  // These two are for an account that exists.
  AccountRow operator[](AccountId account) const { return rows[row_of(account)]; }
  void set(AccountId account, const AccountRow& row) { rows.set(row_of(account), row); }

  void prefetch_address(AccountId account) const { rows.prefetch_address(row_of(account)); }
  void prefetch(AccountId account) const { rows.prefetch(row_of(account)); }

 private:
  u64 row_of(AccountId account) const { return numbers.index_of(account).value_or(size()); }
};

}  // namespace keelhold
