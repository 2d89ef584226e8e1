// The endpoints that make a call under an Idempotency-Key.

#include "client/core/returns.hpp"
#include "gateway/call_requests.hpp"
#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold {
namespace {

enum class Shape : u8 { single, batch, answers };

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
  JsonArray& transfers = body[call.shape == Shape::batch ? "transfers" : "answers"].emplace_array();
  transfers.reserve(count);
  for (std::size_t index = 0; index < count; ++index) add(append_object(transfers, usual_fields), index);
  return body;
}

HttpResponse final_response(const JsonObject& body, bool is_replay) {
  HttpResponse response = json_response(body);
  if (is_replay) response.headers["Idempotent-Replayed"] = "true";
  return response;
}

// `end` is that of the offer that the call has placed.
HttpResponse tell_verdicts(const PendingCall& call, const PayAnswer& answer,
                           const StatementLine* end = nullptr) {
  Backend& backend = call.exchange.backend;
  const bool is_discarded = answer.status == PayStatus::discarded;
  const CallOperation cancellation = CancelKey{};
  const JsonObject body = body_of(call, [&](JsonObject& json, std::size_t index) {
    if (is_discarded) index = 0;
    const CallOperation& operation = is_discarded ? cancellation : call.request.operations[index];
    add_verdict(json, operation, answer.result, index);
    add_parties(json, backend.payments, operation);
    if (end != nullptr) add_end_of_offer(json, *end);
    if (!answer.is_replay)
      ++backend.traffic.first_answers[status_of(operation, answer.result.verdict_of(index))];
  });
  if (const auto trace = answer.is_replay ? nullptr : backend.gateway.trace_of_call(call.arrived))
    backend.traffic.stages.add(*trace);
  return final_response(body, answer.is_replay);
}

