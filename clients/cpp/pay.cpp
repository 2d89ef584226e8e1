// Pays 25 from account 0 to account 1 as gateway 0, and reads the balance. The library is the gateway itself:
// the outbox file names its number, and will not open for another. With a lost or old outbox it pays nothing.
//
//   pay D/genesis D/keys/gateways outbox.sqlite

#include "client/client_loop.hpp"
#include "client/core/gateway.hpp"
#include "client/sqlite_outbox.hpp"
#include "client/text_forms.hpp"
#include "os/cluster_files.hpp"

using namespace keelhold;

namespace {

constexpr GatewayId gateway_id = 0;
constexpr Payment payment{.debit = 0, .credit = 1, .amount = 25};

void show(const TransferReply& reply) {
  // Fate::unknown is no failure. The transfer stays in the outbox, and this run or a later one hears of it.
  fmt::print("transfer {}: {}\n", name_of(reply),
             reply.fate == Fate::decided ? to_string(reply.outcome) : to_string(reply.fate));
}

Expected<> pay(const char* genesis_file, const char* key_file, const char* outbox_file) {
  const auto cluster = load_cluster(genesis_file);
  KEELHOLD_TRY(cluster);
  const auto key = load_key(key_file);
  KEELHOLD_TRY(key);
  ClientLoop client(*cluster, *key);
  const auto outbox = SqliteOutbox::open(client.loop(), outbox_file, *cluster, gateway_id);
  KEELHOLD_TRY(outbox);
  Gateway gateway(gateway_id, *key, client.trust(), client.loop(), client.links(), **outbox);

  const Time deadline = client.now() + 30s;
  gateway.start(never, [](const auto& /*header*/) {}, show);
  if (!client.run_until(gateway, [&] { return gateway.is_started(); }, deadline)) {
    return failure("this run sent nothing: {}", gateway.router().trouble());
  }

  std::optional<TransferReply> reply;
  KEELHOLD_TRY(gateway.transfer({&payment, 1}, deadline, [&](auto replies) { reply = replies.front(); }));
  client.run_until(gateway, [&] { return reply.has_value(); });
  show(*reply);

  std::optional<AccountReply> account;
  KEELHOLD_TRY(gateway.balance(payment.debit, never, [&](auto read) { account = std::move(read); }));
  client.run_until(gateway, [&] { return account.has_value(); }, deadline);
  if (!account || account->outcome != Outcome::ok) return failure("the balance could not be read");
  fmt::print("account {} holds {}\n", payment.debit, account->balance);
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  Expected<> paid = argc == 4 ? pay(argv[1], argv[2], argv[3]) : failure("usage: pay GENESIS KEY OUTBOX");
  if (paid && std::fflush(stdout) != 0)
    paid = failure("the transfer was sent, but its outcome could not be printed");
  if (!paid) fmt::print(stderr, "{}\n", paid.error().message);
  return paid ? 0 : 1;
}
