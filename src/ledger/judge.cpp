#include "ledger/judge.hpp"

#include "base/overloaded.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

template <class Payment>
void describe_payment(const Payment& payment, Entry& entry) {
  entry.debit = payment.debit;
  entry.credit = payment.credit;
  entry.amount = payment.amount;
  entry.reference = payment.reference;
}

// What a hold or a return adds to the checks of a transfer.
struct PaymentTerms {
  bool is_valid = true;
  Verdict of_return = Verdict::ok;
  bool is_within_quota = true;
  bool is_hold = false;
  std::optional<MemberId> credit_member;
  bool is_return = false;
};

// Each call operator returns the first reason to decline. It writes to the entry only if there is none.
class OperationJudge {
 public:
  OperationJudge(const LedgerState& state, MemberIndex caller, Entry& entry)
      : state_(state), caller_(caller), member_(state.members()[caller]), entry_(entry) {}

  Verdict operator()(const MakeTransfer& transfer) {
    return judge_payment({.credit_member = transfer.details.credit_member});
  }

  Verdict operator()(const PlaceHold& hold) {
    const std::chrono::seconds timeout{hold.timeout_seconds};
    const Verdict verdict = judge_payment({.is_valid = timeout >= 1s && timeout <= limits::max_hold_timeout,
                                           .is_within_quota = member_.holds < member_.max_holds,
                                           .is_hold = true,
                                           .credit_member = hold.transfer.details.credit_member});
    if (verdict == Verdict::ok) std::get<tail::Hold>(entry_.tail).expires_at = entry_.time + timeout;
    return verdict;
  }

  Verdict operator()(const CaptureHold& capture) {
    if (capture.amount == Amount{0}) return Verdict::invalid;
    const auto hold = open_hold(capture.hold);
    if (!hold) return Verdict::no_open_hold;
    if (state_.is_offer(capture.hold)) return Verdict::forbidden;
    const Amount amount = capture.amount.value_or(hold->amount);
    if (amount > hold->amount) return Verdict::exceeds_pending_amount;
    if (blocks_debits(account(hold->debit))) return Verdict::debit_blocked;
    if (const Verdict verdict = judge_credit(account(hold->credit)); verdict != Verdict::ok) return verdict;
    name_parties(state_, *hold, caller_, entry_);
    entry_.amount = amount;
    return Verdict::ok;
  }

  Verdict operator()(const VoidHold& operation) {
    const auto hold = open_hold(operation.hold);
    if (!hold) return Verdict::no_open_hold;
    if (account(hold->credit).member != caller_ || state_.is_offer(operation.hold)) return Verdict::forbidden;
    name_parties(state_, *hold, caller_, entry_);
    return Verdict::ok;
  }

  Verdict operator()(const ReturnPayment& payment) {
    const ReturnDetails& claim = payment.details;
    if (claim.original >= state_.next_position()) return Verdict::invalid;
    if (!is_date(claim.original_time) || claim.original_time > entry_.time) return Verdict::invalid;
    const auto row = state_.returns().find({caller_, claim.original});
    const bool has_row = row && !row->has_lapsed(entry_.time);
    return judge_payment({.of_return = judge_claim(claim, has_row ? row->returned : 0),
                          .is_within_quota = has_row || returns_after_drops() < member_.max_returns,
                          .is_return = true});
  }

  Verdict operator()(const OpenOwnAccounts& opening) {
    if (opening.count == 0 || opening.count > limits::accounts_per_operation) return Verdict::invalid;
    if (member_.accounts + opening.count > member_.max_accounts) return Verdict::exceeds_quota;
    if (state_.accounts().size() + opening.count > limits::accounts) return Verdict::exceeds_quota;
    entry_.credit = state_.accounts().next();
    return Verdict::ok;
  }

  Verdict operator()(const SetAccountState& change) const {
    if (!state_.accounts().has(change.account)) return Verdict::invalid;
    const AccountRow row = account(change.account);
    if (row.member != caller_) return Verdict::forbidden;
    if (change.state == AccountState::closed && row.balance != 0) return Verdict::not_empty;
    return Verdict::ok;
  }

  Verdict operator()(const CancelKey& /*cancel*/) const { return Verdict::ok; }

  // The keys bind each party to a secret that the other can derive once. So money never goes to a member for
  // whom the envelope was not sealed, and no payer can make its payee agree on a new secret for each event.
  Verdict operator()(const MakePayment& payment) {
    const std::chrono::seconds wait{payment.wait_seconds};
    if (wait > limits::max_offer_wait) return Verdict::invalid;
    const auto payee = state_.directory().of_routing(payment.routing);
    if (!payee || !payee->has_key(payee_key_of(payment.envelope))) return Verdict::wrong_member;
    const auto own = state_.directory().of_member(caller_);
    if (!own || !own->has_key(payer_key_of(payment.envelope))) return Verdict::forbidden;

    const bool is_offer = wait > 0s;
    entry_.credit = payee->inbox;
    const Verdict verdict = judge_payment(
        {.is_within_quota = !is_offer || has_room_to_offer(payee->member), .is_hold = is_offer});
    if (verdict != Verdict::ok) {
      entry_.credit = 0;
    } else if (is_offer) {
      std::get<tail::Hold>(entry_.tail).expires_at = entry_.time + wait;
    }
    return verdict;
  }

