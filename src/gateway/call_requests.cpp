#include "gateway/call_requests.hpp"

#include "gateway/access.hpp"
#include "gateway/fields.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_key_bytes = 255;
// A batch within these fits one signed command, whatever its transfers are.
constexpr std::size_t bytes_per_transfer = 60;
constexpr std::size_t max_batch_bytes = 62'000;

OrProblem<CallOperation> read_transfer_or_hold(const JsonValue& value, std::optional<std::size_t> index) {
  Fields fields(value,
                {"debit", "credit", "amount", "reference", "credit_member", "end_to_end_id", "remittance",
                 "pending", "timeout"},
                index ? "transfers" : "", index);
  MakeTransfer transfer{fields.account("debit"),
                        fields.account("credit"),
                        fields.amount("amount"),
                        fields.reference(),
                        {fields.member("credit_member"), fields.end_to_end_id(), fields.remittance()}};
  if (fields.flag("pending")) {
    const u32 timeout = fields.count("timeout", limits::max_hold_timeout.count(), "seconds");
    return fields.checked<CallOperation>(PlaceHold{std::move(transfer), timeout});
  }
  if (fields.find("timeout") != nullptr)
    fields.refuse("timeout", "part of a hold only, with `\"pending\": true`");
  return fields.checked<CallOperation>(std::move(transfer));
}

std::size_t text_bytes(const CallOperation& payment) {
  const auto* hold = std::get_if<PlaceHold>(&payment);
  const PaymentDetails& details =
      (hold != nullptr ? hold->transfer : std::get<MakeTransfer>(payment)).details;
  return details.end_to_end_id.size() + details.remittance.size();
}

OrProblem<PayRequest> read_many(const JsonValue& body) {
  Fields fields(body, {"transfers", "atomic"});
  const JsonValue* given = fields.find("transfers");
  const JsonArray* list = given != nullptr ? given->if_array() : nullptr;
  if (list == nullptr || list->empty() || list->size() > limits::operations_per_call)
    fields.refuse("transfers",
                  fmt::format("an array of 1 to {}. Split a longer file", limits::operations_per_call));
  auto call = fields.checked(PayRequest{.atomic = fields.flag("atomic")});
  if (!call) return call;
  call->operations.reserve(list->size());
  std::size_t bytes = 0;
  for (const JsonValue& value : *list) {
    auto transfer = read_transfer_or_hold(value, call->operations.size());
    if (!transfer) return tl::unexpected(transfer.error());
    bytes += bytes_per_transfer + text_bytes(*transfer);
    call->operations.emplace_back(std::move(*transfer));
  }
  if (bytes <= max_batch_bytes) return call;
  return problem(
      problems::bad_field,
      fmt::format("Split this batch. At {} for each transfer, plus its texts, it has {} bytes, and "
                  "may have {}.",
                  bytes_per_transfer, bytes, max_batch_bytes),
      "#/transfers");
}

OrProblem<CallOperation> read_routed(const JsonValue& body, Parties& parties) {
  Fields fields(
      body, {"debit", "amount", "creditor", "debtor", "reference", "end_to_end_id", "remittance", "wait"});
  MakePayment payment{.debit = fields.account("debit"),
                      .amount = fields.amount("amount"),
                      .reference = fields.reference(),
                      .end_to_end_id = fields.end_to_end_id(),
                      .remittance = fields.remittance()};
  if (payment.remittance.size() > limits::routed_remittance_bytes)
    fields.refuse("remittance", fmt::format("at most {} bytes of UTF-8", limits::routed_remittance_bytes));
  if (fields.find("wait") != nullptr)
    payment.wait_seconds = fields.count("wait", limits::max_offer_wait.count(), "seconds");

  const JsonValue absent;
  const JsonValue* payee = fields.find("creditor");
  Fields creditor(payee != nullptr ? *payee : absent, {"routing", "account", "name"}, "creditor");
  payment.routing = creditor.routing();
  parties.creditor = creditor.party();
  if (parties.creditor.account.empty())
    creditor.refuse("account", "a string that holds the customer's account number");

  auto checked = fields.checked(std::move(payment)).and_then([&](MakePayment good) {
    return creditor.checked<CallOperation>(std::move(good));
  });
  const JsonValue* payer = fields.find("debtor");
  if (!checked || payer == nullptr) return checked;
  Fields debtor(*payer, {"account", "name"}, "debtor");
  parties.debtor = debtor.party();
  return debtor.checked(std::move(*checked));
}

