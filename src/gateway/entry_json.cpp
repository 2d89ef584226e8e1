#include "gateway/entry_json.hpp"

#include "base/overloaded.hpp"
#include "client/text_forms.hpp"
#include "gateway/old_keys.hpp"

namespace keelhold {
namespace {

void add_sum(JsonObject& json, std::string_view name, __int128 value) {
  json.emplace(name, fmt::format("{}", value));
}

void add_text(JsonObject& json, std::string_view name, std::string_view text) {
  if (!text.empty()) json.emplace(name, text);
}

// Neighbouring entries nearly always share their second, and formatting it costs as much as all else in one.
void add_time(JsonObject& json, std::string_view name, Time time) {
  thread_local std::pair<std::optional<Time>, std::string> last;
  const Time second = std::chrono::floor<std::chrono::seconds>(time);
  if (last.first != second) last = {second, format_time(second)};
  json.emplace(name, last.second);
}

void add_money(JsonObject& json, const auto& payment) {
  add_number(json, "debit", payment.debit);
  add_number(json, "credit", payment.credit);
  add_number(json, "amount", payment.amount);
}

void add_payment(JsonObject& json, const auto& payment) {
  add_money(json, payment);
  json.emplace("reference", format_reference(payment.reference));
}

void add_transfer(JsonObject& json, const MakeTransfer& transfer) {
  add_payment(json, transfer);
  if (transfer.details.credit_member) json.emplace("credit_member", *transfer.details.credit_member);
  add_text(json, "end_to_end_id", transfer.details.end_to_end_id);
  add_text(json, "remittance", transfer.details.remittance);
}

void add_code(JsonObject& json, const ReturnCode& code) {
  json.emplace("code", std::string(code.begin(), code.end()));
}

// All that is not in its envelope.
void add_texts(JsonObject& json, const MakePayment& payment) {
  json["reference"] = format_reference(payment.reference);
  json["creditor"].emplace_object().emplace("routing", format_routing(payment.routing));
  add_text(json, "end_to_end_id", payment.end_to_end_id);
  add_text(json, "remittance", payment.remittance);
}

void add_opened(JsonObject& json, const MakePayment& payment, const std::optional<Parties>& parties,
                bool may_open_later = false) {
  if (!parties && may_open_later) json.emplace("unchecked", true);
  if (!parties && !may_open_later && !payment.envelope.empty()) json.emplace("envelope", "unreadable");
  if (!parties) return;
  const auto add_party = [](JsonObject& object, const Party& party) {
    add_text(object, "account", party.account);
    add_text(object, "name", party.name);
  };
  add_party(json.at("creditor").as_object(), parties->creditor);
  if (parties->debtor != Party{}) add_party(json["debtor"].emplace_object(), parties->debtor);
}

void add_answer(JsonObject& json, Position offer) {
  add_number(json, "hold", offer);
  add_number(json, "payment", offer);
}

// What the ledger said of one operation, from a result or from its entry.
struct Decision {
  Verdict verdict = Verdict::ok;
  Position position = 0;
  Time time;
  FilledIn filled_in;
};

Decision decision_in(Position position, const Entry& entry) {
  return {entry.verdict, position, entry.time, {0, entry.debit, entry.credit, entry.amount}};
}

// What was sent, and what the ledger filled in.
void add_operation(JsonObject& json, const CallOperation& operation, const Decision& decision) {
  const bool is_ok = decision.verdict == Verdict::ok;
  std::visit(
      Overloaded{
          [&](const MakeTransfer& transfer) { add_transfer(json, transfer); },
          [&](const PlaceHold& hold) {
            add_transfer(json, hold.transfer);
            json.emplace("pending", true);
            add_number(json, "timeout", hold.timeout_seconds);
            if (is_ok)
              add_time(json, "expires_at", decision.time + std::chrono::seconds(hold.timeout_seconds));
          },
          [&](const CaptureHold& capture) {
            add_number(json, "hold", capture.hold);
            if (is_ok) add_money(json, decision.filled_in);
            if (!is_ok && capture.amount) add_number(json, "amount", *capture.amount);
          },
          [&](const VoidHold& voided) {
            add_number(json, "hold", voided.hold);
            if (is_ok) add_money(json, decision.filled_in);
          },
          [&](const ReturnPayment& returned) {
            add_payment(json, returned);
            add_number(json, "original", returned.details.original);
            add_code(json, returned.details.code);
            add_text(json, "remittance", returned.details.remittance);
          },
          [&](const OpenOwnAccounts& opening) {
            if (is_ok) add_number(json, "account", decision.filled_in.credit);
            add_number(json, "count", opening.count);
            json.emplace("reference", format_reference(opening.reference));
          },
          [&](const SetAccountState& change) {
            add_number(json, "account", change.account);
            json.emplace("state", to_string(change.state));
          },
          [&](const CancelKey& /*cancel*/) {
            json.emplace("detail", "Its key was cancelled. Nothing has moved under it, and nothing will.");
          },
          [&](const MakePayment& payment) {
            add_number(json, "debit", payment.debit);
            add_number(json, "amount", payment.amount);
            add_texts(json, payment);
            if (decision.verdict == Verdict::wrong_member)
              json.emplace("detail", "No member has `creditor.routing`, or it has just passed to another.");
            if (payment.wait_seconds == 0) return;
            add_number(json, "wait", payment.wait_seconds);
            if (is_ok)
              add_time(json, "expires_at", decision.time + std::chrono::seconds(payment.wait_seconds));
          },
          [&](const AcceptOffer& acceptance) {
            add_answer(json, acceptance.offer);
            if (is_ok) add_money(json, decision.filled_in);
            if (!is_ok) add_number(json, "credit", acceptance.credit);
          },
          [&](const RejectOffer& rejection) {
            add_answer(json, rejection.offer);
            add_code(json, rejection.code);
            if (is_ok) add_money(json, decision.filled_in);
          },
      },
      operation);
}

void add_decision(JsonObject& json, const CallOperation& operation, const Decision& decision) {
  json.emplace("status", status_of(operation, decision.verdict));
  if (decision.verdict != Verdict::ok) json.emplace("reason", to_string(decision.verdict));
  add_operation(json, operation, decision);
  add_number(json, "position", decision.position);
  add_time(json, "time", decision.time);
}

// Also for the counterparty, from whom the first side is sealed. Only an opening may be a call's or not, and
// that has no counterparty.
std::optional<CallOperation> visible_operation(Entry entry) {
  if (entry.type() != EntryType::opening) entry.first.count = 1;
  return operation_of(entry);
}

// A program that knows nothing of routing numbers reads a payment as a transfer, and an offer as a hold.
void add_as_unrouted(JsonObject& json, const Entry& entry) {
  if (entry.verdict == Verdict::ok) add_number(json, "credit", entry.credit);
  const auto* offer = std::get_if<tail::Hold>(&entry.tail);
  if (offer == nullptr) return;
  json.emplace("pending", true);
  add_number(json, "timeout", offer->timeout_seconds);
}

void add_call_name(JsonObject& json, const FirstSide& side) {
  json.emplace("gateway", side.book);
  add_number(json, "id", side.id);
}

void add_limits(JsonObject& json, const LimitChanges& changes) {
  if (const auto& cap = changes.net_debit_cap) {
    json.emplace("net_debit_cap", *cap ? JsonValue(std::to_string(**cap)) : JsonValue());
  }
  if (changes.max_accounts) add_number(json, "max_accounts", *changes.max_accounts);
  if (changes.max_holds) add_number(json, "max_holds", *changes.max_holds);
  if (changes.max_returns) add_number(json, "max_returns", *changes.max_returns);
}

// For an entry that the ledger or the operators wrote.
void add_notice(JsonObject& json, const Entry& entry) {
  switch (entry.type()) {
    case EntryType::expiry:
      add_number(json, "hold", std::get<tail::Expiry>(entry.tail).hold);
      add_money(json, entry);
      break;
    case EntryType::opening:
      if (entry.verdict == Verdict::ok) add_number(json, "account", entry.credit);
      add_number(json, "count", entry.amount);
      break;
    case EntryType::void_ids:
      if (entry.first.id != 0) add_call_name(json, entry.first);
      add_number(json, "count", entry.amount);
      break;
    case EntryType::funding:
    case EntryType::defunding:
      add_number(json, "account", entry.type() == EntryType::funding ? entry.credit : entry.debit);
      add_number(json, "amount", entry.amount);
      json.emplace("reference", format_reference(entry.reference));
      break;
    case EntryType::admission:
      json.emplace("gateway", std::get<tail::Admission>(entry.tail).gateway);
      json.emplace("public_key", to_hex(std::get<tail::Admission>(entry.tail).key));
      if (const auto& rights = std::get<tail::Admission>(entry.tail).rights) add_rights(json, *rights);
      break;
    case EntryType::revocation:
      json.emplace("gateway", std::get<tail::Revocation>(entry.tail).gateway);
      break;
    case EntryType::limits:
      add_limits(json, std::get<tail::Limits>(entry.tail).changes);
      break;
    case EntryType::window:
      add_number(json, "window", std::get<tail::Window>(entry.tail).window);
      add_totals(json, std::get<tail::Window>(entry.tail).totals);
      break;
    case EntryType::listing: {
      const auto& [member, listing] = std::get<tail::Listed>(entry.tail);
      add_listing(json, member, listing);
      add_number(json, "inbox", listing.inbox);
      break;
    }
    // Their type says it all.
    case EntryType::member_added:
    case EntryType::suspension:
    case EntryType::resumption:
    // These name no member, so no feed has them.
    case EntryType::window_closed:
    case EntryType::window_settled:
    case EntryType::set_time:
    case EntryType::version:
    case EntryType::recovery:
    case EntryType::delegation:
    // Only calls write these.
    case EntryType::transfer:
    case EntryType::hold:
    case EntryType::capture:
    case EntryType::void_hold:
    case EntryType::return_payment:
    case EntryType::account_state:
    case EntryType::cancellation:
      break;
  }
}

}  // namespace

void add_number(JsonObject& json, std::string_view name, u64 value) {
  const fmt::format_int digits(value);
  json.emplace(name, std::string_view(digits.data(), digits.size()));
}

std::string_view status_of(const CallOperation& operation, Verdict verdict) {
  constexpr std::array by_operation{"settled", "pending",   "settled", "done",    "settled", "done",
                                    "done",    "discarded", "settled", "settled", "done"};
  static_assert(by_operation.size() == std::variant_size_v<CallOperation>);
  if (verdict != Verdict::ok) return "declined";
  const auto* payment = std::get_if<MakePayment>(&operation);
  return payment != nullptr && payment->wait_seconds > 0 ? "pending" : by_operation.at(operation.index());
}

CallResult result_in(Position position, const Entry& entry) {
  return {.id = entry.first.id,
          .position = position,
          .time = entry.time,
          .verdict = entry.verdict,
          .filled_in = {{0, entry.debit, entry.credit, entry.amount}}};
}

void add_verdict(JsonObject& json, const CallOperation& operation, const CallResult& result,
                 std::size_t index) {
  const auto filled_in = std::ranges::find(result.filled_in, index, &FilledIn::index);
  add_number(json, "id", result.id + index);
  add_decision(json, operation,
               {result.verdict_of(index), result.position + index, result.time,
                filled_in != result.filled_in.end() ? *filled_in : FilledIn()});
}

void add_verdict(JsonObject& json, Position position, const JournalEntry& entry) {
  add_number(json, "id", entry.id);
  if (is_old_discard(entry)) {
    json.emplace("status", "discarded");
    json.emplace("detail",
                 "It was held back and given up. Nothing has moved under its key, and nothing will.");
  } else {
    json.emplace("status", entry.outcome == Outcome::ok ? "settled" : "declined");
    if (entry.outcome != Outcome::ok) json.emplace("reason", to_string(entry.outcome));
    add_payment(json, entry);
  }
  add_number(json, "position", position);
}

void add_statement_line(JsonObject& json, Position position, const Entry& entry) {
  if (entry.first.is_of_call()) add_call_name(json, entry.first);
  add_time(json, "time", entry.time);
  if (entry.type() != EntryType::transfer) json.emplace("type", to_string(entry.type()));
  add_payment(json, entry);
  if (const auto operation = visible_operation(entry))
    add_operation(json, *operation, decision_in(position, entry));
  add_number(json, "position", position);
}

void add_entry(JsonObject& json, Position position, const Entry& entry) {
  json.emplace("type", to_string(entry.type()));
  if (const auto operation = visible_operation(entry)) {
    if (entry.first.is_of_call()) add_call_name(json, entry.first);
    add_decision(json, *operation, decision_in(position, entry));
    if (entry.route() != nullptr) add_as_unrouted(json, entry);
  } else {
    json.emplace("status", entry.verdict == Verdict::ok ? "done" : "declined");
    if (entry.verdict != Verdict::ok) json.emplace("reason", to_string(entry.verdict));
    add_notice(json, entry);
    add_number(json, "position", position);
    add_time(json, "time", entry.time);
  }
  if (!entry.first_member || !entry.second_member) return;
  json.emplace("debit_member", entry.first_is_payee ? *entry.second_member : *entry.first_member);
  json.emplace("credit_member", entry.first_is_payee ? *entry.first_member : *entry.second_member);
}

void add_event(JsonObject& json, SequenceNumber sequence, Position position, const Entry& entry) {
  add_number(json, "sequence", sequence);
  add_entry(json, position, entry);
  if (entry.first.is_of_call()) json.emplace("signer", entry.first.signer);
}

void add_event(JsonObject& json, MemberId member, const PageEntry& proved) {
  const SequenceNumber sequence = proved.view.sequence_of(member);
  if (const auto entry = decode_view(proved.view)) return add_event(json, sequence, proved.position, *entry);
  add_number(json, "sequence", sequence);
  const EntryHead& head = proved.view.head;
  json.emplace("type", "unknown");
  json.emplace("status", head.verdict == static_cast<u8>(Verdict::ok) ? "done" : "declined");
  add_number(json, "position", proved.position);
  add_time(json, "time", head.time);
}

void add_parties(JsonObject& json, Payments& payments, const CallOperation& operation) {
  if (const auto* payment = std::get_if<MakePayment>(&operation))
    add_opened(json, *payment, payments.open(*payment));
}

std::string_view status_after(const StatementLine& end_of_offer) {
  const EntryType type = end_of_offer.entry.type();
  if (type == EntryType::capture) return "settled";
  return type == EntryType::void_hold ? "rejected" : "expired";
}

void add_end_of_offer(JsonObject& json, const StatementLine& end) {
  json["status"] = status_after(end);
  if (const auto* voided = std::get_if<tail::Void>(&end.entry.tail); voided != nullptr && voided->rejected_as)
    add_code(json, *voided->rejected_as);
  add_number(json, "end_position", end.position);
}

void add_notes(JsonObject& json, Position position, const EntryNotes& notes) {
  if (const auto found = notes.payments.find(position); found != notes.payments.end()) {
    if (const auto& payment = found->second) {
      add_texts(json, payment->sent);
      add_opened(json, payment->sent, payment->parties, payment->may_open_later);
    } else {
      json.emplace("unchecked", true);
    }
  }
  const auto doubt = notes.doubts.find(position);
  if (doubt == notes.doubts.end()) return;
  if (doubt->second == ReturnDoubt::unchecked) {
    json.emplace("unchecked", true);
    return;
  }
  json["type"] = to_string(EntryType::transfer);
  JsonValue claimed = std::move(json.at("original"));
  json.erase("original");
  json.erase("code");
  json.emplace("false_original", std::move(claimed));
}

void add_listing(JsonObject& json, MemberId member, const Listing& listing) {
  json.emplace("member", member);
  json.emplace("name", listing.name);
  json.emplace("routing", format_routing(listing.routing));
  json.emplace("envelope_key", to_hex(listing.envelope_key));
  json.emplace("inbox_only", listing.is_inbox_only);
}

void add_rights(JsonObject& json, const KeyRights& key) {
  JsonArray& names = json["rights"].emplace_array();
  for (const std::string_view name : names_of({true, key.rights})) names.emplace_back(name);
  if (key.max_paid) add_number(json, "max_paid", *key.max_paid);
}

void add_rights(JsonObject& json, const RightsReading& reading) {
  add_rights(json, reading.key);
  if (reading.key.max_paid) add_sum(json, "paid_in_window", reading.paid.value());
}

void add_member(JsonObject& json, const MemberReading& reading) {
  json.emplace("member", reading.member);
  json.emplace("status", reading.suspension ? "suspended" : "active");
  add_number(json, "sequence", reading.sequence);
  add_number(json, "window", reading.window);
  add_sum(json, "debt", reading.debt.value());
  const MemberLimits& limits = reading.limits;
  add_limits(json, {std::make_optional(limits.net_debit_cap), limits.max_accounts, limits.max_holds,
                    limits.max_returns});
}

void add_availability(JsonObject& json, Amount balance, Amount reserved, AccountState state) {
  add_number(json, "reserved", reserved);
  add_number(json, "available", balance - reserved);
  json.emplace("state", to_string(state));
}

void add_total(JsonObject& json, std::string_view name, u64 count, const Sum& sum) {
  JsonObject& total = json[name].emplace_object();
  add_number(total, "count", count);
  add_sum(total, "sum", sum.value());
}

void add_totals(JsonObject& json, const WindowTotals& totals) {
  add_total(json, "paid", totals.paid_count, totals.paid);
  add_total(json, "received", totals.received_count, totals.received);
  add_sum(json, "net", totals.net());
  add_sum(json, "funded", totals.funded.value());
  add_sum(json, "defunded", totals.defunded.value());
}

void add_window(JsonObject& json, WindowNumber window, const WindowReading& reading) {
  add_number(json, "window", window);
  json.emplace("state", to_string(reading.state));
  add_totals(json, reading.totals);
  if (reading.state != WindowState::open) add_number(json, "position", reading.entry);
}

}  // namespace keelhold
