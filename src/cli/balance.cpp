#include "cli/index_options.hpp"

namespace keelhold::cli {
namespace {

Expected<> show_past(const IndexOptions& options, AccountId account, Output& output) {
  const auto at = options.parameters().time_of_balance();
  if (!at) return as_failure(at.error());
  return options.ask(account, [&](BackOffice& office, const Patience& patience) {
    return read_past_balance(office, account, *at, patience).map([&](const JsonValue& read) {
      output.json = as_output(read);
      output.say("Account {} held {} at {}.{}", account, text_at(read, "/balance"), text_at(read, "/at"),
                 read.at("final").as_bool() ? "" : " That is now: the time that you gave has not come.");
    });
  });
}

}  // namespace

Action balance_command(CLI::App& command) {
  auto options = std::make_shared<IndexOptions>();
  auto account = std::make_shared<AccountId>();
  add_number(command, "account,--account", *account, "The account to read")->required();
  options->add_to(command);
  options->add_parameter(command, "at", "A past time, as 2027-01-04T18:30:00-05:00, or the start of a day in UTC");
  options->add_index(command);
  return [options, account](Output& output) -> Expected<> {
    if (!options->values["at"].empty()) return show_past(*options, *account, output);
    KEELHOLD_TRY(read_account(*options, *account, 0, output));
    return {};
  };
}

}  // namespace keelhold::cli
