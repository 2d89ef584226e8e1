#include "cli/entry_words.hpp"
#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold::cli {
namespace {

struct StatementOptions : GatewayOptions {
  AccountId account = 0;
  std::size_t count = 20;
};

void show(const StatementLine& line, AccountId account, const EntryNotes& notes, Output& output) {
  const Entry& entry = line.entry;
  const std::string time = format_time(entry.time);
  if (output.as_json) {
    output.json["transfers"].push_back(as_in_http([&](JsonObject& json) {
      add_statement_line(json, line.position, entry);
      add_notes(json, line.position, notes);
    }));
  }
  const bool is_credit = entry.credit == account;
  output.say("{:>12}  {}  {:>14}  {} account {}", line.position, time,
             fmt::format("{}{}", is_credit ? '+' : '-', entry.amount), is_credit ? "from" : "to",
             is_credit ? entry.debit : entry.credit);
}

Expected<> run(const StatementOptions& options, Output& output) {
  const auto read = read_account(options, options.account, options.count, output);
  KEELHOLD_TRY(read);
  const auto& [reply, notes] = *read;
  output.json["transfers"] = nlohmann::ordered_json::array();
  for (const StatementLine& line : reply.lines) show(line, options.account, notes, output);
  output.json["has_older"] = reply.has_older();
  if (reply.has_older()) output.say("There are older entries: ask for more with --limit.");
  return {};
}

}  // namespace

Action statement_command(CLI::App& command) {
  auto options = std::make_shared<StatementOptions>();
  add_number(command, "account,--account", options->account, "The account to read")->required();
  add_number(command, "--limit,--count", options->count, "How many of its newest transfers to list")
      ->capture_default_str();
  options->add_to(command);
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
