// The endpoints that make a call under an Idempotency-Key.

#include "client/core/returns.hpp"
#include "gateway/call_requests.hpp"
#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold {
namespace {

enum class Shape : u8 { single, batch };

struct PendingCall {
  Exchange exchange;
  PayRequest request;
  Shape shape;
  Time arrived;
};

// `add` writes the answer about the operation with that index.
JsonObject body_of(const PendingCall& call, const auto& add) {
  JsonObject body = new_json_object();
  if (call.shape == Shape::single) {
    add(body, 0);
    return body;
  }
  constexpr std::size_t usual_fields = 9;
  const std::size_t count = call.request.operations.size();
  JsonArray& transfers = body["transfers"].emplace_array();
  transfers.reserve(count);
  for (std::size_t index = 0; index < count; ++index) add(append_object(transfers, usual_fields), index);
  return body;
}

HttpResponse final_response(const JsonObject& body, bool is_replay) {
  HttpResponse response = json_response(body);
  if (is_replay) response.headers["Idempotent-Replayed"] = "true";
  return response;
}

HttpResponse tell_verdicts(const PendingCall& call, const PayAnswer& answer) {
  Backend& backend = call.exchange.backend;
  const bool is_discarded = answer.status == PayStatus::discarded;
  const CallOperation cancellation = CancelKey{};
  const JsonObject body = body_of(call, [&](JsonObject& json, std::size_t index) {
    if (is_discarded) index = 0;
    const CallOperation& operation = is_discarded ? cancellation : call.request.operations[index];
    add_verdict(json, operation, answer.result, index);
    if (!answer.is_replay)
      ++backend.traffic.first_answers[status_of(operation, answer.result.verdict_of(index))];
  });
  if (const auto trace = answer.is_replay ? nullptr : backend.gateway.trace_of_call(call.arrived))
    backend.traffic.stages.add(*trace);
  return final_response(body, answer.is_replay);
}

HttpResponse tell_unknown(const PendingCall& call) {
  Backend& backend = call.exchange.backend;
  const PayRequest& request = call.request;
  const KeyDigest key = key_digest(backend.cluster.ledger_id(), *call.exchange.book, request.key);
  const TransferName first = TransferName::pending(key, request.atomic, request.operations);
  const std::string trouble = backend.gateway.trouble();
  backend.traffic.first_answers["unknown"] += request.operations.size();
  return unknown_response(body_of(call, [&](JsonObject& json, std::size_t index) {
    add_unknown(json, {first.number, first.check + index}, trouble);
  }));
}

HttpResponse ask_to_retry(ProblemType type, std::string_view why) {
  return refusal(
      {type,
       fmt::format("{}. It may have been paid: retry with the same key, here or at another gateway.", why)});
}

HttpResponse response_to(const PendingCall& call, const PayAnswer& answer) {
  const Backend& backend = call.exchange.backend;
  switch (answer.status) {
    case PayStatus::decided:
    case PayStatus::discarded:
      return tell_verdicts(call, answer);
    case PayStatus::other_contents:
      return refusal(
          {problems::key_reused, "Use a new key for a new payment. This one stands for another request."});
    case PayStatus::already_decided:
      return refusal({problems::already_decided, "Repeat the original request to learn its verdict."});
    case PayStatus::other_form:
      return refusal(
          {problems::bad_key,
           "This key was first sent in another form: with or without quotation marks, or as a UUID in "
           "another case. It may have paid, so repeat it in that form to learn its verdict."});
    case PayStatus::malformed:
      return refusal({problems::bad_field, "Send less in one request.", "#"});
    case PayStatus::not_ready:
      return ask_to_retry(
          problems::unavailable,
          fmt::format("This gateway has not yet read the book's keys back to this one's age ({})",
                      backend.gateway.trouble()));
    case PayStatus::busy:
      return ask_to_retry(problems::unavailable,
                          fmt::format("Too many transfers are waiting ({})", backend.gateway.trouble()));
    case PayStatus::dated_ahead:
      return ask_to_retry(
          problems::key_dated_ahead,
          "This UUIDv7 is over a minute ahead of the gateway's clock or the ledger's, so check yours");
    case PayStatus::not_admitted:
      return ask_to_retry(problems::unavailable, "The cluster does not admit this gateway's key");
    case PayStatus::wrong_book:
      return backend.failed(ReadError::wrong_book);
    case PayStatus::may_be_old:  // never here, since Books looks in the outbox
    case PayStatus::unknown:
      break;
  }
  return tell_unknown(call);
}

HttpResponse response_to(const PendingCall& call, const std::vector<FinalVerdict>& verdicts) {
  const auto is_decided = [](const FinalVerdict& verdict) {
    const auto* old = std::get_if<OldEntry>(&verdict);
    return old != nullptr && !is_old_discard(old->entry);
  };
  if (std::holds_alternative<CancelKey>(call.request.operations.front()) &&
      std::ranges::any_of(verdicts, is_decided))
    return response_to(call, PayAnswer{PayStatus::already_decided});
  return final_response(
      body_of(call, [&](JsonObject& json, std::size_t index) { add_verdict(json, verdicts.at(index)); }),
      true);
}

using SharedCall = std::shared_ptr<PendingCall>;

void pay(const SharedCall& call, const Book& book) {
  book.pay(call->request, call->exchange.deadline, [call](const OrProblem<CallAnswer>& answer) {
    if (!answer) return call->exchange.respond(refusal(answer.error()));
    call->exchange.respond(std::visit([&](const auto& given) { return response_to(*call, given); }, *answer));
  });
}

// A position never names another original, so a retry at any gateway is completed to the same call.
void complete_and_pay_return(const SharedCall& call, const Book& book) {
  Gateway& gateway = call->exchange.backend.gateway;
  auto go_on = [call, &book, &gateway, admissions = book.payer.admissions()](ReadReply<ReturnPayment> whole) {
    const Respond& respond = call->exchange.respond;
    if (!whole && whole.error() == ReadError::not_found) {
      return respond(
          refusal({problems::not_found,
                   "No settled transfer or capture to this member is at that position. A payment from "
                   "before the upgrade to format 3 cannot be returned: pay it back by a transfer."}));
    }
    if (!whole && whole.error() == ReadError::not_admitted)
      return respond(response_to(*call, PayAnswer{PayStatus::not_admitted}));
    if (!whole) {
      return respond(
          ask_to_retry(problems::unavailable,
                       fmt::format("The original could not be read in time ({})", gateway.trouble())));
    }
    // A request that has waited through a revocation may be a thief's.
    if (book.payer.admissions() != admissions)
      return respond(ask_to_retry(problems::unavailable, "This gateway has been admitted anew"));
    call->request.operations.front() = std::move(*whole);
    pay(call, book);
  };
  complete_return(gateway, std::get<ReturnPayment>(call->request.operations.front()), call->exchange.deadline,
                  std::move(go_on));
}

void make_call(OrProblem<PayRequest> request, Shape shape, Exchange exchange,
               void (*send)(const SharedCall&, const Book&) = pay) {
  if (!request) return exchange.respond(refusal(request.error()));
  Backend& backend = exchange.backend;
  const auto call = std::make_shared<PendingCall>(
      PendingCall{std::move(exchange), std::move(*request), shape, backend.runtime.now()});
  backend.books.open(*call->exchange.book, call->exchange.deadline,
                     [call, send](const OrProblem<const Book*>& book) {
                       if (!book) return call->exchange.respond(refusal(book.error()));
                       send(call, **book);
                     });
}

}  // namespace

