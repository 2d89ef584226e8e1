#include "cli/arguments.hpp"
#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"
#include "gateway/keyed_transfers.hpp"

namespace keelhold::cli {
namespace {

struct TransferOptions : GatewayOptions {
  Payment payment;
  std::optional<std::string> id;
  std::string reference;
};

std::string_view outcome_of(const TransferReply& reply) {
  return reply.fate == Fate::decided ? to_string(reply.outcome) : to_string(reply.fate);
}

Expected<TransferReply> refuse_to_repeat(const TransferReply& equal, GatewayId number, Output& output) {
  output.json = {{"gateway", number}, {"earlier", {{"id", name_of(equal)}, {"outcome", outcome_of(equal)}}}};
  std::string advice = fmt::format("See `keelhold outbox list --gateway {}` before you pay anew", number);
  if (equal.fate == Fate::decided)
    advice = equal.outcome == Outcome::ok ? "Run this again only if you mean a second payment"
                                          : "It moved nothing, so you may run this again";
  return failure(
      "nothing new was sent, since the outbox still had an equal transfer of an earlier run: id {}, which is "
      "{}. {}",
      name_of(equal), outcome_of(equal), advice);
}

Expected<TransferReply> send(const TransferOptions& options, const Payment& payment,
                             const std::optional<TransferName>& earlier, GatewayId number,
                             PayingGateway& paying, Output& output) {
  ClientLoop& client = paying.client;
  Gateway& gateway = *paying.gateway;
  SqliteOutbox& outbox = *paying.outbox;
  const Time deadline = client.now() + options.timeout();
  gateway.start(
      never, [](const auto& /*header*/) {},
      [&](const TransferReply& late) {
        if (earlier && late.transfer.id == earlier->id) return;
        const Transfer& one = late.transfer;
        const std::string note = fmt::format(
            "The earlier transfer with id {} ended as: {} ({} from account {} to account {}, "
            "reference \"{}\")\n",
            name_of(late), outcome_of(late), one.amount, one.debit, one.credit,
            format_reference(one.reference));
        std::fputs(note.c_str(), stderr);
      });
  // The run that took one of these in may have been killed before it told an id, and this may be its repeat.
  std::vector<Transfer> equal = earlier ? std::vector<Transfer>() : gateway.find_unsettled(payment);
  // A payment with an idempotency key is its own caller's, who can ask about it.
  std::erase_if(equal, [&](const Transfer& one) { return !outbox.is_untold(one.id); });
  if (!client.run_until(gateway, [&] { return gateway.is_started(); }, deadline)) {
    if (!equal.empty()) return refuse_to_repeat({equal.front()}, number, output);
    if (earlier)
      return TransferReply{
          {earlier->id, payment.debit, payment.credit, payment.amount, payment.reference, earlier->origin}};
    return failure("the transfer was not sent, and never will be: {}", gateway.trouble());
  }
  std::optional<TransferReply> reply;
  KeyedTransfers keyed(gateway, outbox);
  if (earlier) {
    keyed.ask_again(*earlier, payment, deadline, [&](const TransferReply& told) { reply = told; });
  } else if (!equal.empty()) {
    KEELHOLD_TRY(
        gateway.ask_again(equal.front(), deadline, [&](const TransferReply& told) { reply = told; }));
  } else {
    KEELHOLD_TRY(gateway.transfer({&payment, 1}, deadline, [&](auto told) {
      reply = told.front();
      outbox.keep_until_told(reply->transfer);
    }));
  }
  client.run_until(gateway, [&] { return reply.has_value(); });
  if (reply->fate == Fate::decided)
    output.on_delivered = [&outbox, told = reply->transfer] { outbox.note_told(told); };
  if (!equal.empty()) return refuse_to_repeat(*reply, number, output);
  return *reply;
}

Expected<> report(const TransferReply& reply, const Payment& payment, GatewayId gateway,
                  std::string_view trouble, Output& output) {
  const Transfer& transfer = reply.transfer;
  const std::string name = name_of(reply);
  if (reply.fate == Fate::unused)
    return failure("the ledger has no id {} of gateway {} so far", name, gateway);
  output.json = {{"gateway", gateway},       {"id", transfer.id},        {"debit", payment.debit},
                 {"credit", payment.credit}, {"amount", payment.amount}, {"outcome", outcome_of(reply)}};
  if (reply.fate != Fate::decided && transfer.origin != 0) output.json["id"] = name;
  if (reply.fate == Fate::unknown) {
    return failure("the outcome is unknown ({}); it may yet settle, so ask again with --gateway {} --id {}",
                   trouble, gateway, name);
  }
  output.json["position"] = reply.position;
  if (reply.fate == Fate::id_conflict) {
    return failure("id {} belongs to another transfer, at journal position {}; nothing moved", transfer.id,
                   reply.position);
  }
  if (reply.fate == Fate::held) {
    return failure("id {} is held back, and has moved nothing: see `keelhold outbox list --gateway {}`", name,
                   gateway);
  }
  if (is_discard(reply) && payment.amount != 0) {
    output.json["outcome"] = "discarded";
    return failure("it is discarded, as id {}: it moved nothing and never will", name);
  }
  if (reply.fate == Fate::void_id) {
    return failure(
        "id {} is void: it moved nothing and never will. Send the transfer without --id, unless a "
        "lost or other copy of the outbox had it, which may have released it under another id",
        transfer.id);
  }
  if (reply.outcome != Outcome::ok) {
    return failure("declined: {} (id {}, journal position {})", outcome_of(reply), transfer.id,
                   reply.position);
  }
  output.say("Moved {} from account {} to account {} (gateway {}, id {}, journal position {}).",
             transfer.amount, transfer.debit, transfer.credit, gateway, transfer.id, reply.position);
  return {};
}

Expected<> run(const TransferOptions& options, Output& output) {
  const auto reference = parse_reference(options.reference);
  if (!reference) return failure("--reference takes up to 16 ASCII characters, or 32 hexadecimal digits");
  const auto earlier = parse_transfer_name(options.id.value_or(""));
  if (options.id && (!earlier || earlier->id == 0))
    return failure("--id takes an id as it was told, such as 17 or 17-8812");
  Payment payment = options.payment;
  payment.reference = *reference;
  auto opened = options.open();
  KEELHOLD_TRY(opened);
  const auto local = std::make_shared<const LocalGateways>(std::move(*opened));
  const auto id = options.gateway_for(*local, payment.debit);
  KEELHOLD_TRY(id);
  auto claimed = PayingGateway::open(*local, *id, options.timeout());
  KEELHOLD_TRY(claimed);
  PayingGateway& paying = keep_open(local, std::move(*claimed), output);
  Gateway& gateway = *paying.gateway;
  const auto reply = send(options, payment, earlier, *id, paying, output);
  KEELHOLD_TRY(reply);
  return report(*reply, payment, *id, gateway.trouble(), output);
}

}  // namespace

Action transfer_command(CLI::App& command) {
  auto options = std::make_shared<TransferOptions>();
  add_number(command, "from,--from,--debit", options->payment.debit, "The account to debit")->required();
  add_number(command, "to,--to,--credit", options->payment.credit, "The account to credit")->required();
  add_number(command, "amount,--amount", options->payment.amount, "In minor units")->required();
  allow_empty(command.add_option("--reference", options->reference,
                                 "Up to 16 ASCII characters, or 32 hexadecimal digits"));
  command.add_option_function<std::string>(
      "--id", [options](const std::string& id) { options->id = id; },
      "Ask again about an earlier transfer, by its id as it was told and with the same contents; never pays "
      "twice");
  options->add_to(command);
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