  Verdict operator()(const AcceptOffer& acceptance) {
    const auto offer = open_hold(acceptance.offer);
    if (!offer) return Verdict::no_open_hold;
    if (!may_answer(*offer)) return Verdict::forbidden;
    if (!state_.accounts().has(acceptance.credit) || acceptance.credit == offer->debit)
      return Verdict::invalid;
    if (account(acceptance.credit).member != caller_) return Verdict::forbidden;
    if (blocks_debits(account(offer->debit))) return Verdict::debit_blocked;
    if (const Verdict verdict = judge_credit(account(acceptance.credit)); verdict != Verdict::ok)
      return verdict;
    name_parties(state_, *offer, caller_, entry_);
    entry_.credit = acceptance.credit;
    return Verdict::ok;
  }

  Verdict operator()(const RejectOffer& rejection) {
    const auto offer = open_hold(rejection.offer);
    if (!offer) return Verdict::no_open_hold;
    if (!may_answer(*offer)) return Verdict::forbidden;
    name_parties(state_, *offer, caller_, entry_);
    return Verdict::ok;
  }

 private:
  AccountRow account(AccountId number) const { return state_.accounts()[number]; }
  bool is_suspended(const AccountRow& row) const { return state_.members()[row.member].is_suspended(); }
  bool blocks_debits(const AccountRow& row) const {
    return row.state != AccountState::active || is_suspended(row);
  }

  // The reasons that concern the payee come last, so that they tell the caller least.
  Verdict judge_payment(const PaymentTerms& terms) {
    if (!state_.accounts().has(entry_.debit) || !state_.accounts().has(entry_.credit))
      return Verdict::invalid;
    if (entry_.amount == 0 || entry_.debit == entry_.credit || !terms.is_valid) return Verdict::invalid;
    const AccountRow debit = account(entry_.debit);
    const AccountRow credit = account(entry_.credit);
    if (debit.member != caller_) return Verdict::forbidden;
    if (terms.of_return != Verdict::ok) return terms.of_return;
    if (blocks_debits(debit)) return Verdict::debit_blocked;
    if (debit.available() < entry_.amount) return Verdict::insufficient_funds;
    if (credit.member != caller_ && exceeds_cap(terms.is_hold)) return Verdict::exceeds_net_debit_cap;
    if (!terms.is_within_quota || exceeds_key_limit()) return Verdict::exceeds_quota;
    // Before anything that would tell whose the account is. A return goes back to where the payment came
    // from.
    if (credit.member != caller_ && !terms.is_return &&
        !state_.directory().is_reachable(credit.member, entry_.credit))
      return Verdict::credit_blocked;
    const MemberId payee = state_.members()[credit.member].id;
    if (terms.credit_member.value_or(payee) != payee) return Verdict::wrong_member;
    const Verdict verdict = judge_credit(credit);
    if (verdict == Verdict::ok) entry_.second_member = payee;
    return verdict;
  }

  // A payment is settled with the open window, and a hold may outlast it.
  bool exceeds_cap(bool is_hold) const {
    if (!member_.has_cap) return false;
    const __int128 debt =
        state_.counters().version >= 3 ? state_.highest_debt(caller_, is_hold) : member_.debt.value();
    return debt > __int128{member_.net_debit_cap} - entry_.amount;
  }

  bool exceeds_key_limit() const {
    const KeyIndex index = state_.keys().of_gateway(entry_.first.signer);
    if (index == no_key) return false;
    const KeyRow key = state_.keys()[index];
    return key.has_limit && key.paid.value() + entry_.amount > key.max_paid;
  }

  // A payee gets no more of the payer's holds than remain free. So one that is silent leaves half of them,
  // and all of a payer's offers together can still expire in one block.
  bool has_room_to_offer(MemberIndex payee) const {
    return member_.holds + state_.open_offers(caller_, payee) < member_.max_holds;
  }

  bool may_answer(const HoldRow& hold) const {
    return state_.is_offer(hold.position) && account(hold.credit).member == caller_;
  }

  Verdict judge_credit(const AccountRow& row) const {
    if (row.state == AccountState::closed) return Verdict::credit_closed;
    if (row.state == AccountState::frozen || is_suspended(row)) return Verdict::credit_blocked;
    return Verdict::ok;
  }

  // Another member's hold is told apart from none by nothing.
  std::optional<HoldRow> open_hold(Position position) const {
    const auto hold = state_.holds().find(position);
    if (!hold) return std::nullopt;
    if (account(hold->debit).member != caller_ && account(hold->credit).member != caller_)
      return std::nullopt;
    return hold;
  }

