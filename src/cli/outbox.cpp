#include "api/keyed_transfers.hpp"
#include "api/responses.hpp"
#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

enum class Verb : u8 { list, release, discard, resume };

struct OutboxOptions : GatewayOptions {
  std::vector<TransferId> ids;
  bool all = false;
};

std::string describe(const Transfer& transfer) {
  return fmt::format("{} from account {} to account {}, reference \"{}\"", transfer.amount, transfer.debit,
                     transfer.credit, format_reference(transfer.reference));
}

// Until it is known of everything in the outbox whether it has executed.
Expected<> start(PayingGateway& paying, Verb verb, Time deadline, Output& output) {
  Gateway& gateway = *paying.gateway;
  const auto tell = [&output](const TransferReply& reply) {
    if (reply.fate == Fate::held) return;
    output.say("Id {} is {}: {}.", reply.transfer.id, status_of(reply), describe(reply.transfer));
    output.json["ended"].push_back({{"id", reply.transfer.id}, {"status", status_of(reply)}});
  };
  gateway.start(
      never, [](const auto& /*header*/) {}, tell,
      verb == Verb::resume ? GatewaySession::IfBehind::resume : GatewaySession::IfBehind::refuse);
  const auto is_ready = [&] {
    return gateway.refusal() || (gateway.is_started() && gateway.unsettled() == 0);
  };
  if (!paying.client.run_until(gateway, is_ready, deadline))
    return failure("run this again: {}", gateway.router().trouble());
  if (const auto refused = gateway.refusal()) return tl::unexpected(*refused);
  return {};
}

Expected<std::vector<TransferId>> chosen_ids(const OutboxOptions& options, const Gateway& gateway) {
  std::set<TransferId> ids(options.ids.begin(), options.ids.end());
  for (const TransferId id : ids) {
    if (!gateway.held().contains(id))
      return failure("no payment with id {} is held back; nothing was done", id);
  }
  if (options.all) {
    for (const auto& [id, transfer] : gateway.held()) ids.insert(id);
  }
  return std::vector(ids.begin(), ids.end());
}

Expected<> release(PayingGateway& paying, std::span<const TransferId> ids, Time deadline, Output& output) {
  KeyedTransfers keyed(*paying.gateway, *paying.outbox);
  std::size_t waiting = ids.size();
  for (const TransferId id : ids) {
    KEELHOLD_TRY(keyed.release(id, deadline, [&, id](std::span<const TransferReply> replies) {
      const TransferReply& reply = replies.front();
      output.say("Id {} is released as id {}, which is {}.", id, reply.transfer.id, status_of(reply));
      output.json["released"].push_back(
          {{"id", id}, {"new_id", reply.transfer.id}, {"status", status_of(reply)}});
      --waiting;
    }));
  }
  paying.client.run_until(*paying.gateway, [&] { return waiting == 0; });
  return {};
}

void list_held(const Gateway& gateway, Output& output) {
  output.json["held"] = nlohmann::json::array();
  for (const auto& [id, transfer] : gateway.held()) {
    output.say("Id {} is held back: {}.", id, describe(transfer));
    output.json["held"].push_back({{"id", id},
                                   {"debit", transfer.debit},
                                   {"credit", transfer.credit},
                                   {"amount", transfer.amount},
                                   {"reference", format_reference(transfer.reference)}});
  }
  output.say("The gateway takes payments, and holds back {}.", gateway.held().size());
}

Expected<> run(const OutboxOptions& options, Verb verb, Output& output) {
  const auto local = options.open();
  KEELHOLD_TRY(local);
  const GatewayId id = options.gateway.value_or(0);
  if (verb == Verb::resume) {
    const auto claim = local->claim(id, 1, 0s);
    KEELHOLD_TRY(claim);
    const auto tell = [&output](const Transfer& transfer) {
      output.say(
          "Id {} has lost its key, and will not be sent again: {}. The statement shows whether it was paid.",
          transfer.id, describe(transfer));
      output.json["lost_keys"].push_back(transfer.id);
    };
    const auto aside = SqliteOutbox::set_aside_if_damaged(local->outbox_file(id), local->cluster(), id, tell);
    KEELHOLD_TRY(aside);
    if (*aside) {
      output.say("The damaged outbox is now {}. Its intact rows were kept.", (*aside)->string());
      output.json["set_aside"] = (*aside)->string();
    }
  }
  const auto paying = PayingGateway::open(*local, id, 0s);
  KEELHOLD_TRY(paying);
  Gateway& gateway = *(*paying)->gateway;
  const Time deadline = (*paying)->client.now() + options.timeout();
  KEELHOLD_TRY(start(**paying, verb, deadline, output));

  const auto ids = chosen_ids(options, gateway);
  KEELHOLD_TRY(ids);
  if (verb == Verb::release) KEELHOLD_TRY(release(**paying, *ids, deadline, output));
  if (verb == Verb::discard) {
    KeyedTransfers keyed(gateway, *(*paying)->outbox);
    for (const TransferId held : *ids) KEELHOLD_TRY(keyed.discard(held));
    // Forgetting is lazy, and this must be on disk before the command says so.
    bool is_saved = false;
    (*paying)->outbox->save({}, [&] { is_saved = true; });
    (*paying)->client.run_until(gateway, [&] { return is_saved; });
    output.json["discarded"] = *ids;
  }
  list_held(gateway, output);
  return {};
}

}  // namespace

Action outbox_command(CLI::App& command) {
  command.require_subcommand(1);
  auto options = std::make_shared<OutboxOptions>();
  auto chosen = std::make_shared<Verb>();
  const auto add = [&](Verb verb, const char* name, const char* summary) {
    CLI::App* sub = command.add_subcommand(name, summary)->callback([=] { *chosen = verb; });
    options->add_to(*sub);
    sub->get_option("--gateway")->description("The gateway, which must be stopped (default: 0)");
    if (verb != Verb::release && verb != Verb::discard) return;
    auto* which = sub->add_option_group("Which payments")->require_option(1);
    which->add_option("--id", options->ids, "As `keelhold outbox list` shows them")
        ->transform(whole_number());
    which->add_flag("--all", options->all, "Every one that is held back");
  };
  add(Verb::list, "list", "Show the payments that are held back since the gateway was admitted anew");
  add(Verb::release, "release", "Pay held payments. A retry of their Idempotency-Key then gets the outcome");
  add(Verb::discard, "discard",
      "Give up held payments for good. A retry of their Idempotency-Key gets `discarded`");
  add(Verb::resume, "resume",
      "Take payments again with a lost, old or damaged outbox. A key that it lacks will PAY AGAIN if it is "
      "retried, so afterwards check open orders against the statement");
  return [=](Output& output) { return run(*options, *chosen, output); };
}

}  // namespace keelhold::cli
