#pragma once

// Reads a payroll from CSV. docs/developer/pay-file.md says what it takes.

#include <map>

#include "payroll/amount_format.hpp"
#include "payroll/payroll.hpp"

namespace keelhold {

// All rows are held in memory, at about 300 bytes each.
inline constexpr std::size_t max_payroll_lines = 2'000'000;

struct PayrollLayout {
  std::map<std::string, std::string> headings;  // by field, for columns that do not bear its name
  std::optional<AccountId> debit;               // for a file without that column
  AmountFormat amounts;
  std::string currency;                        // the ledger's, if the caller has named it
  std::vector<std::string> unchecked_columns;  // headings of those that say nothing about paying a row
  bool has_control_total = false;  // which will show whether a row that reads like a total is a payment
};

struct BadRow {
  std::size_t number = 0;
  std::string problem;
};

struct PayrollFile {
  std::size_t header_row = 0;
  std::vector<std::string> ignored_columns;
  std::vector<PayrollRow> rows;
  std::vector<BadRow> bad_rows;
  std::vector<std::size_t> zero_rows;  // their numbers. Nothing is due, so they are not among `rows`
  std::string currency;                // if a column names it
  // Indexes into `rows`. These have no text at all, in a file with further columns such as the payee's name.
  std::vector<std::size_t> nameless;
};

// An error is about the file as a whole.
Expected<PayrollFile> read_payroll(std::string_view text, const PayrollLayout& layout);

}  // namespace keelhold
