// Pays 25 from account 0 to account 1 as gateway 0, and reads the balance. The library is the gateway itself.
// However often this runs with one idempotency key, on whatever machines, it pays once.
//
//   pay D/genesis D/keys/gateways rent-for-may

#include "client/client_loop.hpp"
#include "client/core/gateway.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"

using namespace keelhold;

namespace {

constexpr GatewayId gateway_id = 0;
constexpr AccountId own_account = 0;

Expected<> pay(const char* genesis_file, const char* key_file, const char* idempotency_key) {
  const auto cluster = load_cluster(genesis_file);
  KEELHOLD_TRY(cluster);
  const auto key = load_key(key_file);
  KEELHOLD_TRY(key);
  // The keys that it has read from the journal. It is only a cache, which `keelhold gateway` shares.
  const std::filesystem::path state = std::filesystem::absolute(genesis_file).replace_filename("gateways");
  const auto key_files = open_disk_files(state / "keys");
  KEELHOLD_TRY(key_files);
  ClientLoop client(*cluster, *key);
  Gateway gateway(gateway_id, *key, client.trust(), client.loop(), client.links());
  // It reads what the cache lacks, as far as the key needs: a minute for a new UUIDv7, and 31 days for any other text.
  BookPayer& payer = gateway.open_book({.book = gateway_id, .reach = max_key_lead}, key_files->get());

  constexpr Duration patience = 30s;
  if (!client.run_until(gateway, [&] { return !payer.refusal(); }, client.now() + patience)) {
    return failure("this run sent nothing: {}", gateway.trouble());
  }

  std::optional<PayAnswer> answer;
  payer.pay(
      {.key = idempotency_key, .operations = {MakeTransfer{.debit = own_account, .credit = 1, .amount = 25}}},
      never, [&](PayAnswer told) { answer = std::move(told); });
  payer.repeat_while_reading_back(
      [&] { return client.run_until(gateway, [&] { return answer.has_value(); }, client.now() + patience); });
  if (!answer) answer = PayAnswer{PayStatus::unknown};
  if (answer->status == PayStatus::malformed) return failure("this run sent nothing: the key is empty");
  if (answer->status == PayStatus::other_contents || answer->status == PayStatus::discarded)
    return failure("that key stands for something else");
  if (answer->status == PayStatus::other_form)
    return failure("that key may have paid in another form, such as in quotation marks: give it in that form");
  if (answer->status == PayStatus::may_be_old)
    return failure("that key may have paid before the upgrade: retry it at the HTTP gateway");
  if (answer->status != PayStatus::decided)
    return failure("the outcome is unknown: run this again, with the same key");
  fmt::print("transfer {}: {}\n", answer->result.id, to_string(answer->result.verdict));

  payer.save_keys();
  client.run_until(gateway, [&] { return !payer.has_unsaved_keys(); }, client.now() + history_timeout);

  std::optional<ReadReply<AccountReply>> account;
  gateway.balance(own_account, client.now() + patience, [&](auto read) { account = std::move(read); });
  client.run_until(gateway, [&] { return account.has_value(); });
  if (!*account || (*account)->verdict != Verdict::ok) return failure("that verdict stands, but the balance could not be read");
  fmt::print("account {} holds {}\n", own_account, (*account)->balance);
  if (answer->result.verdict != Verdict::ok) return failure("the transfer was declined");
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  Expected<> paid =
      argc == 4 ? pay(argv[1], argv[2], argv[3]) : failure("usage: pay GENESIS KEY_FILE IDEMPOTENCY_KEY");
  if (paid && std::fflush(stdout) != 0)
    paid = failure("the transfer was sent, but its outcome could not be printed");
  if (!paid) fmt::print(stderr, "{}\n", paid.error().message);
  return paid ? 0 : 1;
}
