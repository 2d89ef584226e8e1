#include "payroll/amount_format.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "base/text.hpp"
#include "client/text_forms.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::string_view digits = "0123456789";
constexpr std::size_t group_digits = 3;
constexpr std::size_t npos = std::string_view::npos;

bool is_made_of(std::string_view text, std::string_view letters) {
  return !text.empty() && text.find_first_not_of(letters) == npos;
}

// Spreadsheets write no-break spaces where people type plain ones.
std::string with_plain_spaces(std::string_view text) {
  std::string plain(text);
  for (const std::string_view space : {"\u00a0", "\u202f"}) {
    if (plain.find(space) != npos) boost::algorithm::replace_all(plain, space, " ");
  }
  return plain;
}

}  // namespace

std::optional<AmountFormat> AmountFormat::like(const std::string& example) {
  const std::string text = with_plain_spaces(example);
  const std::size_t first = text.find_first_of(digits);
  const std::size_t hundreds = text.find("234");
  if (hundreds == npos || text[first] != '1') return std::nullopt;
  const std::size_t end = text.find_last_of(digits) + 1;
  const std::string fraction = text.substr(0, end).substr(hundreds + group_digits);

  AmountFormat format;
  format.example_ = example;
  format.prefix_ = trimmed(text.substr(0, first));
  format.group_mark_ = text.substr(first + 1, hundreds - first - 1);
  format.suffix_ = trimmed(text.substr(end));
  // A sign must never pass for a currency's.
  if ((format.prefix_ + format.group_mark_ + format.suffix_).find_first_of("-(0123456789") != npos)
    return std::nullopt;
  if (fraction.empty()) return format;
  const std::string mark = fraction.substr(0, 1);
  if (!is_made_of(mark, ".,") || mark == format.group_mark_ || !is_made_of(fraction.substr(1), digits))
    return std::nullopt;
  format.decimal_mark_ = mark.front();
  format.decimals_ = fraction.size() - 1;
  return format;
}

// Nothing unless the marks are left out, or stand between all groups of three.
std::optional<std::string> AmountFormat::without_groups(std::string_view whole) const {
  if (is_made_of(whole, digits)) return std::string(whole);
  std::string groups;
  const std::size_t step = group_mark_.size() + group_digits;
  for (; whole.size() > step && whole.substr(whole.size() - step).starts_with(group_mark_);
       whole.remove_suffix(step))
    groups.insert(0, whole.substr(whole.size() - group_digits));
  groups.insert(0, whole);
  if (whole.size() > group_digits || whole.starts_with('0') || !is_made_of(groups, digits))
    return std::nullopt;
  return groups;
}

bool AmountFormat::has_decimals(std::string_view text) const {
  constexpr std::string_view figures = "0123456789";
  const std::size_t mark = text.find(decimal_mark_, text.find_first_of(figures));
  return mark != std::string_view::npos && mark < text.find_last_of(figures);
}

Expected<Amount> AmountFormat::parse(std::string_view text) const {
  const auto amount = parse_allowing_zero(text);
  return amount == 0U ? failure("is not above 0") : amount;
}

Expected<Amount> AmountFormat::parse_allowing_zero(std::string_view text) const {
  constexpr std::size_t max_bytes = 100;
  if (text.size() > max_bytes) return failure("is too long for a number");
  if (is_rounded_number(text)) {
    return failure(
        "may have been rounded by a spreadsheet, so its digits are unknown: format the column as a number, "
        "and save it again");
  }
  const std::string plain = with_plain_spaces(text);
  std::string_view number = trimmed(plain);
  if (number.starts_with(prefix_)) number.remove_prefix(prefix_.size());
  if (number.ends_with(suffix_)) number.remove_suffix(suffix_.size());
  number = trimmed(number);
  if (number.starts_with('-') || number.starts_with('(') || number.ends_with('-'))
    return failure("is not above 0");

  const std::size_t mark = decimals_ > 0 ? number.find(decimal_mark_) : npos;
  const auto whole = without_groups(number.substr(0, mark));
  std::string fraction(mark != npos ? number.substr(mark + 1) : "");
  if (!whole || (mark != npos && !is_made_of(fraction, digits))) {
    if (!example_.empty()) return failure("is not written like {}", example_);
    if (number.find_first_of(digits) == npos) return failure("is not a number");
    return failure(
        "is ambiguous: amounts are digits alone, in minor units, and a point or comma could mark decimals or "
        "thousands. Write 123450 for 1,234.50, or show the file's way with --amount-format 1,234.56");
  }
  // Databases write 3100.0000. But 3.100 may be another country's thousands.
  const bool may_be_group =
      fraction.size() == group_digits && mark <= group_digits && !number.starts_with('0');
  if (fraction.size() > decimals_ && (may_be_group || fraction.find_first_not_of('0', decimals_) != npos))
    return failure("has more than {} decimals: round it in the file, since the format shows the currency's",
                   decimals_);
  fraction.resize(decimals_, '0');
  const auto amount = parse_whole_number(*whole + fraction);
  if (!amount || *amount > limits::money)
    return failure("is over the limit of {} minor units", limits::money);
  return *amount;
}

bool is_rounded_number(std::string_view text) {
  const std::size_t exponent = std::min(text.find("E+"), text.find("e+"));
  return exponent != npos && is_made_of(text.substr(0, exponent), "0123456789.,") &&
         is_made_of(text.substr(exponent + 2), digits);
}

}  // namespace keelhold
