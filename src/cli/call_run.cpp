#include "cli/call_run.hpp"

#include "base/overloaded.hpp"
#include "cli/entry_words.hpp"
#include "cli/old_runs.hpp"
#include "cli/told_ids.hpp"
#include "client/core/returns.hpp"
#include "client/default_books.hpp"
#include "client/text_forms.hpp"
#include "client/untold_transfer.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold::cli {
namespace {

std::string_view noun_for(const CallOperation& operation) {
  constexpr std::array nouns{"transfer", "hold",       "capture",         "void",
                             "return",   "opening",    "change of state", "cancellation",
                             "payment",  "acceptance", "rejection"};
  static_assert(nouns.size() == std::variant_size_v<CallOperation>);
  return nouns.at(operation.index());
}

std::string success_in_words(const CallOperation& operation, const FilledIn& filled_in) {
  const auto money = [](std::string_view verb, const auto& payment) {
    return fmt::format("{} {} from account {} to account {}", verb, payment.amount, payment.debit,
                       payment.credit);
  };
  return std::visit(
      Overloaded{
          [&](const MakeTransfer& transfer) { return money("Moved", transfer); },
          [&](const PlaceHold& hold) { return money("Reserved a payment of", hold.transfer); },
          [&](const CaptureHold& /*capture*/) { return money("Moved", filled_in); },
          [&](const VoidHold& /*hold*/) {
            return fmt::format("Freed {} in account {}", filled_in.amount, filled_in.debit);
          },
          [&](const ReturnPayment& back) { return money("Returned", back); },
          [&](const OpenOwnAccounts& opening) {
            if (opening.count == 1) return fmt::format("Opened account {}", filled_in.credit);
            return fmt::format("Opened accounts {} to {}", filled_in.credit,
                               filled_in.credit + opening.count - 1);
          },
          [](const SetAccountState& change) {
            return fmt::format("Set account {} to {}", change.account, to_string(change.state));
          },
          [](const CancelKey& /*cancel*/) {
            return std::string("Cancelled: nothing has moved under that id, and nothing will");
          },
          [](const MakePayment& payment) {
            return fmt::format("Paid {} from account {} to routing number {}", payment.amount, payment.debit,
                               format_routing(payment.routing));
          },
          [&](const AcceptOffer& /*acceptance*/) { return money("Moved", filled_in); },
          [](const RejectOffer& rejection) { return fmt::format("Rejected offer {}", rejection.offer); },
      },
      operation);
}

std::string_view outcome_after(const StatementLine& end_of_offer) {
  return end_of_offer.entry.moves_money() ? "ok" : status_after(end_of_offer);
}

// One run of the command.
class CallRun {
 public:
  CallRun(const LocalGateways& local, ActingGateway& acting, BookId book, CallOperation operation,
          const Parties& parties, UntoldTransfer untold, Duration timeout, Output& output)
      : local_(local),
        acting_(acting),
        book_(book),
        operation_(std::move(operation)),
        untold_(std::make_shared<UntoldTransfer>(std::move(untold))),
        timeout_(timeout),
        deadline_(acting.client.now() + timeout),
        output_(output) {
    if (const auto* payment = std::get_if<MakePayment>(&operation_)) order_ = {*payment, parties};
  }

  Expected<> pay(const std::optional<std::string>& given_key, bool is_book_named);
  Expected<> ask_about(const std::string& name, const TransferName& told);

 private:
  Expected<> prepare(const std::string& key, BookPayer& payer);
  Expected<> check_is_default_book(const std::string& key);
  Expected<> refuse_to_repeat(const std::string& key, const PayAnswer& answer);
  Expected<> refuse_to_repeat_old_run(const OldRuns& runs);
  Expected<> report_earlier(const std::string& name, std::string_view outcome);
  Expected<> report_unsent(const std::string& name, const TransferName& told, const Format1Book& old);
  void forget_once_told() {
    output_.on_delivered = [untold = untold_] {
      untold->forget();
      return Expected<>{};
    };
  }
  void describe(const std::string& name, std::string_view outcome);
  Expected<> report_unknown(const std::string& name, std::string_view why);
  Expected<> report(const CallResult& result);
  bool is_open_offer(const CallResult& result) const {
    return order_ && order_->payment.wait_seconds > 0 && result.verdict == Verdict::ok;
  }
  std::optional<StatementLine> await_end(const CallResult& result);
  std::string reason_for(PayStatus status) const;

