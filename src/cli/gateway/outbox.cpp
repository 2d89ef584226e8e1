#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"
#include "gateway/old_entries.hpp"
#include "gateway/old_key_file.hpp"
#include "gateway/transfer_name.hpp"

namespace keelhold::cli {
namespace {

template <class Value>
Expected<Value> await(ActingGateway& acting, const auto& read) {
  auto reply = acting.await<Value>(read);
  if (reply) return std::move(*reply);
  if (reply.error() == ReadError::not_admitted)
    return failure("gateway {} is not admitted with this key", acting.gateway.id());
  return failure("run this again: {}", acting.gateway.trouble());
}

void list_one(const OldRecord& record, Output& output) {
  const OldPayment& payment = record.releases.front().payment;
  const std::string name = to_string(TransferName{record.releases.back().id, record.releases.back().origin});
  const std::string reference = format_reference(payment.reference);
  output.say("Id {}: {} from account {} to account {}, reference \"{}\", {}.", name, payment.amount,
             payment.debit, payment.credit, reference,
             record.key ? fmt::format("key {}", *record.key) : "no key");
  output.json["held"].push_back({{"id", name},
                                 {"debit", payment.debit},
                                 {"credit", payment.credit},
                                 {"amount", payment.amount},
                                 {"reference", reference}});
  if (record.key) output.json["held"].back()["key"] = *record.key;
}

Expected<> list(const GatewayOptions& options, Output& output) {
  const auto local = options.open();
  KEELHOLD_TRY(local);
  const GatewayId id = options.gateway.value_or(0);
  const auto key = local->key(id);
  KEELHOLD_TRY(key);
  ActingGateway acting(*local, id, *key);
  const Time deadline = acting.client.now() + options.timeout();
  const auto readings =
      await<Readings>(acting, [&](auto done) { acting.gateway.read({ReadBook{id}}, deadline, done); });
  KEELHOLD_TRY(readings);
  const Format1Book old = std::get<BookReading>(readings->reads.front()).format1;
  const auto outbox = OldKeyFile::open(local->outbox_file(id),
                                       {local->cluster().ledger_id(), id, old.last_payment, old.last_origin});
  KEELHOLD_TRY(outbox);

  const OldBook book{old.last_id};
  OldKey all;
  for (const OldRecord& record : outbox->unfinished()) all.transfers.push_back(record.releases);
  const auto entries = await<OldEntries>(
      acting, [&](auto done) { fetch_old_entries(acting.gateway, id, all, book, deadline, done); });
  KEELHOLD_TRY(entries);
  output.json["held"] = nlohmann::json::array();
  for (const OldRecord& record : outbox->unfinished()) {
    if (old_entry_of(record.releases, book, *entries) == nullptr) list_one(record, output);
  }
  output.say(
      "Gateway {} had {} payments without a verdict at the upgrade. A retry of a key gets its verdict. "
      "One with no key will never be paid.",
      id, output.json["held"].size());
  return {};
}

}  // namespace

Action outbox_command(CLI::App& command) {
  command.require_subcommand(1);
  auto options = std::make_shared<GatewayOptions>();
  CLI::App* sub = command.add_subcommand("list", "Show the payments that had no verdict at the upgrade");
  options->add_to(*sub);
  sub->get_option("--gateway")->description("The gateway whose outbox it is (default: 0)");
  return [options](Output& output) { return list(*options, output); };
}

}  // namespace keelhold::cli
