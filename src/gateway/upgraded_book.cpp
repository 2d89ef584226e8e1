#include "gateway/upgraded_book.hpp"

#include "gateway/old_entries.hpp"

namespace keelhold {
namespace {

using Step = OldKeyRuling::Step;

CallOperation as_operation(const OldPayment& payment) {
  return MakeTransfer{payment.debit, payment.credit, payment.amount, payment.reference};
}

// Nothing for a cancellation. A request that format 1 could not have held gets an empty list, which matches
// no key's.
std::optional<std::vector<OldPayment>> as_old_payments(const PayRequest& request) {
  if (std::holds_alternative<CancelKey>(request.operations.front())) return std::nullopt;
  std::vector<OldPayment> payments;
  for (const CallOperation& operation : request.operations) {
    const auto* transfer = std::get_if<MakeTransfer>(&operation);
    if (request.atomic || transfer == nullptr || transfer->details != PaymentDetails())
      return std::vector<OldPayment>();
    payments.push_back({transfer->debit, transfer->credit, transfer->amount, transfer->reference});
  }
  return payments;
}

std::vector<FinalVerdict> verdicts_in(const OldKeyRuling& ruling, const OldKey& key) {
  Position end = 0;
  for (const auto& entry : ruling.verdicts) end = entry ? std::max(end, entry->position) : end;
  std::vector<FinalVerdict> verdicts;
  for (const auto& entry : ruling.verdicts) {
    const OldTransfer& last = key.transfers.at(verdicts.size()).back();
    verdicts.push_back(entry ? FinalVerdict(*entry) : UnpaidRest{{last.id, last.origin}, end});
  }
  return verdicts;
}

}  // namespace

OldBook UpgradedBook::old_book() const {
  return {payer_.book()->format1.last_id, cluster_.id(), payer_.book()->admissions};
}

void UpgradedBook::find_in_new_journal(std::string_view key, Time deadline, OnRead<RecordedCall> done) {
  const KeyDigest digest = key_digest(cluster_.ledger_id(), book_, key);
  payer_.find(TransferName::pending(digest, false, {}).key_prefix(), deadline,
              [digest, done = std::move(done)](ReadReply<RecordedCall> call) {
                // A thief of a signing key can write another digest with the same start.
                if (call && call->key != digest) return done(tl::unexpected(ReadError::unavailable));
                done(std::move(call));
              });
}

void UpgradedBook::pay(PayRequest request, Time deadline, OnCallAnswer done) {
  const auto attempt =
      std::make_shared<Attempt>(Attempt{std::move(request), deadline, std::move(done), payer_.admissions()});
  old_keys_.find(attempt->request.key, deadline, [this, attempt](const OrProblem<OldKeyMatch>& match) {
    if (!match) return attempt->done(tl::unexpected(match.error()));
    if (match->has_other_form) return attempt->done(PayAnswer{PayStatus::other_form});
    if (!match->key) return forward(attempt);
    attempt->request.is_old_key = true;
    fetch_old_entries(gateway_, book_, *match->key, old_book(), attempt->deadline,
                      [this, attempt, key = *match->key](ReadReply<OldEntries> entries) {
                        if (!entries) return attempt->done(PayAnswer{PayStatus::unknown});
                        follow_rules(attempt, key, std::move(*entries));
                      });
  });
}

// The payer looks in the new journal by itself before it pays or cancels, so only a refusal must look first.
void UpgradedBook::follow_rules(const Shared& attempt, const OldKey& key, OldEntries entries) {
  OldKeyRequest request{as_old_payments(attempt->request), std::move(entries)};
  const OldKeyRuling ruling = rule_on(key, old_book(), request);
  if (ruling.step == Step::tell_old_verdicts) return attempt->done(verdicts_in(ruling, key));
  if (ruling.step == Step::pay) return forward(attempt);
  if (ruling.step == Step::cancel) return cancel(attempt);
  request.is_in_new_journal = true;
  if (rule_on(key, old_book(), request).step == Step::refuse_as_reused)
    return attempt->done(PayAnswer{PayStatus::other_contents});
  find_in_new_journal(
      attempt->request.key, attempt->deadline, [this, attempt](const ReadReply<RecordedCall>& call) {
        if (call) return forward(attempt);
        attempt->done(
            PayAnswer{call.error() == ReadError::not_found ? PayStatus::other_contents : PayStatus::unknown});
      });
}

void UpgradedBook::forward(const Shared& attempt) {
  const bool is_old_key = attempt->request.is_old_key;
  send(*attempt, std::move(attempt->request), [attempt, is_old_key](PayAnswer answer) {
    answer.is_replay = answer.is_replay || is_old_key;
    attempt->done(std::move(answer));
  });
}

void UpgradedBook::cancel(const Shared& attempt) {
  send(*attempt, {.key = attempt->request.key, .operations = {CancelKey{}}, .is_old_key = true},
       [this, attempt](PayAnswer answer) {
         // The journal has the key, so this only fetches its verdict.
         if (answer.status == PayStatus::already_decided) return forward(attempt);
         answer.is_replay = true;
         attempt->done(std::move(answer));
       });
}

// As the payer does with its own, this drops a request that has waited through a new admission.
void UpgradedBook::send(const Attempt& attempt, PayRequest request, BookPayer::OnAnswer done) {
  if (payer_.admissions() != attempt.admissions) return done({PayStatus::unknown});
  payer_.pay(std::move(request), attempt.deadline, std::move(done));
}

void UpgradedBook::look_up(const TransferName& name, Time deadline, OnVerdict done, OnVerdict otherwise) {
  old_keys_.with_file(deadline, [=, this](const OrProblem<OldKeyReader::Shared>& file) {
    const auto is_named = [&](const OldTransfer& one) {
      return one.id == name.number && (name.check == 0 || one.origin == name.check);
    };
    if (!file) return otherwise(tl::unexpected(file.error()));
    const OldRecord* traced = (*file)->trace(name.number);
    if (traced == nullptr || std::ranges::none_of(traced->releases, is_named)) return otherwise(std::nullopt);
    if (!traced->key) return look_up(*traced, OldKey{{traced->releases}}, deadline, done);
    old_keys_.find(*traced->key, deadline, [=, this, record = *traced](const OrProblem<OldKeyMatch>& match) {
      if (!match) return done(tl::unexpected(match.error()));
      if (!match->key) return done(std::nullopt);
      look_up(record, *match->key, deadline, done);
    });
  });
}

void UpgradedBook::look_up(const OldRecord& record, const OldKey& key, Time deadline, const OnVerdict& done) {
  fetch_old_entries(gateway_, book_, key, old_book(), deadline, [=, this](ReadReply<OldEntries> entries) {
    if (!entries) {
      const ReadError error =
          entries.error() == ReadError::not_found ? ReadError::unavailable : entries.error();
      return done(tl::unexpected(problem_of(error, gateway_.trouble())));
    }
    const OldKeyRuling ruling = rule_on(key, old_book(), {.old_entries = std::move(*entries)});
    if (ruling.step == Step::tell_old_verdicts) return done(verdicts_in(ruling, key).at(record.index));
    if (!record.key) return done(std::nullopt);
    find_in_new_journal(*record.key, deadline, [=, this](const ReadReply<RecordedCall>& call) {
      if (!call && call.error() == ReadError::not_found) return done(std::nullopt);
      if (!call) return done(tl::unexpected(problem_of(call.error(), gateway_.trouble())));
      const bool is_same =
          std::ranges::equal(call->operations, key.transfers, {}, {},
                             [](const auto& releases) { return as_operation(releases.front().payment); });
      done(verdict_in(*call, is_same ? std::optional(record.index) : std::nullopt));
    });
  });
}

void UpgradedBook::check(Time deadline, std::function<void(const OrProblem<>&)> done) {
  old_keys_.with_file(
      deadline, [done = std::move(done)](const auto& file) { done(file.map([](const auto& /*open*/) {})); });
}

}  // namespace keelhold
