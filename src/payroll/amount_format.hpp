#pragma once

#include <optional>
#include <string>

#include "base/error.hpp"
#include "base/ids.hpp"

namespace keelhold {

// How a file writes its amounts. The ledger knows no currency, so nothing here is guessed: by default an
// amount is digits alone, in minor units.
class AmountFormat {
 public:
  // From 1234 as the file would write it, with as many decimals as the currency has: "1,234.56", "1.234,56
  // €".
  static std::optional<AmountFormat> like(const std::string& example);

  // In minor units. The error completes a sentence that begins with the text.
  Expected<Amount> parse(std::string_view text) const;
  Expected<Amount> parse_allowing_zero(std::string_view text) const;
  // It has this format's decimal mark between two digits.
  bool has_decimals(std::string_view text) const;

  bool is_in_minor_units() const { return example_.empty(); }
  std::size_t decimals() const { return decimals_; }
  std::string currency_sign() const { return prefix_ + suffix_; }

 private:
  std::optional<std::string> without_groups(std::string_view whole) const;

  std::string example_;  // empty for minor units
  std::string prefix_;
  std::string group_mark_;
  char decimal_mark_ = 0;
  std::size_t decimals_ = 0;
  std::string suffix_;
};

// Such as 1.2E+11, which is what a spreadsheet makes of a long number.
bool is_rounded_number(std::string_view text);

}  // namespace keelhold
