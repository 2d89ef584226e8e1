#include "index/statement_files.hpp"

#include <fmt/ranges.h>

#include "client/csv_text.hpp"

namespace keelhold {
namespace {

// ISO 4217 gives every other currency two.
std::size_t decimals_of(std::string_view code) {
  constexpr std::array<std::pair<std::string_view, std::size_t>, 3> exceptions{
      {{"BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF", 0},
       {"BHD IQD JOD KWD LYD OMR TND", 3},
       {"CLF UYW", 4}}};
  for (const auto& [codes, decimals] : exceptions) {
    if (codes.find(code) != std::string_view::npos) return decimals;
  }
  return 2;
}

// After those that every row has.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> number_columns{
    {{"position", "/position"},
     {"hold", "/hold"},
     {"original", "/original"},
     {"debit", "/debit"},
     {"credit", "/credit"}}};
constexpr std::array<std::pair<std::string_view, std::string_view>, 11> text_columns{
    {{"debit_member", "/debit_member"},
     {"credit_member", "/credit_member"},
     {"reference", "/reference"},
     {"end_to_end_id", "/end_to_end_id"},
     {"remittance", "/remittance"},
     {"debtor_account", "/debtor/account"},
     {"debtor_name", "/debtor/name"},
     {"creditor_routing", "/creditor/routing"},
     {"creditor_account", "/creditor/account"},
     {"creditor_name", "/creditor/name"},
     {"code", "/code"}}};

struct CsvRow {
  std::string time;
  std::string type;
  std::string change;  // in minor units, or empty
  std::string balance;
  std::string note;
  const JsonValue* line = nullptr;
};

void add_row(std::string& csv, const std::string& account, const Currency& currency, const CsvRow& row) {
  const bool is_debit = row.change.starts_with('-');
  const std::string amount = row.change.empty() ? "" : currency.written(row.change.substr(is_debit ? 1 : 0));
  fmt::format_to(std::back_inserter(csv), "{},{},{},{},{},{},{}", account, row.time, row.type,
                 is_debit ? "" : amount, is_debit ? amount : "", currency.written(row.balance),
                 currency.code);
  const auto cell = [&](std::string_view pointer) {
    return row.line != nullptr ? text_at(*row.line, pointer) : "";
  };
  for (const auto& [name, pointer] : number_columns) (csv += ',') += cell(pointer);
  for (const auto& [name, pointer] : text_columns) (csv += ',') += text_cell(cell(pointer));
  ((csv += ',') += text_cell(row.note)) += '\n';
}

}  // namespace

std::string Currency::written(std::string_view minor_units) const {
  const std::size_t decimals = code.empty() ? 0 : decimals_of(code);
  std::string digits = fmt::format("{:0>{}}", minor_units, decimals + 1);
  return decimals == 0 ? digits : digits.insert(digits.size() - decimals, ".");
}

std::string_view StatementForm::media_type() const {
  return format == Format::csv ? "text/csv; charset=utf-8" : "application/xml";
}

OrProblem<std::string> StatementForm::part_of(const JsonValue& page, bool is_first, Time now) const {
  const bool is_last = !page.as_object().contains("next_cursor");
  if (format == Format::csv) return csv_part(page, currency, is_first, is_last);
  return camt_053_part(page, currency, is_first, is_last, now);
}

std::string text_at(const JsonValue& json, std::string_view pointer) {
  boost::json::error_code absent;
  const JsonValue* found = json.find_pointer(pointer, absent);
  if (found == nullptr) return {};
  return found->is_string() ? std::string(found->get_string()) : std::to_string(found->to_number<u64>());
}

std::string note_on(const JsonValue& line) {
  const JsonObject& fields = line.as_object();
  if (fields.contains("false_original"))
    return fmt::format("Its payer falsely called it a return of position {}.",
                       text_at(line, "/false_original"));
  if (fields.contains("unchecked")) return "The entry that it names could not be read in time.";
  return fields.contains("envelope") ? "Its envelope does not open." : "";
}

std::string csv_part(const JsonValue& page, const Currency& currency, bool is_first, bool is_last) {
  const std::string account = text_at(page, "/account");
  std::string csv;
  if (is_first) {
    csv = "account,time,type,paid_in,paid_out,balance,currency";
    for (const auto& [name, pointer] : number_columns) (csv += ',') += name;
    for (const auto& [name, pointer] : text_columns) (csv += ',') += name;
    csv += ",note\n";
    add_row(csv, account, currency,
            {text_at(page, "/from"), "opening_balance", "", text_at(page, "/opening_balance")});
  }
  for (const JsonValue& line : page.at("entries").as_array()) {
    add_row(csv, account, currency,
            {text_at(line, "/time"), text_at(line, "/type"), text_at(line, "/change"),
             text_at(line, "/balance"), note_on(line), &line});
  }
  if (is_last) {
    add_row(csv, account, currency,
            {text_at(page, "/to"), "closing_balance", "", text_at(page, "/closing_balance"),
             page.at("final").as_bool() ? "" : "The period has not ended."});
  }
  return csv;
}

}  // namespace keelhold
