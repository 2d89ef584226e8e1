#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

struct StatementOptions : GatewayOptions {
  AccountId account = 0;
  std::size_t count = 20;
};

void show(const StatementLine& line, AccountId account, Output& output) {
  const JournalEntry& entry = line.entry;
  const std::string time = format_time(entry.time);
  output.json["transfers"].push_back({{"position", line.position},
                                      {"time", time},
                                      {"gateway", entry.gateway},
                                      {"id", entry.id},
                                      {"debit", entry.debit},
                                      {"credit", entry.credit},
                                      {"amount", entry.amount},
                                      {"reference", to_hex(entry.reference)}});
  const bool is_credit = entry.credit == account;
  output.say("{:>12}  {}  {:>14}  {} account {}", line.position, time,
             fmt::format("{}{}", is_credit ? '+' : '-', entry.amount), is_credit ? "from" : "to",
             is_credit ? entry.debit : entry.credit);
}

Expected<> run(const StatementOptions& options, Output& output) {
  const auto reply = read_account(options, options.account, options.count, output);
  KEELHOLD_TRY(reply);
  output.json["transfers"] = nlohmann::ordered_json::array();
  for (const StatementLine& line : reply->lines) show(line, options.account, output);
  output.json["has_older"] = reply->has_older();
  if (reply->has_older()) output.say("There are older entries: ask for more with --count.");
  return {};
}

}  // namespace

Action statement_command(CLI::App& command) {
  auto options = std::make_shared<StatementOptions>();
  add_number(command, "account,--account", options->account, "The account to read")->required();
  add_number(command, "--count", options->count, "How many of its newest transfers to list")
      ->capture_default_str();
  options->add_to(command);
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
