#include "payroll/row_marks.hpp"

#include <algorithm>
#include <set>

#include "payroll/bank_column.hpp"

namespace keelhold {
namespace {

using Words = std::set<std::string_view>;

// No mark is longer, and most cells are spared a search.
constexpr std::size_t max_mark_bytes = 40;
constexpr std::size_t max_currencies = 3;
constexpr std::string_view letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

// The codes of ISO 4217, by their decimals. Those with two that are also common as names or initials, such as
// ALL and BOB, count all the same: a column is taken for currencies only if it has nothing else.
constexpr std::string_view with_no_decimals =
    "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX VND VUV XAF XOF XPF";
constexpr std::string_view with_three_decimals = "BHD IQD JOD KWD LYD OMR TND";
constexpr std::string_view with_two_decimals =
    "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BMD BND BOB BRL BSD BTN BWP BYN BZD CAD CDF CHF "
    "CNY COP CRC CUP CVE CZK DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GTQ GYD HKD HNL HTG HUF "
    "IDR ILS INR IRR JMD KES KGS KHR KPW KYD KZT LAK LBP LKR LRD LSL MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR "
    "MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD PAB PEN PGK PHP PKR PLN QAR RON RSD RUB SAR SBD SCR SDG SEK SGD "
    "SHP SLE SOS SRD SSP STN SVC SYP SZL THB TJS TMT TOP TRY TTD TWD TZS UAH USD UYU UZS VES WST XCD XCG YER "
    "ZAR ZMW ZWG";

// What each sign may stand for.
constexpr std::array<std::pair<std::string_view, std::string_view>, 4> signs{{
    {"€", "EUR"},
    {"£", "GBP EGP FKP GIP LBP SHP SSP SYP"},
    {"¥", "JPY CNY"},
    {"$",
     "USD ARS AUD BBD BMD BND BRL BSD BZD CAD CLP COP CUP CVE DOP FJD GYD HKD JMD KYD LRD MOP MXN NAD NIO "
     "NZD "
     "SBD SGD SRD TOP TTD TWD UYU WST XCD"},
}};

bool lists(std::string_view codes, std::string_view code) {
  return code.size() == 3 && codes.find(code) % 4 == 0;
}

std::optional<std::size_t> decimals_of(std::string_view code) {
  if (lists(with_two_decimals, code)) return 2;
  if (lists(with_no_decimals, code)) return 0;
  return lists(with_three_decimals, code) ? std::optional<std::size_t>(3) : std::nullopt;
}

bool is_currency(std::string_view name) {
  return decimals_of(name) ||
         std::ranges::any_of(signs, [&](const auto& sign) { return sign.first == name; });
}

std::string currency_name(std::string_view cell) {
  std::string name(cell.substr(0, max_mark_bytes));
  for (char& letter : name) letter = static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  return name;
}

// The code or the sign for a name such as "US Dollars". Any other text stands for itself.
std::string currency_called(std::string_view cell) {
  static const std::map<std::string_view, std::string_view> names{{"DOLLAR", "$"},
                                                                  {"USDOLLAR", "USD"},
                                                                  {"UNITEDSTATESDOLLAR", "USD"},
                                                                  {"CANADIANDOLLAR", "CAD"},
                                                                  {"AUSTRALIANDOLLAR", "AUD"},
                                                                  {"EURO", "EUR"},
                                                                  {"POUND", "£"},
                                                                  {"BRITISHPOUND", "GBP"},
                                                                  {"POUNDSTERLING", "GBP"},
                                                                  {"STERLING", "GBP"},
                                                                  {"SWISSFRANC", "CHF"},
                                                                  {"YEN", "JPY"},
                                                                  {"JAPANESEYEN", "JPY"}};
  std::string name = capitals_of(cell.substr(0, max_mark_bytes));
  if (name.ends_with('S')) name.pop_back();
  const auto known = names.find(name);
  return known != names.end() ? std::string(known->second) : currency_name(cell);
}

// "Bob" and "All" are words, whatever BOB and ALL are.
bool is_written_as_currency(std::string_view text) {
  const auto is_small = [](unsigned char letter) { return std::islower(letter) != 0; };
  return is_currency(currency_name(text)) &&
         (std::ranges::all_of(text, is_small) || std::ranges::none_of(text, is_small));
}

bool has_any(std::string_view text, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(parts, [&](std::string_view part) { return text.find(part) != text.npos; });
}

// Not "Amount in currency", or "Currency rate".
bool is_heading_of_currencies(std::string_view capitals) {
  static const Words headings{"CUR", "CURR", "WHRUNG", "WAEHRUNG", "DEVISE", "MONEDA", "VALUTA"};
  if (capitals.ends_with("CODE")) capitals.remove_suffix(4);
  return headings.contains(capitals) ||
         (has_any(capitals, {"CURRENCY", "CCY"}) && !has_any(capitals, {"AMOUNT", "RATE", "INCURRENCY"}));
}

// What exports put where they have nothing to say.
bool is_blank(std::string_view cell) {
  static const Words words{"NONE", "NULL", "N/A"};
  return cell.find_first_not_of("0.,-") == cell.npos || words.contains(currency_name(cell));
}

bool is_void_word(std::string_view word) {
  static const Words words{"VOID",     "VOIDED",  "CANCELLED", "CANCELED", "REVERSED",  "REVERSAL", "DELETED",
                           "REJECTED", "STOPPED", "ONHOLD",    "DONOTPAY", "STORNIERT", "STORNO"};
  return words.contains(word);
}

}  // namespace

std::string capitals_of(std::string_view text) {
  std::string capitals;
  for (const unsigned char letter : text) {
    if (std::isalpha(letter) != 0) capitals += static_cast<char>(std::toupper(letter));
  }
  return capitals;
}

bool is_void_mark(std::string_view cell) {
  return cell.size() <= max_mark_bytes && is_void_word(capitals_of(cell));
}

std::string currency_in_heading(std::string_view heading) {
  const std::string_view words = heading.substr(0, heading.find_last_of(letters) + 1);
  const std::string_view last_word = words.substr(words.find_last_not_of(letters) + 1);
  if (is_written_as_currency(last_word)) return currency_name(last_word);
  const auto* const sign =
      std::ranges::find_if(signs, [&](const auto& one) { return has_any(heading, {one.first}); });
  return std::string(sign != signs.end() ? sign->first : "");
}

std::vector<std::string> currencies_in_title(const CsvRow& title) {
  constexpr std::string_view gaps = " \t\r\n:;,.=()[]";
  std::vector<std::string> found;
  bool follows_label = false;
  for (const std::string_view cell : title.cells) {
    for (std::size_t at = cell.find_first_not_of(gaps); at != cell.npos;) {
      const std::string_view word = cell.substr(at, cell.find_first_of(gaps, at) - at);
      if (follows_label && is_currency(word)) found.emplace_back(word);
      const std::string name = capitals_of(word);
      if (name != "CODE") follows_label = name == "IN" || is_heading_of_currencies(name);
      at = cell.find_first_not_of(gaps, at + word.size());
    }
  }
  return found;
}

bool may_be_sign_of(std::string_view sign, std::string_view code) {
  return std::ranges::any_of(signs,
                             [&](const auto& one) { return one.first == sign && lists(one.second, code); });
}

ColumnMarks::ColumnMarks(std::size_t column, std::string_view heading) : column_(column) {
  static const Words of_directions{"DC", "CD", "SIGN", "SIDE"};
  const std::string name = capitals_of(heading);
  is_of_currencies_ = is_heading_of_currencies(name);
  is_of_banks_ = is_heading_of_banks(heading);
  is_of_titles_ = has_any(name, {"TITLE", "TITEL", "NAME", "SALUTATION", "PREFIX", "INITIAL", "DESIGNATION"});
  is_of_states_ = has_any(name, {"STATUS", "TYPE", "INDICATOR"});
  is_of_directions_ = (is_of_states_ && !is_of_titles_) || of_directions.contains(name) ||
                      has_any(name, {"DRCR", "CRDR", "DEBIT", "CDTDBT", "DIRECTION"});
  std::string_view flag = name;
  if (flag.starts_with("IS")) flag.remove_prefix(2);
  if (flag.ends_with("FLAG")) flag.remove_suffix(4);
  is_of_void_flags_ = is_void_word(flag);
}

std::optional<std::string_view> ColumnMarks::take(std::size_t row, std::string_view cell) {
  static const Words debits{"DEBIT", "DBIT", "DIRECTDEBIT"};
  static const Words short_debits{"D", "DB", "DR"};
  static const Words denials{"NO", "N", "FALSE", "F", "NEIN"};
  if (is_blank(cell)) return std::nullopt;
  ++cells_;
  if (names_a_bank(cell)) ++bank_cells_;
  if (cell == last_harmless_) return std::nullopt;
  has_other_texts_ = has_other_texts_ || !is_written_as_currency(cell);
  if (currencies_.size() < max_currencies) currencies_.emplace(currency_called(cell), row);
  const std::string word = cell.size() <= max_mark_bytes ? capitals_of(cell) : "";
  if (is_void_word(word) || (is_of_void_flags_ && !denials.contains(currency_name(cell))) ||
      (is_of_states_ && is_void_mark(cell.substr(0, cell.find_first_not_of(letters)))))
    return "marks the row as void";
  // "Dr" is a doctor's title too, and "D" may be anything.
  if (debits.contains(word) || (cell == "DR" && !is_of_titles_) ||
      (is_of_directions_ && short_debits.contains(word)))
    return "marks the row as a debit";
  last_harmless_ = cell;
  return std::nullopt;
}

std::map<std::string, std::size_t> ColumnMarks::currencies() const {
  const bool has_only_currencies = !has_other_texts_ && !is_of_titles_;
  return is_of_currencies_ || has_only_currencies ? currencies_ : decltype(currencies_)();
}

Expected<> check_format_fits(const AmountFormat& format, const std::string& currency) {
  if (format.is_in_minor_units()) return {};
  const std::string sign = format.currency_sign();
  const auto is_other = [&](const auto& one) {
    return sign.find(one.first) != sign.npos && currency != one.first && !lists(one.second, currency);
  };
  const bool has_other_code = decimals_of(sign) && decimals_of(currency) && sign != currency;
  if (is_currency(currency) && (has_other_code || std::ranges::any_of(signs, is_other)))
    return failure("the file is in {}, but --amount-format has {}", currency, sign);
  const auto decimals = decimals_of(currency);
  if (!decimals || *decimals == format.decimals()) return {};
  return failure("the file is in {}, which has {} decimals, but --amount-format has {}", currency, *decimals,
                 format.decimals());
}

}  // namespace keelhold
