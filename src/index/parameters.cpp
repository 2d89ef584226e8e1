#include "index/parameters.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "client/text_forms.hpp"
#include "http/target.hpp"

namespace keelhold {
namespace {

constexpr u64 default_limit = 100;
constexpr u64 max_limit = 1000;
constexpr u64 any_number = ~u64{0};

// "Z", or as "-05:00". A plus that was not escaped arrives as a space.
std::optional<Duration> parse_offset(std::string_view text) {
  if (text == "Z") return Duration{};
  if (text.size() != 6 || std::string_view("+- ").find(text[0]) == std::string_view::npos)
    return std::nullopt;
  const auto clock = parse_time(fmt::format("1970-01-01T{}:00Z", text.substr(1)));
  if (!clock) return std::nullopt;
  return text[0] == '-' ? -clock->time_since_epoch() : clock->time_since_epoch();
}

bool is_currency_code(std::string_view text) {
  return text.size() == 3 &&
         std::ranges::all_of(text, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
}

}  // namespace

std::optional<Time> parse_instant(std::string_view text) {
  constexpr std::size_t to_the_second = std::string_view("2027-01-04T18:30:00").size();
  if (text.size() <= to_the_second) return parse_time(text);
  const auto second = parse_time(fmt::format("{}Z", text.substr(0, to_the_second)));
  text.remove_prefix(to_the_second);
  const std::string_view fraction =
      text.substr(0, text.starts_with('.') ? text.find_first_not_of("0123456789", 1) : 0);
  const auto offset = parse_offset(text.substr(fraction.size()));
  if (!second || !offset || fraction == ".") return std::nullopt;
  const auto microseconds =
      parse_whole_number(fmt::format("{:0<6.6}", fraction.substr(fraction.empty() ? 0 : 1)));
  return *second - *offset + Duration(microseconds.value_or(0));
}

Parameters Parameters::of_query(std::string query) {
  boost::replace_all(query, "+", "%20");
  const QueryParameters given = parse_query(query).value_or(QueryParameters());
  return {{given.begin(), given.end()}, false};
}

Parameters Parameters::of_options(Values values) {
  std::erase_if(values, [](const auto& one) { return one.second.empty(); });
  return {std::move(values), true};
}

template <class Parse>
auto Parameters::read(std::string_view name, const Parse& parse, std::string_view advice) {
  const auto given = values_.find(name);
  auto value = given != values_.end() ? parse(given->second) : std::nullopt;
  if (given != values_.end() && !value) refuse(fmt::format("Give {} as {}.", named(name), advice));
  return value;
}

template <class Question>
OrProblem<Question> Parameters::checked(Question question) const {
  if (problem_) return tl::unexpected(*problem_);
  return question;
}

std::string Parameters::named(std::string_view name) const {
  return are_options_ ? "--" + boost::replace_all_copy(std::string(name), "_", "-")
                      : fmt::format("`{}`", name);
}

void Parameters::refuse(std::string detail) {
  if (!problem_) problem_ = {problems::bad_parameter, std::move(detail)};
}

std::optional<std::string> Parameters::text(std::string_view name, bool (*is_valid)(std::string_view),
                                            std::string_view advice) {
  return read(
      name, [&](const std::string& given) { return is_valid(given) ? std::optional(given) : std::nullopt; },
      advice);
}

std::optional<u64> Parameters::number(std::string_view name, u64 min, u64 max, std::string_view advice) {
  const auto parse = [&](std::string_view given) {
    const auto value = parse_canonical_number(given);
    return value >= min && value <= max ? value : std::nullopt;
  };
  return read(name, parse, advice);
}

std::optional<AccountId> Parameters::account(std::string_view name) {
  return number(name, 0, any_number, "an account of the ledger, in decimal digits with no leading zero");
}

std::optional<Time> Parameters::time(std::string_view name) {
  return read(name, parse_instant,
              "a day in UTC, such as 2027-01-04, or a time, such as 2027-01-04T18:30:00Z or "
              "2027-01-04T00:00:00-05:00");
}

std::optional<std::string> Parameters::cursor() {
  return text("cursor", [](std::string_view /*given*/) { return true; }, {});
}

std::size_t Parameters::limit() {
  return number("limit", 1, max_limit, fmt::format("1 to {}", max_limit)).value_or(default_limit);
}

Period Parameters::period() {
  const Period period{number("window", 1, any_number, "a window's number, from 1"), time("from"), time("to")};
  if (period.window && (period.from || period.to))
    refuse(fmt::format("Give either {}, or {} and {}.", named("window"), named("from"), named("to")));
  if (period.from && period.to && *period.to <= *period.from) {
    refuse(fmt::format(
        "Give as {} a time after {}. It is not included, so one day ends with the next day's date.",
        named("to"), named("from")));
  }
  return period;
}

OrProblem<Search> Parameters::search() {
  const auto reference = [](std::string_view given) {
    const auto value = parse_reference(given);
    return value != Reference{} ? value : std::nullopt;
  };
  const auto signer = number("signer", 0, limits::gateways, "a gateway's number");
  const EventFilter filter{
      .reference = read("reference", reference,
                        "1 to 16 ASCII characters, or 32 hexadecimal digits that are not all 0"),
      .end_to_end_id = text("end_to_end_id", is_end_to_end_id, "1 to 35 printable ASCII characters"),
      .customer =
          text("customer", is_customer_account,
               "a customer's account: 1 to 34 printable ASCII characters, with no space at either end"),
      .original = number("original", 0, any_number, "a payment's position"),
      .amount = number("amount", 1, any_number,
                       "minor units, in decimal digits with no leading zero: 2500 for 25.00"),
      .account = account("account"),
      .signer = signer ? std::optional(static_cast<GatewayId>(*signer)) : std::nullopt,
      .is_open_hold =
          text(
              "open", [](std::string_view given) { return given == "true"; }, "true, or leave it out")
              .has_value(),
      .period = period()};
  return checked(Search{filter, limit(), cursor()});
}

OrProblem<AccountsQuestion> Parameters::accounts() {
  return checked(AccountsQuestion{account("after"), limit()});
}

OrProblem<Time> Parameters::time_of_balance() {
  return checked(time("at").value_or(never));
}

OrProblem<StatementQuestion> Parameters::statement(AccountId account) {
  const StatementQuestion question{account, period(), limit(), cursor()};
  if (!question.period.window && !question.period.from && !question.period.to)
    refuse(fmt::format("Give the period: {}, or {} and {}.", named("window"), named("from"), named("to")));
  return checked(question);
}

OrProblem<std::optional<StatementForm>> Parameters::statement_form() {
  const auto format = text(
      "format", [](std::string_view given) { return given == "csv" || given == "camt.053"; },
      "csv or camt.053");
  const auto currency = text("currency", is_currency_code, "three capital letters, such as USD");
  if (format == "camt.053" && !currency)
    refuse(fmt::format("Give {}, such as USD: camt.053 needs it, and the ledger has no name for its own.",
                       named("currency")));
  if (currency && !format) refuse(fmt::format("Give {} only with {}.", named("currency"), named("format")));
  for (const std::string_view name : {"limit", "cursor"}) {
    if (format && values_.contains(name))
      refuse(fmt::format("Remove {}: a file has the whole period.", named(name)));
  }
  using enum StatementForm::Format;
  const StatementForm form{format == "csv" ? csv : camt_053, {currency.value_or("")}};
  return checked(format ? std::optional(form) : std::nullopt);
}

}  // namespace keelhold
