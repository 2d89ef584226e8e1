#include "cli/gateway_options.hpp"
#include "cli/operator_desk.hpp"
#include "io/cluster_files.hpp"
#include "io/random.hpp"
#include "protocol/limits.hpp"

namespace keelhold::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> key_files;
  u64 serial = 0;  // the next one, if 0
  u32 timeout_s = 30;
  OperatorAction action;
};

std::string describe_done(const OpenAccounts& open, AccountId first) {
  return fmt::format("Opened accounts {} to {} for institution {}", first, first + open.count - 1,
                     open.institution);
}

std::string describe_done(const FundAccount& fund, u64 /*value*/) {
  return fmt::format("Funded account {} with {}", fund.account, fund.amount);
}

std::string describe_done(const AdmitGateway& admit, u64 /*value*/) {
  return fmt::format("Admitted gateway {} for institution {}", admit.gateway, admit.institution);
}

std::string describe_done(const RevokeGateway& revoke, u64 /*value*/) {
  return fmt::format("Revoked gateway {}", revoke.gateway);
}

std::string describe_invalid(const OpenAccounts& /*open*/) {
  return fmt::format("a cluster has at most {} accounts", limits::accounts);
}

std::string describe_invalid(const FundAccount& fund) {
  return fmt::format("there is no account {}, or all money together would exceed {}", fund.account,
                     limits::money);
}

std::string describe_invalid(const AdmitGateway& admit) {
  return fmt::format("{} is neither the next free gateway number nor a gateway of institution {}",
                     admit.gateway, admit.institution);
}

std::string describe_invalid(const RevokeGateway& revoke) {
  return fmt::format("there is no gateway {}", revoke.gateway);
}

std::string options_to_repeat(const OperatorOrder& order) {
  const auto* fund = std::get_if<FundAccount>(&order.action);
  return fmt::format("--serial {}{}", order.serial, fund ? " --reference " + to_hex(fund->reference) : "");
}

Expected<> report(const OperatorOrder& order, const OperationResult& result, Output& output) {
  if (result.outcome == Outcome::decided_earlier) {
    return failure("serial {} went to another order, so this one did nothing: send it again under the next",
                   order.serial);
  }
  output.json["outcome"] = to_string(result.outcome);
  output.json["position"] = result.position;
  if (result.outcome != Outcome::ok) {
    return failure("the order is invalid and did nothing: {}",
                   std::visit([](const auto& action) { return describe_invalid(action); }, order.action));
  }
  if (std::holds_alternative<OpenAccounts>(order.action)) output.json["first_account"] = result.value;
  output.say(
      "{} (serial {}, journal position {}).",
      std::visit([&](const auto& action) { return describe_done(action, result.value); }, order.action),
      order.serial, result.position);
  return {};
}

Expected<> run_admin(const Options& options, Output& output) {
  const auto cluster = load_cluster(options.directory / "genesis");
  KEELHOLD_TRY(cluster);
  auto keys = load_operator_keys(*cluster, options.directory, options.key_files,
                                 cluster->genesis().operator_threshold);
  KEELHOLD_TRY(keys);
  OperatorDesk desk(*cluster, std::move(*keys), std::chrono::seconds(options.timeout_s));
  const auto next = desk.next_serial();
  if (!next) return failure("the order was not sent: {}", next.error().message);
  // Once signed, an order stays good until its serial is spent, and any door could send it in then.
  if (options.serial > *next) return failure("the order was not sent: the next serial is {}", *next);
  const OperatorOrder order{options.serial == 0 ? *next : options.serial, options.action};
  output.json["serial"] = order.serial;
  const auto result = desk.execute(order);
  if (!result) {
    output.json["outcome"] = "unknown";
    return failure("the outcome is unknown ({}): ask again by adding {}", result.error().message,
                   options_to_repeat(order));
  }
  return report(order, *result, output);
}

template <class Number>
CLI::Option* add_number(CLI::App& command, const char* name, Number& number, const char* description) {
  return command.add_option(name, number, description)->transform(whole_number());
}

template <std::size_t size>
CLI::Option* add_hex_option(CLI::App& command, const std::string& name, std::array<u8, size>& bytes,
                            const std::string& description) {
  const auto parse = [name, &bytes](const std::string& text) {
    if (!from_hex(text, bytes))
      throw CLI::ValidationError(name, fmt::format("needs {} hexadecimal digits", 2 * size));
  };
  return command.add_option_function<std::string>(name, parse, description)->type_name("HEX");
}

// Adds a subcommand, whose own options `describe` ties to the fields of an OperatorAction.
template <class Kind>
void add_action(CLI::App& admin, const std::shared_ptr<Options>& options, const char* name,
                const char* summary, void (*describe)(CLI::App&, Kind&)) {
  CLI::App& command = *admin.add_subcommand(name, summary);
  command.add_option("--dir", options->directory, "The cluster's directory")->required();
  command.add_option("--key", options->key_files,
                     "An operator's key file, instead of those in the directory");
  add_number(command, "--serial", options->serial,
             "Ask again about the order that was sent under this serial");
  command.add_option("--timeout", options->timeout_s, "Seconds to wait for an answer")->capture_default_str();
  auto action = std::make_shared<Kind>();
  describe(command, *action);
  command.callback([options, action] { options->action = *action; });
}

void describe_opening(CLI::App& command, OpenAccounts& open) {
  add_number(command, "--institution", open.institution, "Whose accounts they are")->required();
  add_number(command, "--count", open.count, "How many")
      ->required()
      ->check(CLI::Range(u64{1}, limits::accounts_per_order));
}

void describe_funding(CLI::App& command, FundAccount& fund) {
  add_number(command, "--account", fund.account, "The account to credit")->required();
  add_number(command, "--amount", fund.amount, "In minor units")
      ->required()
      ->check(CLI::Range(u64{1}, limits::money));
  // It tells this order from an equal one that somebody else sends at the same moment.
  fund.reference = random_bytes<Reference>();
  command.get_option("--serial")
      ->needs(add_hex_option(command, "--reference", fund.reference,
                             "16 bytes for the journal; random by default"));
}

void describe_admission(CLI::App& command, AdmitGateway& admit) {
  add_number(command, "--gateway", admit.gateway, "The next free number, or an old gateway's")->required();
  add_number(command, "--institution", admit.institution, "Whose gateway it is")->required();
  add_hex_option(command, "--public-key", admit.key, "The gateway's Ed25519 public key")->required();
}

void describe_revocation(CLI::App& command, RevokeGateway& revoke) {
  add_number(command, "--gateway", revoke.gateway, "Its number")->required();
}

}  // namespace

Action admin_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.require_subcommand(1);
  add_action(command, options, "open-accounts", "Open empty accounts under the next free numbers",
             describe_opening);
  add_action(command, options, "fund", "Create money in an account", describe_funding);
  add_action(command, options, "admit-gateway", "Admit a gateway, or give one a new key", describe_admission);
  add_action(command, options, "revoke-gateway", "Shut a gateway's key out", describe_revocation);
  return [options](Output& output) { return run_admin(*options, output); };
}

}  // namespace keelhold::cli
