#pragma once

// Reads a payroll from CSV. docs/developer/pay-file.md says what it takes.

#include <map>

#include "payroll/amount_format.hpp"
#include "payroll/payroll.hpp"

namespace keelhold {

struct PayrollLayout {
  std::map<std::string, std::string> headings;  // by field, for columns that do not bear its name
  std::optional<AccountId> debit;               // for a file without that column
  AmountFormat amounts;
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
  // Indexes into `rows`. These have no text at all, in a file with further columns such as the payee's name.
  std::vector<std::size_t> nameless;
};

// An error is about the file as a whole.
Expected<PayrollFile> read_payroll(std::string_view text, const PayrollLayout& layout);

}  // namespace keelhold
