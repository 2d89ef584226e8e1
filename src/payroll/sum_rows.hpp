#pragma once

#include "payroll/payroll_file.hpp"

namespace keelhold {

struct SumRow {
  std::size_t number = 0;
  std::string sign;  // what it has of a total, as the rest of a sentence that begins with the row
};

// A row that may be a spreadsheet's total or subtotal, whatever its label. It may as well be a payment, and
// only a control total can tell. See journal/bugs/w420-a-row-of-totals-is-paid.md.
std::optional<SumRow> find_sum_row(const PayrollFile& file);

}  // namespace keelhold