  const LocalGateways& local_;
  ActingGateway& acting_;
  BookId book_;
  CallOperation operation_;
  std::optional<PaymentOrder> order_;  // if that is a payment, before it was sealed
  std::shared_ptr<UntoldTransfer> untold_;
  Duration timeout_;
  Time deadline_;
  Output& output_;
};

Expected<> CallRun::pay(const std::optional<std::string>& given_key, bool is_book_named) {
  const auto noted = untold_->key();
  if (!given_key) KEELHOLD_TRY(noted);
  const std::optional<std::string> known_key = given_key ? given_key : *noted;
  auto& [client, gateway, payments] = acting_;
  const auto date = known_key ? date_of_key(*known_key) : std::nullopt;
  BookPayer& payer = gateway.open_book({.book = book_,
                                        .reach = max_key_lead,
                                        .has_only_new_keys = !known_key,
                                        .keys_never_expire = true,
                                        .keys_begin = date ? *date - max_key_lead : Time{},
                                        .checks_old_keys = true});
  if (given_key && !is_book_named && !UntoldTransfer::is_noted(local_.state_directory(), book_, *given_key))
    KEELHOLD_TRY(check_is_default_book(*given_key));
  client.run_until(gateway, [&] { return payer.refusal() != PayStatus::not_ready; }, deadline_);
  if (const auto refusal = payer.refusal(); refusal && !known_key) {
    return failure("the {} was not sent, and never will be: {}", noun_for(operation_), reason_for(*refusal));
  }
  const bool is_noted = known_key && noted && *noted == known_key;
  if (const BookReading* book = payer.book(); book != nullptr && !is_noted) {
    const auto runs = OldRuns::open(local_, book_, book->format1);
    KEELHOLD_TRY(runs);
    KEELHOLD_TRY(given_key ? runs->check_is_new(*given_key) : refuse_to_repeat_old_run(*runs));
  }
  const std::string key = known_key.value_or(new_dated_key(client.loop()));
  KEELHOLD_TRY(prepare(key, payer));
  if (!known_key) KEELHOLD_TRY(untold_->note(key));
  PayAnswer answer;
  bool is_answered = false;
  payer.pay({.key = key, .operations = {operation_}}, never, [&](PayAnswer told) {
    answer = std::move(told);
    is_answered = true;
  });
  payer.repeat_while_reading_back([&] {
    return acting_.client.run_until(
        acting_.gateway, [&] { return is_answered; }, std::exchange(deadline_, deadline_ + timeout_));
  });

  if (order_) payments.reconcile(*order_, operation_, answer);
  const bool is_verdict = is_final(answer.status) && answer.status != PayStatus::other_form;
  if (is_verdict && (!given_key || is_noted)) forget_once_told();
  // The call has been signed, so a door can still have it executed once the key has the right.
  if (answer.status == PayStatus::no_right) return report_unknown(key, reason_for(answer.status));
  if (known_key && !given_key) return refuse_to_repeat(key, answer);
  const bool cancels = std::holds_alternative<CancelKey>(operation_);
  if (answer.status == (cancels ? PayStatus::discarded : PayStatus::decided)) return report(answer.result);
  if (answer.status == PayStatus::already_decided) {
    describe(key, "already_decided");
    return failure("id {} has a verdict already: repeat its command with this --id to learn it", key);
  }
  if (answer.status == PayStatus::other_contents) {
    describe(key, "id_conflict");
    return failure("id {} belongs to another transfer, which may have paid; this run moved nothing", key);
  }
  if (answer.status == PayStatus::other_form) {
    describe(key, "unknown");
    return failure(
        "id {} was first sent in another case, or in quotation marks, and may have paid: repeat it in that "
        "form",
        key);
  }
  if (answer.status == PayStatus::discarded) {
    describe(key, "discarded");
    return failure("id {} was cancelled: it moved nothing and never will", key);
  }
  return report_unknown(key, reason_for(answer.status));
}

// What version 3 adds takes a member that is listed, and a payment takes an envelope.
Expected<> CallRun::prepare(const std::string& key, BookPayer& payer) {
  if (!needs_version_3(operation_)) return {};
  auto ready = acting_.await<std::monostate>(
      [&](auto done) { acting_.payments.directory().check_listed(deadline_, std::move(done)); });
  if (ready && order_) {
    const KeyDigest call = key_digest(local_.cluster().ledger_id(), book_, key);
    ready = acting_
                .await<MakePayment>([&](auto done) {
                  acting_.payments.seal_or_recall(*order_, payer, call, deadline_, std::move(done));
                })
                .map([this](MakePayment sealed) {
                  operation_ = std::move(sealed);
                  return std::monostate{};
                });
  }
  if (!ready) return failure("this run sent nothing: {}", explain(ready.error(), acting_.gateway));
  return {};
}

// Until an offer's end has been told, an equal run must not make another.
std::optional<StatementLine> CallRun::await_end(const CallResult& result) {
  const auto end = acting_.await<StatementLine>([&](auto done) {
    acting_.payments.offers().await_end(
        result.position, acting_.client.now() + limits::max_offer_wait + timeout_, std::move(done));
  });
  if (end) return *end;
  output_.on_delivered = [] { return Expected<>{}; };
  return std::nullopt;
}

// HTTP keeps a key that comes with no book in the default one, and the commands keep it in their gateway's.
// If those differ, either may have it.
Expected<> CallRun::check_is_default_book(const std::string& key) {
  const auto read = acting_.await<Readings>(
      [&](auto done) { acting_.gateway.read({ReadMember{}, ReadBook{book_}}, deadline_, std::move(done)); });
  if (!read) {
    describe(key, "unknown");
    return failure("the outcome is unknown ({}); this run sent nothing, so run it again",
                   explain(read.error(), acting_.gateway));
  }
  const auto usual =
      find_default_book(local_.state_directory().parent_path(), book_,
                        std::get<MemberReading>(read->reads.at(0)), std::get<BookReading>(read->reads.at(1)));
  KEELHOLD_TRY(usual);
  if (usual->is_in_doubt) {
    return failure(
        "nothing was sent, since this ledger was upgraded from format 1, and no file default-books says "
        "which "
        "book is the default: name the key's book with --book");
  }
  if (usual->id == book_) return {};
  return failure(
      "nothing was sent, since this key may be in either of two books, and would pay once in each. Give "
      "--book "
      "{0} for a new key or one that went to HTTP's default, or --book {1} for one that a command sent as "
      "gateway {1} without --book",
      usual->id, book_);
}

Expected<> CallRun::refuse_to_repeat(const std::string& key, const PayAnswer& answer) {
  if (answer.status == PayStatus::decided && is_open_offer(answer.result)) {
    const auto end = await_end(answer.result);
    return report_earlier(std::to_string(answer.result.id), end ? outcome_after(*end) : "unknown");
  }
  if (answer.status == PayStatus::decided)
    return report_earlier(std::to_string(answer.result.id), to_string(answer.result.verdict));
  if (answer.status == PayStatus::other_contents) return report_earlier(key, "id_conflict");
  return report_earlier(key, answer.status == PayStatus::discarded ? "discarded" : "unknown");
}

Expected<> CallRun::refuse_to_repeat_old_run(const OldRuns& runs) {
  const auto* transfer = std::get_if<MakeTransfer>(&operation_);
  if (transfer == nullptr) return {};
  const auto untold = runs.untold(acting_, *transfer, deadline_);
  if (!untold) {
    return failure("the transfer was not sent, and never will be: {}",
                   explain(untold.error(), acting_.gateway));
  }
  for (const JournalEntry& entry : *untold) {
    if (untold_->is_old_verdict_told(entry.id)) continue;
    output_.on_delivered = [marks = untold_, id = entry.id] {
      marks->mark_old_verdict_told(id);
      return Expected<>{};
    };
    return report_earlier(std::to_string(entry.id), to_string(verdict_of(entry.outcome)));
  }
  return {};
}

Expected<> CallRun::report_earlier(const std::string& name, std::string_view outcome) {
  std::string_view advice = "It moved nothing, so you may run this again";
  if (outcome == "ok") advice = "Run this again only if you mean a second payment";
  if (outcome == "id_conflict")
    advice =
        "That id was sent with other contents, and may have paid, so see the statement before you run this "
        "again";
  if (outcome == "unknown") advice = "Run this again to learn its outcome";
  output_.json = {{"gateway", book_}, {"earlier", {{"id", name}, {"outcome", outcome}}}};
  return failure(
      "nothing new was sent, since an earlier run never told the verdict on an equal {}: id {}, which "
      "is {}. {}",
      noun_for(operation_), name, outcome, advice);
}

// For a name of two numbers that no entry bears.
Expected<> CallRun::report_unsent(const std::string& name, const TransferName& told, const Format1Book& old) {
  const auto runs = OldRuns::open(local_, book_, old);
  KEELHOLD_TRY(runs);
  const bool is_void = runs->was_never_sent(told);
  describe(name, is_void ? "void" : "unknown");
  if (is_void) return failure("id {} was never sent: it moved nothing and never will", name);
  return failure(
      "the outcome is unknown here, since id {0} may be an HTTP gateway's: ask it with GET /v1/transfers/{0}",
      name);
}

Expected<> CallRun::ask_about(const std::string& name, const TransferName& told) {
  if (told.check != 0) {
    const auto read = acting_.await<Readings>(
        [&](auto done) { acting_.gateway.read({ReadBook{book_}}, deadline_, std::move(done)); });
    if (!read) return report_unknown(name, explain(read.error(), acting_.gateway));
    const auto* book = std::get_if<BookReading>(&read->reads.front());
    if (book == nullptr) return failure("{}", reason_for(PayStatus::wrong_book));
    if (told.number > book->format1.last_id) return report_unsent(name, told, book->format1);
  }
  const auto found = acting_.await<PlacedEntry>(
      [&](auto done) { acting_.gateway.look_up(book_, told.number, deadline_, std::move(done)); });
  if (!found && found.error() == ReadError::not_found) {
    return failure("the ledger has no id {} of gateway {} so far", name, book_);
  }
  if (!found) return report_unknown(name, explain(found.error(), acting_.gateway));

  if (!is_verdict_on(told, found->entry)) {
    describe(name, "unknown");
    return failure("the outcome is unknown: {}", why_no_verdict(told));
  }
  if (const auto* old = std::get_if<JournalEntry>(&found->entry)) {
    if (CallOperation(MakeTransfer{old->debit, old->credit, old->amount, old->reference}) == operation_) {
      return report({.id = told.number, .position = found->position, .verdict = verdict_of(old->outcome)});
    }
  } else if (const auto entry = decode_view(std::get<EntryView>(found->entry))) {
    const auto recorded = operation_of(*entry);
    if (recorded && (order_ ? acting_.payments.is_same(*order_, *recorded) : recorded == operation_)) {
      operation_ = *recorded;
      const Digest& ledger = acting_.client.trust().cluster().ledger_id();
      const auto noted = untold_->key().value_or(std::nullopt);
      if (noted && key_digest(ledger, book_, *noted) == entry->first.key) forget_once_told();
      return report(result_in(found->position, *entry));
    }
  }
  describe(name, "id_conflict");
  output_.json["position"] = found->position;
  return failure(
      "id {} belongs to another transfer, at journal position {}, which may have paid; this run moved "
      "nothing",
      told.number, found->position);
}

void CallRun::describe(const std::string& name, std::string_view outcome) {
  output_.json = {{"gateway", book_}, {"id", name}, {"outcome", outcome}};
  if (outcome == "unknown" || outcome == "discarded") output_.json["status"] = outcome;
  if (const auto* sent = std::get_if<MakeTransfer>(&operation_))
    output_.json.update({{"debit", sent->debit}, {"credit", sent->credit}, {"amount", sent->amount}});
}

Expected<> CallRun::report_unknown(const std::string& name, std::string_view why) {
  describe(name, "unknown");
  return failure(
      "the outcome is unknown ({}); it may yet settle, so ask again with --gateway {} --book {} --id {}", why,
      acting_.gateway.id(), book_, name);
}

Expected<> CallRun::report(const CallResult& result) {
  const std::string name = std::to_string(result.id);
  const auto end = is_open_offer(result) ? await_end(result) : std::nullopt;
  if (is_open_offer(result) && !end) return report_unknown(name, reason_for(PayStatus::unknown));
  describe(name, end ? outcome_after(*end) : to_string(result.verdict));
  output_.json.update(as_in_http([&](JsonObject& json) {
    add_verdict(json, operation_, result, 0);
    add_parties(json, acting_.payments, operation_);
    if (end) add_end_of_offer(json, *end);
  }));
  if (end && !end->entry.moves_money()) {
    const bool has_code = output_.json.contains("code");
    return failure("{}{}, so nothing moved (id {}, journal position {})", status_after(*end),
                   has_code ? " as " + output_.json["code"].get<std::string>() : "", result.id,
                   result.position);
  }
  if (order_ && result.verdict == Verdict::wrong_member) {
    return failure(
        "declined: wrong_member, since no member has routing number {} (id {}, journal position {})",
        format_routing(order_->payment.routing), result.id, result.position);
  }
  if (result.time == Time{}) output_.json.erase("time");  // of format 1
  if (result.verdict != Verdict::ok) {
    return failure("declined: {} (id {}, journal position {})", to_string(result.verdict), result.id,
                   result.position);
  }
  output_.say("{} (gateway {}, id {}, journal position {}).",
              success_in_words(operation_, result.filled_in.empty() ? FilledIn() : result.filled_in.front()),
              book_, result.id, result.position);
  return {};
}

std::string CallRun::reason_for(PayStatus status) const {
  if (status == PayStatus::dated_ahead) return "the id's date is over a minute ahead of a clock";
  if (status == PayStatus::wrong_book) return fmt::format("this member has no open book {}", book_);
  if (status == PayStatus::no_right)
    return fmt::format("the key of gateway {} lacks the right `{}`", acting_.gateway.id(),
                       right_needed_for(operation_));
  const bool is_refused = status == PayStatus::not_admitted;
  return explain(is_refused ? ReadError::not_admitted : ReadError::unavailable, acting_.gateway);
}

// A noted run may have paid it already, so a failure here says nothing about that.
Expected<> complete(ReturnPayment& back, ActingGateway& acting, Duration timeout) {
  auto whole = acting.await<ReturnPayment>([&](auto done) {
    complete_return(acting.gateway, back, acting.client.now() + timeout, std::move(done));
  });
  if (!whole && whole.error() == ReadError::not_found)
    return failure("position {} has no settled transfer or capture to this member, in format 3",
                   back.details.original);
  if (!whole)
    return failure("this run sent nothing, since it cannot read the original: {}",
                   explain(whole.error(), acting.gateway));
  back = std::move(*whole);
  return {};
}

}  // namespace

