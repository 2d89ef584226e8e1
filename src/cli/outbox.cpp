#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"
#include "gateway/responses.hpp"
#include "protocol/limits.hpp"

namespace keelhold::cli {
namespace {

enum class Verb : u8 { list, release, discard };

struct OutboxOptions : GatewayOptions {
  std::vector<std::string> ids;
  bool all = false;
};

std::string describe(const Transfer& transfer) {
  return fmt::format("{} from account {} to account {}, reference \"{}\"",
                     transfer.amount == 0 ? "the discard of a payment" : std::to_string(transfer.amount),
                     transfer.debit, transfer.credit, format_reference(transfer.reference));
}

// Until it is known of everything in the outbox whether it has executed.
Expected<> start(PayingGateway& paying, Time deadline, Output& output) {
  Gateway& gateway = *paying.gateway;
  const auto ended = std::make_shared<std::vector<Transfer>>();
  const auto tell = [&output, ended](const TransferReply& reply) {
    if (reply.fate == Fate::held) return;
    ended->push_back(reply.transfer);
    // Only a retry of its key shows whether `recover` had paid it under an earlier id.
    const std::string_view status = is_discard(reply) ? "decided" : status_of(reply);
    output.say("Id {} is {}: {}.", reply.transfer.id, status, describe(reply.transfer));
    output.json["ended"].push_back({{"id", reply.transfer.id}, {"status", status}});
  };
  gateway.start(never, [](const auto& /*header*/) {}, tell);
  output.on_delivered = [&paying, ended] {
    for (const Transfer& one : *ended) paying.outbox->note_told(one);
  };
  const auto is_ready = [&] {
    return gateway.refusal() || (gateway.is_started() && gateway.unsettled() == 0);
  };
  if (!paying.client.run_until(gateway, is_ready, deadline))
    return failure("run this again: {}", gateway.router().trouble());
  if (const auto refused = gateway.refusal()) return tl::unexpected(*refused);
  return {};
}

Expected<std::vector<TransferId>> chosen_ids(const OutboxOptions& options, PayingGateway& paying) {
  Gateway& gateway = *paying.gateway;
  std::set<TransferId> ids;
  for (const std::string& word : options.ids) {
    const auto held = gateway.held().find(parse_transfer_name(word).value_or(TransferName{}).id);
    if (held == gateway.held().end() || name_of(held->second) != word)
      return failure(
          "no payment with id {} is held back: give the whole id, as `keelhold outbox list` shows it. "
          "Nothing was done",
          word);
    ids.insert(held->first);
  }
  if (options.all) {
    for (const auto& [id, transfer] : gateway.held()) ids.insert(id);
  }
  std::optional<Expected<std::vector<TransferId>>> sorted;
  paying.outbox->sort_by_first_id({ids.begin(), ids.end()}, [&](auto result) { sorted = std::move(result); });
  paying.client.run_until(gateway, [&] { return sorted.has_value(); });
  return *sorted;
}

// Runs the gateway until `call` has called back.
template <class Result, class Call>
Result await(PayingGateway& paying, const Call& call) {
  std::optional<Result> result;
  call([&](const Result& told) { result = told; });
  paying.client.run_until(*paying.gateway, [&] { return result.has_value(); });
  return *result;
}

using Saved = Expected<std::vector<Transfer>>;

enum class Earlier : u8 { never_held, in_order, held_again };

// What became of the payment with that first id, which is `last` if its key is known. If this ledger lacks
// it, it is held again.
Expected<Earlier> hold_if_lost(PayingGateway& paying, TransferId first, std::optional<Transfer> last,
                               Duration patience) {
  Gateway& gateway = *paying.gateway;
  for (TransferId id = first;; id = last->id) {
    if (gateway.held().contains(id)) return id != first ? Earlier::held_again : Earlier::in_order;
    if (last) {
      const auto entry = await<TransferReply>(paying, [&](auto done) {
        if (!gateway.look_up(id, paying.client.now() + patience, done)) done(TransferReply{*last});
      });
      if (entry.fate == Fate::unknown || entry.fate == Fate::unused)
        return failure("run this again: {}", gateway.trouble());
      if (entry.fate == Fate::decided && entry.transfer == *last) return Earlier::in_order;
    }
    const auto release = await<Saved>(paying, [&](auto done) { paying.outbox->find(release_key(id), done); });
    KEELHOLD_TRY(release);
    if (release->empty()) break;
    last = release->front();
  }
  if (!last) return Earlier::never_held;
  const auto hold = [&](auto done) { gateway.hold_again(*last, paying.client.now() + patience, done); };
  if (await<TransferReply>(paying, hold).fate == Fate::held) return Earlier::held_again;
  return failure("run this again: {}", gateway.trouble());
}

// `recover` may have lost the start of a batch, which had settled or been released. Its end must not go
// first.
Expected<> check_none_before_is_lost(PayingGateway& paying, std::span<const TransferId> ids,
                                     Duration patience) {
  if (ids.empty()) return {};
  std::set<TransferId> firsts;
  for (TransferId first : ids) {
    for (;;) {
      const auto replaced =
          await<Saved>(paying, [&](auto done) { paying.outbox->find_replaced(first, done); });
      KEELHOLD_TRY(replaced);
      if (replaced->empty()) break;
      first = replaced->front().id;
    }
    firsts.insert(first);
  }
  const auto batches = await<Expected<std::vector<std::vector<Transfer>>>>(
      paying, [&](auto done) { paying.outbox->find_with(firsts, done); });
  KEELHOLD_TRY(batches);
  std::map<TransferId, Transfer> keyed;
  std::map<TransferId, TransferId> batch_starts;
  for (const std::vector<Transfer>& batch : *batches) {
    for (const Transfer& transfer : batch) {
      keyed.emplace(transfer.id, transfer);
      batch_starts[transfer.id] =
          std::min(batch_starts.try_emplace(transfer.id, transfer.id).first->second, batch.front().id);
    }
  }

  std::size_t lost = 0;
  TransferId last_first = 0;
  for (const TransferId first : firsts) {
    // No batch is longer than a request.
    std::size_t passed = 0;
    for (TransferId before = first - 1; before > last_first && passed < limits::operations_per_request;
         --before) {
      // A release's id is no payment's first, so no batch reaches over it.
      const auto replaced =
          await<Saved>(paying, [&](auto done) { paying.outbox->find_replaced(before, done); });
      KEELHOLD_TRY(replaced);
      if (!replaced->empty()) break;
      const auto known = keyed.contains(before) ? std::optional(keyed.at(before)) : std::nullopt;
      const auto earlier = hold_if_lost(paying, before, known, patience);
      KEELHOLD_TRY(earlier);
      if (*earlier == Earlier::never_held) break;
      passed = *earlier == Earlier::held_again ? 0 : passed + 1;
      const bool is_of_its_batch = batch_starts.contains(first) && before >= batch_starts.at(first);
      if (*earlier == Earlier::held_again || (is_of_its_batch && paying.gateway->held().contains(before)))
        ++lost;
    }
    last_first = first;
  }
  if (lost == 0) return {};
  return failure(
      "nothing was released: the ledger lacks {} payments that went before these, so they are "
      "held back too. See `keelhold outbox list`, and release them too, or discard them",
      lost);
}

// In the given order, which is that of their batches. So each request waits for the one before.
Expected<> decide(PayingGateway& paying, Verb verb, std::span<const TransferId> ids, Duration patience,
                  Output& output) {
  Gateway& gateway = *paying.gateway;
  const bool pays = verb == Verb::release;
  while (!ids.empty()) {
    const auto part = ids.first(std::min(ids.size(), limits::operations_per_request));
    ids = ids.subspan(part.size());
    std::vector<std::string> names;
    for (const TransferId id : part) names.push_back(name_of(gateway.held().at(id)));
    std::optional<Expected<std::vector<TransferReply>>> told;
    const Time deadline = paying.client.now() + patience;
    const auto take = [&](const Expected<std::span<const TransferReply>>& replies) {
      told = replies.map([](auto all) { return std::vector(all.begin(), all.end()); });
    };
    KEELHOLD_TRY(pays ? gateway.release(part, deadline, take) : gateway.discard(part, deadline, take));
    paying.client.run_until(gateway, [&] { return told.has_value(); });
    KEELHOLD_TRY(*told);
    const std::vector<TransferReply>& replies = **told;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      const TransferReply& reply = replies[index];
      output.say("Id {} is {} as id {}, which is {}.", names[index], pays ? "released" : "given up",
                 name_of(reply), status_of(reply));
      output.json[pays ? "released" : "discarded"].push_back(
          {{"id", names[index]}, {"new_id", name_of(reply)}, {"status", status_of(reply)}});
    }
    if (std::ranges::any_of(replies, [](const auto& reply) { return reply.fate != Fate::decided; })) {
      return failure("some have no verdict yet ({}), and {} were not begun: see `keelhold outbox list`",
                     gateway.trouble(), ids.size());
    }
  }
  return {};
}

void list_held(GatewayId number, const Gateway& gateway, Output& output) {
  output.json["held"] = nlohmann::json::array();
  for (const auto& [id, transfer] : gateway.held()) {
    output.say("Id {} is held back: {}.", name_of(transfer), describe(transfer));
    output.json["held"].push_back({{"id", name_of(transfer)},
                                   {"debit", transfer.debit},
                                   {"credit", transfer.credit},
                                   {"amount", transfer.amount},
                                   {"reference", format_reference(transfer.reference)}});
  }
  output.say("Gateway {} takes payments, and holds back {}.", number, gateway.held().size());
}

Expected<> run(const OutboxOptions& options, Verb verb, Output& output) {
  auto opened = options.open();
  KEELHOLD_TRY(opened);
  const auto local = std::make_shared<const LocalGateways>(std::move(*opened));
  const GatewayId id = options.gateway.value_or(0);
  auto claimed = PayingGateway::open(*local, id, 0s);
  KEELHOLD_TRY(claimed);
  PayingGateway& paying = keep_open(local, std::move(*claimed), output);
  Gateway& gateway = *paying.gateway;
  const Time deadline = paying.client.now() + options.timeout();
  KEELHOLD_TRY(start(paying, deadline, output));

  const auto ids = chosen_ids(options, paying);
  KEELHOLD_TRY(ids);
  if (verb == Verb::release) KEELHOLD_TRY(check_none_before_is_lost(paying, *ids, options.timeout()));
  KEELHOLD_TRY(decide(paying, verb, *ids, options.timeout(), output));
  list_held(id, gateway, output);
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
    if (verb == Verb::list) return;
    auto* which = sub->add_option_group("Which payments")->require_option(1);
    which->add_option("--id", options->ids, "As `keelhold outbox list` shows them");
    // Saves naming each id. Off, because each held payment needs a decision; turn it on when `outbox list`
    // has been checked, and one decision fits all. No gain was measured. See
    // journal/one-gateway-one-outbox.md.
    which->add_flag("--all", options->all, "Every one that is held back");
  };
  add(Verb::list, "list", "Show the payments that are held back");
  add(Verb::release, "release", "Pay held payments. A retry of their Idempotency-Key then gets the outcome");
  add(Verb::discard, "discard",
      "Give up held payments for good. A retry of their Idempotency-Key gets `discarded`");
  return [=](Output& output) { return run(*options, *chosen, output); };
}

}  // namespace keelhold::cli
