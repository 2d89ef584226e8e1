#include "cli/gateway_options.hpp"

#include "os/cluster_files.hpp"

namespace keelhold::cli {

void GatewayOptions::add_to(CLI::App& command) {
  add_directory(command, directory);
  add_number(command, "--gateway", gateway,
             "The gateway to act as (default: one of the account's institution)");
  command.add_option("--key", key_file, "That gateway's key file; --dir then needs only the genesis file")
      ->needs("--gateway");
  command.add_option("--timeout", timeout_s, "Seconds to wait for the answer")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
}

Duration GatewayOptions::timeout() const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_s));
}

Expected<LocalGateways> GatewayOptions::open() const {
  if (key_file.empty()) return LocalGateways::open(directory);
  const auto key = load_key(key_file);
  KEELHOLD_TRY(key);
  return LocalGateways::open(directory, gateway.value_or(0), *key);
}

Expected<GatewayId> GatewayOptions::gateway_for(const LocalGateways& local, AccountId account) const {
  return gateway ? *gateway : local.default_for(account);
}

Expected<AccountReply> read_account(const GatewayOptions& options, AccountId account, std::size_t lines,
                                    Output& output) {
  const auto local = options.open();
  KEELHOLD_TRY(local);
  const auto id = options.gateway_for(*local, account);
  KEELHOLD_TRY(id);
  const auto key = local->key(*id);
  KEELHOLD_TRY(key);

  ReadingGateway reading(local->cluster(), *id, *key);
  Gateway& gateway = reading.gateway;
  ClientLoop& client = reading.client;
  std::optional<AccountReply> reply;
  KEELHOLD_TRY(gateway.statement(account, lines, never, [&](auto answered) { reply = std::move(answered); }));
  client.run_until(gateway, [&] { return reply.has_value(); }, client.now() + options.timeout());

  output.json["account"] = account;
  output.json["outcome"] = reply ? to_string(reply->outcome) : "unknown";
  if (!reply) return failure("no answer in {} s: {}", options.timeout_s, gateway.router().trouble());
  output.json["position"] = reply->position;
  if (reply->outcome == Outcome::invalid) return failure("there is no account {}", account);
  if (reply->outcome == Outcome::forbidden) {
    return failure("account {} belongs to another institution than gateway {}", account, *id);
  }
  if (reply->outcome != Outcome::ok) return failure("gateway {} is not admitted with this key", *id);
  output.json["balance"] = reply->balance;
  output.say("Account {} holds {} (at journal position {}).", account, reply->balance, reply->position);
  return std::move(*reply);
}

}  // namespace keelhold::cli