Expected<> make_call(const CallOptions& options, AccountId account, CallOperation operation, Output& output) {
  const std::string name = options.id.value_or("");
  const auto told = TransferName::parse(name);
  if (options.id && (told ? told->number == 0 : !date_of_key(name))) {
    return failure("--id takes an id as it was told, such as 17, or a UUIDv7");
  }
  if (told && std::holds_alternative<CancelKey>(operation))
    return failure("only an --id that is a UUIDv7 can be cancelled");
  const auto local = options.open();
  KEELHOLD_TRY(local);
  const auto acting = options.act_for(*local, account);
  KEELHOLD_TRY(acting);
  if (auto* back = std::get_if<ReturnPayment>(&operation))
    KEELHOLD_TRY(complete(*back, **acting, options.timeout()));
  const BookId book = options.book.value_or((*acting)->gateway.id());
  // An envelope is sealed under the call's key, so its contents stand in for it here.
  CallOperation contents = operation;
  if (auto* payment = std::get_if<MakePayment>(&contents)) payment->envelope = encode(options.parties);
  auto untold = UntoldTransfer::lock(local->state_directory(), book, contents, options.timeout());
  KEELHOLD_TRY(untold);
  CallRun run(*local, **acting, book, std::move(operation), options.parties, std::move(*untold),
              options.timeout(), output);
  return told ? run.ask_about(name, *told) : run.pay(options.id, options.book.has_value());
}

}  // namespace keelhold::cli