OrProblem<CallOperation> read_answer(const JsonValue& value, std::size_t index) {
  Fields fields(value, {"payment", "credit", "reject"}, "answers", index);
  const Position offer = fields.position("payment");
  const bool rejects = fields.find("reject") != nullptr;
  if (rejects == (fields.find("credit") != nullptr))
    fields.refuse("credit", "the account that takes the money, or else `reject` as a code, but not both");
  if (rejects) return fields.checked<CallOperation>(RejectOffer{offer, fields.return_code("reject")});
  return fields.checked<CallOperation>(AcceptOffer{offer, fields.account("credit")});
}

OrProblem<PayRequest> read_all_answers(const JsonValue& body) {
  Fields fields(body, {"answers"});
  const JsonValue* given = fields.find("answers");
  const JsonArray* list = given != nullptr ? given->if_array() : nullptr;
  if (list == nullptr || list->empty() || list->size() > limits::operations_per_call)
    fields.refuse("answers", fmt::format("an array of 1 to {}", limits::operations_per_call));
  auto call = fields.checked(PayRequest{});
  if (!call) return call;
  for (const JsonValue& value : *list) {
    auto answer = read_answer(value, call->operations.size());
    if (!answer) return tl::unexpected(answer.error());
    call->operations.push_back(std::move(*answer));
  }
  return call;
}

OrProblem<PayRequest> read_call(const HttpRequest& request, const auto& read) {
  const std::string_view key = request.header("idempotency-key");
  if (key.empty() || key.size() > max_key_bytes || !is_one_word(key)) {
    return problem(
        problems::bad_key,
        fmt::format("Send one Idempotency-Key header of 1 to {} ASCII characters without spaces, best "
                    "a UUIDv7. Use a new one for each payment, and the same for every retry of it.",
                    max_key_bytes));
  }
  auto call = read_json(request).and_then(read);
  if (call) call->key = key;
  return call;
}

// `read` makes the call's only operation of the body.
OrProblem<PayRequest> read_single(const HttpRequest& request, const auto& read) {
  return read_call(request, [&](const JsonValue& body) {
    return read(body).map([](CallOperation operation) {
      PayRequest call;
      call.operations.push_back(std::move(operation));
      return call;
    });
  });
}

// For an operation that its path describes in full.
OrProblem<PayRequest> read_empty(const HttpRequest& request, const CallOperation& operation) {
  return read_single(request, [&](const JsonValue& body) -> OrProblem<CallOperation> {
    if (body.is_object() && body.get_object().empty()) return operation;
    return problem(problems::bad_field, "Send the empty object, `{}`.", "#");
  });
}

}  // namespace

OrProblem<PayRequest> read_transfer(const HttpRequest& request) {
  return read_single(request,
                     [](const JsonValue& body) { return read_transfer_or_hold(body, std::nullopt); });
}

OrProblem<PayRequest> read_batch(const HttpRequest& request) {
  return read_call(request, read_many);
}

OrProblem<PayRequest> read_payment(const HttpRequest& request, Parties& parties) {
  return read_single(request, [&](const JsonValue& body) { return read_routed(body, parties); });
}

OrProblem<PayRequest> read_answers(const HttpRequest& request) {
  return read_call(request, read_all_answers);
}

OrProblem<PayRequest> read_cancellation(const HttpRequest& request) {
  return read_empty(request, CancelKey{});
}

OrProblem<PayRequest> read_capture(const HttpRequest& request, Position hold) {
  return read_single(request, [hold](const JsonValue& body) {
    Fields fields(body, {"amount"});
    CaptureHold capture{hold};
    if (fields.find("amount") != nullptr) capture.amount = fields.amount("amount");
    return fields.checked(capture);
  });
}

OrProblem<PayRequest> read_void(const HttpRequest& request, Position hold) {
  return read_empty(request, VoidHold{hold});
}

OrProblem<PayRequest> read_return(const HttpRequest& request, Position original) {
  return read_single(request, [original](const JsonValue& body) {
    Fields fields(body, {"amount", "code", "reference", "remittance"});
    return fields.checked(ReturnPayment{
        .amount = fields.amount("amount"),
        .reference = fields.reference(),
        .details = {.original = original, .code = fields.return_code(), .remittance = fields.remittance()}});
  });
}

OrProblem<PayRequest> read_opening(const HttpRequest& request) {
  return read_single(request, [](const JsonValue& body) {
    Fields fields(body, {"count", "reference"});
    const bool has_count = fields.find("count") != nullptr;
    return fields.checked(
        OpenOwnAccounts{has_count ? fields.count("count", limits::accounts_per_operation, "accounts") : 1,
                        fields.reference()});
  });
}

OrProblem<PayRequest> read_account_state(const HttpRequest& request, AccountId account) {
  return read_single(request, [account](const JsonValue& body) {
    Fields fields(body, {"state"});
    return fields.checked(SetAccountState{account, fields.account_state()});
  });
}

}  // namespace keelhold