HttpResponse tell_unknown(const PendingCall& call, std::string_view why = {}) {
  Backend& backend = call.exchange.backend;
  const PayRequest& request = call.request;
  const KeyDigest key = key_digest(backend.cluster.ledger_id(), *call.exchange.book, request.key);
  const TransferName first = TransferName::pending(key, request.atomic, request.operations);
  const std::string trouble = why.empty() ? backend.gateway.trouble() : std::string(why);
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

HttpResponse refuse_for_rights(const PendingCall& call) {
  return refusal(
      {problems::no_right,
       fmt::format("The ledger does not give this gateway's key the right `{}`: see /v1/rights. {}",
                   right_needed_for(call.request.operations.front()), keep_the_key)});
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
    case PayStatus::no_right:
      return tell_unknown(call,
                          fmt::format("this gateway's key lacks the right `{}`, and the request can still "
                                      "execute if it gets that",
                                      right_needed_for(call.request.operations.front())));
    case PayStatus::not_signed:
      return refuse_for_rights(call);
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

void respond_to(const SharedCall& call, const OrProblem<CallAnswer>& answer) {
  if (!answer) return call->exchange.respond(refusal(answer.error()));
  call->exchange.respond(std::visit([&](const auto& given) { return response_to(*call, given); }, *answer));
}

void pay(const SharedCall& call, const Book& book) {
  book.pay(call->request, call->exchange.deadline,
           [call](const OrProblem<CallAnswer>& answer) { respond_to(call, answer); });
}

// For a call that had to read the ledger first. If that has failed, this answers the request.
template <class Value>
bool may_go_on(const PendingCall& call, const ReadReply<Value>& read, const Book& book, u64 admissions) {
  const Backend& backend = call.exchange.backend;
  // A request that has waited through a revocation may be a thief's.
  if (read && book.payer.admissions() == admissions) return true;
  if (read) {
    call.exchange.respond(ask_to_retry(problems::unavailable, "This gateway has been admitted anew"));
  } else if (read.error() == ReadError::not_admitted) {
    call.exchange.respond(response_to(call, PayAnswer{PayStatus::not_admitted}));
  } else if (read.error() == ReadError::unavailable || read.error() == ReadError::busy) {
    call.exchange.respond(
        ask_to_retry(problems::unavailable,
                     fmt::format("What it names could not be read in time ({})", backend.gateway.trouble())));
  } else {
    Problem why = problem_of(read.error(), backend.gateway.trouble());
    why.detail = fmt::format("{} {}", why.detail, keep_the_key);
    call.exchange.respond(refusal(why));
  }
  return false;
}

// Each request that waits has a connection. So payees that are silent get at most three quarters of those,
// and one gets at most half of what is left of that.
void await_end(const SharedCall& call, const MakePayment& offer, const PayAnswer& answer) {
  Backend& backend = call->exchange.backend;
  auto& awaited = backend.awaited_payees;
  if (awaited.size() + awaited.count(offer.routing) >= std::max<std::size_t>(backend.connections * 3 / 4, 1))
    return call->exchange.respond(
        tell_unknown(*call, "the offer is placed, and too many requests wait for its payee"));
  auto tell = [call, answer, &awaited,
               place = awaited.insert(offer.routing)](const ReadReply<StatementLine>& end) {
    awaited.erase(place);
    call->exchange.respond(end ? tell_verdicts(*call, answer, &*end) : tell_unknown(*call));
  };
  backend.payments.offers().await_end(answer.result.position,
                                      call->exchange.deadline + std::chrono::seconds(offer.wait_seconds),
                                      std::move(tell));
}

void pay_sealed(const SharedCall& call, const Book& book, const PaymentOrder& order) {
  book.pay(call->request, call->exchange.deadline, [call, order](OrProblem<CallAnswer> told) {
    auto* answer = told ? std::get_if<PayAnswer>(&*told) : nullptr;
    if (answer == nullptr) return respond_to(call, told);
    call->exchange.backend.payments.reconcile(order, call->request.operations.front(), *answer);
    const bool is_placed = answer->status == PayStatus::decided && answer->result.verdict == Verdict::ok;
    if (is_placed && order.payment.wait_seconds > 0) return await_end(call, order.payment, *answer);
    respond_to(call, told);
  });
}

void seal_and_pay(const SharedCall& call, const Book& book, const Parties& parties) {
  Backend& backend = call->exchange.backend;
  const PaymentOrder order{std::get<MakePayment>(call->request.operations.front()), parties};
  backend.payments.seal_or_recall(
      order, book.payer, key_digest(backend.cluster.ledger_id(), book.id, call->request.key),
      call->exchange.deadline,
      [call, &book, order, admissions = book.payer.admissions()](ReadReply<MakePayment> sealed) {
        if (!may_go_on(*call, sealed, book, admissions)) return;
        call->request.operations.front() = std::move(*sealed);
        pay_sealed(call, book, order);
      });
}

// Under version 2 the ledger would refuse the whole command, with the other calls in it.
void answer_if_listed(const SharedCall& call, const Book& book) {
  call->exchange.backend.payments.directory().check_listed(
      call->exchange.deadline,
      [call, &book, admissions = book.payer.admissions()](const ReadReply<std::monostate>& listed) {
        if (may_go_on(*call, listed, book, admissions)) pay(call, book);
      });
}

HttpResponse refuse_original(bool is_written) {
  const std::string_view what = "No settled transfer or capture to this member is at that position";
  if (!is_written) return refusal({problems::not_found, fmt::format("{} so far. {}", what, keep_the_key)});
  return refusal(
      {.type = problems::not_found,
       .detail = fmt::format("{}. A payment from before the upgrade to format 3 cannot be returned: "
                             "pay it back by a transfer.",
                             what),
       .is_final = true});
}

// A position never names another original, so a retry at any gateway is completed to the same call. But one
// that is not yet written may get an original, so a refusal is final only below a size known beforehand.
void complete_and_pay(const SharedCall& call, const Book& book, u64 admissions, Position journal_size) {
  Gateway& gateway = call->exchange.backend.gateway;
  const auto& back = std::get<ReturnPayment>(call->request.operations.front());
  const Position original = back.details.original;
  auto look_again = [=, &book](const ReadReply<Readings>& now) {
    if (!may_go_on(*call, now, book, admissions)) return;
    if (original < now->position) return complete_and_pay(call, book, admissions, now->position);
    call->exchange.respond(refuse_original(false));
  };
  auto go_on = [=, &book, &gateway](ReadReply<ReturnPayment> whole) {
    if (!whole && whole.error() == ReadError::not_found) {
      if (original < journal_size) return call->exchange.respond(refuse_original(true));
      return gateway.read({ReadMember{}}, call->exchange.deadline, look_again);
    }
    if (!may_go_on(*call, whole, book, admissions)) return;
    call->request.operations.front() = std::move(*whole);
    pay(call, book);
  };
  complete_return(gateway, back, call->exchange.deadline, std::move(go_on));
}

void complete_and_pay_return(const SharedCall& call, const Book& book) {
  complete_and_pay(call, book, book.payer.admissions(), book.payer.position());
}

template <class Send = void (*)(const SharedCall&, const Book&)>
void make_call(OrProblem<PayRequest> request, Shape shape, Exchange exchange, Send send = pay) {
  if (!request) return exchange.respond(refusal(request.error()));
  Backend& backend = exchange.backend;
  const auto call = std::make_shared<PendingCall>(
      PendingCall{std::move(exchange), std::move(*request), shape, backend.runtime.now()});
  backend.books.open(*call->exchange.book, call->exchange.deadline,
                     [call, send = std::move(send)](const OrProblem<const Book*>& book) {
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

void post_payment(const HttpRequest& request, Exchange exchange) {
  Parties parties;
  auto payment = read_payment(request, parties);
  make_call(std::move(payment), Shape::single, std::move(exchange),
            [parties = std::move(parties)](const SharedCall& call, const Book& book) {
              seal_and_pay(call, book, parties);
            });
}

void post_answers(const HttpRequest& request, Exchange exchange) {
  make_call(read_answers(request), Shape::answers, std::move(exchange), answer_if_listed);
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
