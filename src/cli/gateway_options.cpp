#include "cli/gateway_options.hpp"

#include "os/cluster_files.hpp"
#include "os/resolve.hpp"

namespace keelhold::cli {
namespace {

Expected<std::unique_ptr<ActingGateway>> act_as(const LocalGateways& local, GatewayId id) {
  return local.key(id).map([&](const SigningKey& key) { return std::make_unique<ActingGateway>(local, id, key); });
}

// Only the first accounts' numbers tell whose they are. Of a later one, each member is asked in turn.
Expected<std::unique_ptr<ActingGateway>> act_as_owner(const LocalGateways& local, AccountId account, Duration timeout) {
  const Opening& opening = local.cluster().genesis().opening;
  for (u64 turn = 0; turn < opening.institutions; ++turn) {
    const auto id = local.default_for((account % opening.institutions) + turn);
    if (!id) continue;
    auto acting = act_as(local, *id);
    KEELHOLD_TRY(acting);
    ActingGateway& one = **acting;
    std::optional<ReadReply<AccountReply>> told;
    one.gateway.balance(account, one.client.now() + timeout, [&](auto answer) { told = std::move(answer); });
    // The doors' word is enough to move on, since only the ledger's answer picks a member.
    one.client.run_until(one.gateway, [&] { return told || one.gateway.router().is_key_refused(); });
    if (!told) continue;
    const ReadReply<AccountReply>& reply = *told;
    if (reply && reply->verdict != Verdict::forbidden) return acting;
    if (!reply && reply.error() != ReadError::not_admitted) {
      return failure("this run sent nothing, since it cannot learn whose account {} is: {}", account,
                     explain(reply.error(), one.gateway));
    }
  }
  return failure("this run sent nothing: name a gateway of account {}'s member with --gateway", account);
}

}  // namespace

void GatewayOptions::add_to(CLI::App& command) {
  add_directory(command, directory);
  add_number(command, "--gateway", gateway,
             "The gateway to act as (default: one of the account's institution)");
  command.add_option("--key", key_file, "That gateway's key file; --dir then needs only the genesis file")
      ->needs("--gateway");
  command.add_option("--timeout", timeout_s, "Seconds to wait for the answer")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
  command
      .add_option("--door", doors,
                  "Where a door of any seat is, if all have moved since this directory was last used")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false);
}

void GatewayOptions::add_for_member(CLI::App& command) {
  add_to(command);
  command.get_option("--gateway")->required()->description("Any gateway of the member");
}

Duration GatewayOptions::timeout() const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_s));
}

Expected<LocalGateways> GatewayOptions::open() const {
  auto local = open_to_read();
  if (local) KEELHOLD_TRY(local->make_state_directory());
  return local;
}

Expected<LocalGateways> GatewayOptions::open_to_read() const {
  auto local = key_file.empty() ? LocalGateways::open(directory)
                                : load_key(key_file).and_then([&](const SigningKey& key) {
                                    return LocalGateways::open(directory, gateway.value_or(0), key);
                                  });
  KEELHOLD_TRY(local);
  std::vector<Address> given;
  for (const std::string& door : doors) {
    const auto found = resolve_address(door);
    if (!found) return in_context("--door", found.error());
    given.insert(given.end(), found->begin(), found->end());
  }
  local->give_doors(std::move(given));
  return local;
}

Expected<std::unique_ptr<ActingGateway>> GatewayOptions::act_for(const LocalGateways& local,
                                                                 AccountId account) const {
  if (!gateway && account >= local.cluster().genesis().opening.accounts) return act_as_owner(local, account, timeout());
  const Expected<GatewayId> id = gateway ? *gateway : local.default_for(account);
  KEELHOLD_TRY(id);
  return act_as(local, *id);
}

std::string explain(ReadError error, const Gateway& gateway) {
  switch (error) {
    case ReadError::unavailable:
    case ReadError::busy:
      break;
    case ReadError::not_admitted:
      return fmt::format("gateway {} is not admitted with this key", gateway.id());
    case ReadError::wrong_book:
      return fmt::format("gateway {}'s member has no such open book", gateway.id());
    case ReadError::not_found:
      return fmt::format("the journal has no such entry for gateway {}", gateway.id());
    case ReadError::cursor_lost:
      return "the feed does not have that cursor";
    case ReadError::too_early:
      return "that takes version 3 of the ledger, which is at 2: its operators raise it with `keelhold admin raise-version`";
    case ReadError::not_listed:
      return "this member has no routing number: its operators list it with `keelhold admin set-member`";
    case ReadError::no_envelope_key:
      return "the folder envelope-keys in --dir lacks the key that `keelhold members` shows for this member";
  }
  return gateway.trouble();
}

Expected<MemberReading> read_member(ActingGateway& acting, Duration timeout) {
  const auto readings = acting.await<Readings>(
      [&](auto done) { acting.gateway.read({ReadMember{}}, acting.client.now() + timeout, std::move(done)); });
  if (!readings) return failure("cannot reach the ledger: {}", explain(readings.error(), acting.gateway));
  return std::get<MemberReading>(readings->reads.front());
}

Expected<AccountReading> read_account(const GatewayOptions& options, AccountId account, std::size_t lines,
                                    Output& output) {
  const auto local = options.open_to_read();
  KEELHOLD_TRY(local);
  const auto acting = options.act_for(*local, account);
  KEELHOLD_TRY(acting);
  Gateway& gateway = (*acting)->gateway;
  ClientLoop& client = (*acting)->client;
  std::optional<ReadReply<AccountReply>> told;
  gateway.statement(account, lines, never, [&](auto answered) { told = std::move(answered); });
  // A long statement goes on for as long as whole pages keep coming.
  u64 pages = 0;
  const auto has_news = [&] { return told.has_value() || gateway.router().counts().queries != pages; };
  while (!told && client.run_until(gateway, has_news, client.now() + options.timeout()))
    pages = gateway.router().counts().queries;

  output.json["account"] = account;
  output.json["outcome"] = told ? "not_admitted" : "unknown";
  if (!told) return failure("no answer in {} s: {}", options.timeout_s, gateway.router().trouble());
  ReadReply<AccountReply>& reply = *told;
  if (!reply) return failure("{}", explain(reply.error(), gateway));
  output.json["outcome"] = to_string(reply->verdict);
  output.json["position"] = reply->position;
  if (reply->verdict == Verdict::forbidden) {
    return failure("account {} belongs to another institution than gateway {}", account, gateway.id());
  }
  if (reply->verdict != Verdict::ok) return failure("there is no account {}", account);
  output.json["balance"] = reply->balance;
  output.json["reserved"] = std::to_string(reply->reserved);
  output.json["available"] = std::to_string(reply->balance - reply->reserved);
  output.json["state"] = to_string(reply->state);
  output.say("Account {} holds {} (at journal position {}).", account, reply->balance, reply->position);
  if (reply->reserved != 0) output.say("Holds reserve {} of that.", reply->reserved);
  if (reply->state != AccountState::active) output.say("Its state is {}.", to_string(reply->state));
  // Only the JSON tells a return from a transfer.
  EntryNotes notes = output.as_json ? (*acting)->notes_on(reply->lines, options.timeout()) : EntryNotes();
  return AccountReading{std::move(*reply), std::move(notes)};
}

}  // namespace keelhold::cli