void post_transfer(const HttpRequest& request, Exchange exchange) {
  make_call(read_transfer(request), Shape::single, std::move(exchange));
}

void post_batch(const HttpRequest& request, Exchange exchange) {
  make_call(read_batch(request), Shape::batch, std::move(exchange));
}

void post_cancellation(const HttpRequest& request, Exchange exchange) {
  make_call(read_cancellation(request), Shape::single, std::move(exchange));
}

void post_capture(const HttpRequest& request, Exchange exchange) {
  const Position hold = exchange.name.number;
  make_call(read_capture(request, hold), Shape::single, std::move(exchange));
}

void post_void(const HttpRequest& request, Exchange exchange) {
  const Position hold = exchange.name.number;
  make_call(read_void(request, hold), Shape::single, std::move(exchange));
}

void post_return(const HttpRequest& request, Exchange exchange) {
  const Position original = exchange.name.number;
  make_call(read_return(request, original), Shape::single, std::move(exchange), complete_and_pay_return);
}

void post_accounts(const HttpRequest& request, Exchange exchange) {
  make_call(read_opening(request), Shape::single, std::move(exchange));
}

void post_account_state(const HttpRequest& request, Exchange exchange) {
  const AccountId account = exchange.name.number;
  make_call(read_account_state(request, account), Shape::single, std::move(exchange));
}

}  // namespace keelhold