  Verdict judge_claim(const ReturnDetails& claim, Amount returned) const {
    const Time deadline = claim.original_time + limits::return_period;
    if (deadline < entry_.time) return Verdict::too_late;
    // Its row may have been dropped before the time was set back, and what had lapsed never comes back.
    if (deadline < state_.set_back_since(claim.original)) return Verdict::too_late;
    if (__int128{returned} + entry_.amount > claim.original_amount) return Verdict::exceeds_returnable_amount;
    return Verdict::ok;
  }

  u64 returns_after_drops() const {
    std::size_t drops = 0;
    while (drops < LedgerState::drops_per_return && state_.lapsed_return(caller_, entry_.time, drops))
      ++drops;
    return member_.returns - drops;
  }

  const LedgerState& state_;
  MemberIndex caller_;
  const MemberRow& member_;
  Entry& entry_;
};

SequenceNumber next_sequence(const LedgerState& state, MemberId id) {
  const MemberRow* member = state.find_member(id);
  return member != nullptr ? member->sequence + 1 : 1;  // it is unknown if this entry adds it
}

}  // namespace

void describe(const CallOperation& operation, MemberId caller, Entry& entry) {
  entry.first_member = caller;
  std::visit(
      Overloaded{
          [&](const MakeTransfer& transfer) {
            describe_payment(transfer, entry);
            entry.tail = tail::Transfer{transfer.details};
          },
          [&](const PlaceHold& hold) {
            describe_payment(hold.transfer, entry);
            entry.tail =
                tail::Hold{.timeout_seconds = hold.timeout_seconds, .details = hold.transfer.details};
          },
          [&](const CaptureHold& capture) {
            entry.amount = capture.amount.value_or(0);
            entry.tail = tail::Capture{capture.hold, !capture.amount};
          },
          [&](const VoidHold& hold) { entry.tail = tail::Void{hold.hold}; },
          [&](const ReturnPayment& payment) {
            describe_payment(payment, entry);
            entry.tail = tail::Return{payment.details};
          },
          [&](const OpenOwnAccounts& opening) {
            entry.amount = opening.count;
            entry.reference = opening.reference;
            entry.tail = tail::Opening{caller};
          },
          [&](const SetAccountState& change) {
            entry.credit = change.account;
            entry.tail = tail::State{change.state};
          },
          [&](const CancelKey& /*cancel*/) { entry.tail = tail::Cancellation{}; },
          [&](const MakePayment& payment) {
            entry.debit = payment.debit;
            entry.amount = payment.amount;
            entry.reference = payment.reference;
            PaymentDetails details{std::nullopt, payment.end_to_end_id, payment.remittance};
            PaymentRoute route{payment.routing, payment.envelope};
            if (payment.wait_seconds == 0) {
              entry.tail = tail::Transfer{std::move(details), std::move(route)};
            } else {
              entry.tail = tail::Hold{payment.wait_seconds, {}, std::move(details), std::move(route)};
            }
          },
          [&](const AcceptOffer& answer) { entry.tail = tail::Capture{answer.offer, true, answer.credit}; },
          [&](const RejectOffer& answer) { entry.tail = tail::Void{answer.offer, answer.code}; },
      },
      operation);
}

bool may_make(const LedgerState& state, GatewayId signer, MemberIndex member, const Call& call) {
  const KeyIndex key = state.keys().of_gateway(signer);
  const bool is_listed = state.directory().is_listed(member);
  return std::ranges::all_of(call.operations, [&](const CallOperation& operation) {
    return (is_listed || !needs_version_3(operation)) &&
           (key == no_key || allows(state.keys()[key].rights, operation));
  });
}

void judge(const LedgerState& state, MemberIndex caller, const CallOperation& operation, Entry& entry) {
  const bool is_barred =
      state.members()[caller].is_suspended() && !std::holds_alternative<CancelKey>(operation);
  entry.verdict =
      is_barred ? Verdict::member_suspended : std::visit(OperationJudge(state, caller, entry), operation);
}

void name_parties(const LedgerState& state, const HoldRow& hold, std::optional<MemberIndex> caller,
                  Entry& entry) {
  entry.debit = hold.debit;
  entry.credit = hold.credit;
  entry.amount = hold.amount;
  entry.first_member = state.owner_of(hold.debit).id;
  entry.second_member = state.owner_of(hold.credit).id;
  entry.first_is_payee = caller && state.accounts()[hold.debit].member != *caller;
  if (entry.first_is_payee) std::swap(entry.first_member, entry.second_member);
}

void number_sides(const LedgerState& state, Entry& entry) {
  if (entry.first_member) entry.first.sequence = next_sequence(state, *entry.first_member);
  if (entry.second_member && entry.second_member != entry.first_member) {
    entry.second.sequence = next_sequence(state, *entry.second_member);
  }
  if (!entry.moves_money()) return;
  const auto newest = [&](bool of_credit) {
    return state.accounts()[of_credit ? entry.credit : entry.debit].newest_entry;
  };
  entry.first.previous = newest(entry.first_is_payee);
  if (entry.second_member) entry.second.previous = newest(!entry.first_is_payee);
}

}  // namespace keelhold
