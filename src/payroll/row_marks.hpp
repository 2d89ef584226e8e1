#pragma once

// What the columns that are left out may say against paying a row as it stands: that it is in another
// currency, a debit, void, or for an account at another bank.

#include <map>
#include <optional>

#include "payroll/amount_format.hpp"
#include "payroll/csv_rows.hpp"

namespace keelhold {

// Such as "VOID" or "Cancelled".
bool is_void_mark(std::string_view cell);

// The code or the sign in a heading such as "Amount (JPY)" or "Net €", or else nothing.
std::string currency_in_heading(std::string_view heading);

// Each code or sign that follows a word such as "Currency" or "in", in a row above the header.
std::vector<std::string> currencies_in_title(const CsvRow& title);

// As "$" may be for CAD.
bool may_be_sign_of(std::string_view sign, std::string_view code);

// Watches one such column.
class ColumnMarks {
 public:
  ColumnMarks(std::size_t column, std::string_view heading);

  std::size_t column() const { return column_; }
  // Takes in a row's cell. Says why the row must not be paid, as the rest of a sentence that begins with it.
  std::optional<std::string_view> take(std::size_t row, std::string_view cell);
  // The first row of each currency, if this is a column of currencies. It has at most three.
  std::map<std::string, std::size_t> currencies() const;
  // By its heading, or by at least half of its cells.
  bool names_banks() const { return cells_ > 0 && (is_of_banks_ || 2 * bank_cells_ >= cells_); }

 private:
  std::size_t column_;
  bool is_of_currencies_ = false;
  bool is_of_directions_ = false;
  bool is_of_titles_ = false;
  bool is_of_states_ = false;
  bool is_of_void_flags_ = false;
  bool is_of_banks_ = false;
  std::size_t cells_ = 0;  // that are not blank
  std::size_t bank_cells_ = 0;
  bool has_other_texts_ = false;  // than currencies
  std::map<std::string, std::size_t> currencies_;
  std::string last_harmless_;  // most such columns repeat one cell
};

// Fails if amounts in that currency cannot be written as `format` says.
Expected<> check_format_fits(const AmountFormat& format, const std::string& currency);

// In capitals, without anything but ASCII letters: "Dr/Cr" is "DRCR".
std::string capitals_of(std::string_view text);

}  // namespace keelhold
