#include "audit/rules.hpp"
#include "protocol/limits.hpp"

namespace keelhold::replay {
namespace {

constexpr int lapsed_rows_per_return = 2;

// With `sign` -1, each of the next two undoes what it did with 1.

void pay(State& state, AccountId debit, AccountId credit, Amount amount, int sign = 1) {
  const __int128 change = __int128{amount} * sign;
  state.accounts[debit].balance -= static_cast<u64>(change);
  state.accounts[credit].balance += static_cast<u64>(change);
  Member& payer = state.owner(debit);
  Member& payee = state.owner(credit);
  if (payer.id == payee.id) return;
  payer.debt += change;
  payer.window.paid += change;
  payer.window.paid_count += static_cast<u64>(sign);
  payee.debt += -change;
  payee.window.received += change;
  payee.window.received_count += static_cast<u64>(sign);
}

void reserve(State& state, AccountId debit, AccountId credit, Amount amount, int sign = 1) {
  const __int128 change = __int128{amount} * sign;
  state.accounts[debit].reserved += static_cast<u64>(change);
  Member& payer = state.owner(debit);
  payer.holds += static_cast<u64>(sign);
  if (payer.id != state.accounts[credit].member) payer.debt += change;
}

void charge(NamedKey* key, __int128 amount) {
  if (key != nullptr) key->paid += amount;
}

void try_out(State& state, const Trial& trial, NamedKey* key, int sign) {
  charge(key, __int128{trial.amount} * sign);
  (trial.is_hold ? reserve : pay)(state, trial.debit, trial.credit, trial.amount, sign);
}

// For an `ok` entry about two accounts, which has its first member.
void name_counterparty(const State& state, Entry& right) {
  const MemberId payer = state.accounts[right.debit].member;
  right.first_is_payee = right.first_member != payer;
  right.second_member = right.first_is_payee ? payer : state.accounts[right.credit].member;
}

void end_hold(State& state, const Hold& hold, Entry& right, Amount paid = 0) {
  if (const auto terms = state.hold_terms.extract(hold.position)) {
    const auto& [position, is_offer, window, key] = terms.mapped();
    if (is_offer) --state.offers_like(hold);
    if (state.version >= 4 || window == state.open_window)
      charge(state.named_key(key), __int128{paid} - hold.amount);
  }
  reserve(state, hold.debit, hold.credit, hold.amount, -1);
  state.holds.erase(hold);
  state.hold_signers.erase(hold.position);
  right.debit = hold.debit;
  right.credit = hold.credit;
  right.amount = hold.amount;
  name_counterparty(state, right);
}

// One operation of a call.
class Operation {
 public:
  Operation(State& state, OpenCall& call, Member& caller, const Entry& given, Entry& right)
      : state_(state),
        call_(call),
        caller_(caller),
        key_(state.named_key(state.gateways[call.last.signer].key)),
        given_(given),
        right_(right) {}

  // A call that fails this gets no verdict.
  Expected<> check_may_be_made() const {
    if (given_.needs_version_3() && !state_.listed.contains(caller_.id))
      return failure("member {} is not listed", caller_.id);
    if (key_ == nullptr || has_right(key_->rights.rights)) return {};
    return failure("the key of gateway {} has no right to make it", call_.last.signer);
  }

  Expected<> operator()(tail::Transfer& transfer) {
    copy_payment();
    const Verdict verdict = transfer.route       ? judge_route(*transfer.route)
                            : is_valid_payment() ? judge_payment(transfer.details.credit_member, false)
                                                 : Verdict::invalid;
    if (!decide_linked(verdict)) return {};
    pay(state_, right_.debit, right_.credit, right_.amount);
    charge(key_, right_.amount);
    name_counterparty(state_, right_);
    return {};
  }

  Expected<> operator()(tail::Hold& hold) {
    copy_payment();
    hold.expires_at = {};
    const std::chrono::seconds timeout(hold.timeout_seconds);
    if (hold.route && timeout == 0s) return failure("an offer has a wait");
    if (!decide_linked(judge_hold(hold, timeout))) return {};
    hold.expires_at = right_.time + timeout;
    reserve(state_, right_.debit, right_.credit, right_.amount);
    charge(key_, right_.amount);
    const Hold placed{state_.position, state_.era,    hold.expires_at,
                      right_.debit,    right_.credit, right_.amount};
    state_.holds.insert(placed);
    if (const GatewayId signer = call_.last.signer; state_.version >= 4)
      state_.hold_signers[placed.position] = {placed.position, signer, state_.gateways[signer].key};
    if (hold.route) ++state_.offers_like(placed);
    if (hold.route || key_ != nullptr) {
      state_.hold_terms[placed.position] = {placed.position, hold.route.has_value(), state_.open_window,
                                            key_ != nullptr ? std::optional(key_->key) : std::nullopt};
    }
    name_counterparty(state_, right_);
    return {};
  }

  Expected<> operator()(tail::Capture& capture) {
    if (capture.accepted_into) capture.is_whole = true;
    if (!capture.is_whole) right_.amount = given_.amount;
    const auto hold = open_hold(capture.hold);
    if (!decide(judge_capture(capture, hold)) || !hold) return {};
    const Amount paid = capture.is_whole ? hold->amount : given_.amount;
    end_hold(state_, *hold, right_, paid);
    right_.amount = paid;
    right_.credit = capture.accepted_into.value_or(hold->credit);
    pay(state_, right_.debit, right_.credit, right_.amount);
    return {};
  }

  Expected<> operator()(tail::Void& voided) {
    const auto hold = open_hold(voided.hold);
    if (!hold) {
      decide(Verdict::no_open_hold);
    } else if (decide(owns(hold->credit) && state_.is_offer(*hold) == voided.rejected_as.has_value()
                          ? Verdict::ok
                          : Verdict::forbidden)) {
      end_hold(state_, *hold, right_);
    }
    return {};
  }

  Expected<> operator()(tail::Return& returned) {
    const ReturnDetails& details = returned.details;
    copy_payment();
    drop_lapsed_returns();
    const auto row = state_.returns.find({caller_.id, details.original});
    const bool is_live = row && row->deadline >= right_.time;
    Returned next = is_live ? *row : Returned{caller_.id, details.original};
    const bool is_full = !is_live && caller_.returns >= caller_.limits.max_returns;
    if (!decide(judge_return(details, next.sum, is_full))) return {};
    next.sum += right_.amount;
    next.deadline = std::max<Time>(next.deadline, details.original_time + limits::return_period);
    if (row) drop(*row);
    state_.returns.insert(next);
    ++caller_.returns;
    charge(key_, right_.amount);
    pay(state_, right_.debit, right_.credit, right_.amount);
    name_counterparty(state_, right_);
    return {};
  }

  Expected<> operator()(tail::Opening& opening) {
    opening.member = caller_.id;
    right_.amount = static_cast<u32>(given_.amount);  // no call can name a larger count
    right_.reference = given_.reference;
    if (!decide(judge_opening(right_.amount))) return {};
    right_.credit = state_.accounts.next();
    state_.accounts.open(right_.amount, caller_.id);
    caller_.accounts_opened += right_.amount;
    return {};
  }

  Expected<> operator()(tail::State& changed) {
    right_.credit = given_.credit;
    if (decide(judge_state(right_.credit, changed.state)))
      state_.accounts[right_.credit].state = changed.state;
    return {};
  }

  Expected<> operator()(tail::Cancellation& /*cancellation*/) { return {}; }

  Expected<> operator()(auto& /*other*/) { return failure("no call writes that type of entry"); }

 private:
  void copy_payment() {
    right_.debit = given_.debit;
    right_.credit = given_.credit;
    right_.amount = given_.amount;
    right_.reference = given_.reference;
  }

  // True if the operation takes effect.
  bool decide(Verdict verdict) {
    right_.verdict = caller_.suspension ? Verdict::member_suspended : verdict;
    if (right_.verdict != Verdict::ok && right_.route() != nullptr) right_.credit = 0;
    return right_.verdict == Verdict::ok;
  }

  // The same, for an operation that may be part of an atomic call.
  bool decide_linked(Verdict verdict) {
    const bool is_ok = decide(verdict);
    if (!call_.has_failed) return is_ok;
    if (call_.has_reason || is_ok) right_.verdict = Verdict::linked_failed;
    if (call_.has_reason) return false;
    if (is_ok) {
      call_.trials.push_back({right_.type() == EntryType::hold, right_.debit, right_.credit, right_.amount});
      try_out(state_, call_.trials.back(), key_, 1);
    } else {
      call_.has_reason = true;
      for (const Trial& trial : call_.trials) try_out(state_, trial, key_, -1);
    }
    return false;
  }

  bool has_right(const Rights& rights) const {
    const EntryType type = given_.type();
    if (type == EntryType::cancellation) return rights != Rights{false, false, false};
    if (type == EntryType::capture || type == EntryType::void_hold) return rights.answer;
    return type == EntryType::opening || type == EntryType::account_state ? rights.accounts : rights.pay;
  }

  bool owns(AccountId account) const { return state_.accounts[account].member == caller_.id; }

  bool is_valid_payment() const {
    return state_.accounts.has(right_.debit) && state_.accounts.has(right_.credit) && right_.amount > 0 &&
           right_.debit != right_.credit;
  }

  bool is_debit_blocked(AccountId debit) const {
    return state_.accounts[debit].state != AccountState::active || state_.owner(debit).suspension;
  }

  Verdict judge_credit(AccountId credit) const {
    const AccountState state = state_.accounts[credit].state;
    if (state == AccountState::closed) return Verdict::credit_closed;
    if (state == AccountState::frozen || state_.owner(credit).suspension) return Verdict::credit_blocked;
    return Verdict::ok;
  }

  // From version 3 on, the debt after whichever settlement leaves the most. Only a hold outlasts that of the
  // open window.
  __int128 debt_under_cap() const {
    __int128 debt = caller_.debt.value();
    if (state_.version < 3) return debt;
    __int128 most = debt;
    for (const tail::Window& window : caller_.unsettled) most = std::max(most, debt += window.totals.net());
    return right_.type() == EntryType::hold ? std::max(most, debt + caller_.window.net()) : most;
  }

  // Of a valid one.
  Verdict judge_payment(std::optional<MemberId> credit_member, bool exceeds_quota) const {
    if (!owns(right_.debit)) return Verdict::forbidden;
    if (is_debit_blocked(right_.debit)) return Verdict::debit_blocked;
    if (right_.amount > state_.accounts[right_.debit].available()) return Verdict::insufficient_funds;
    const MemberId payee = state_.accounts[right_.credit].member;
    const auto cap = caller_.limits.net_debit_cap;
    if (cap && payee != caller_.id && debt_under_cap() + right_.amount > *cap)
      return Verdict::exceeds_net_debit_cap;
    const auto limit = key_ != nullptr ? key_->rights.max_paid : std::nullopt;
    if (exceeds_quota || (limit && key_->paid.value() + right_.amount > *limit))
      return Verdict::exceeds_quota;
    if (payee != caller_.id && right_.type() != EntryType::return_payment && state_.listed.contains(payee)) {
      const Listing& listing = state_.listed.at(payee).listing;
      if (listing.is_inbox_only && listing.inbox != right_.credit) return Verdict::credit_blocked;
    }
    if (credit_member.value_or(payee) != payee) return Verdict::wrong_member;
    return judge_credit(right_.credit);
  }

  Verdict judge_hold(const tail::Hold& hold, std::chrono::seconds timeout) {
    if (hold.route) return timeout <= limits::max_offer_wait ? judge_route(*hold.route) : Verdict::invalid;
    if (!is_valid_payment() || timeout < 1s || timeout > limits::max_hold_timeout) return Verdict::invalid;
    return judge_payment(hold.details.credit_member, caller_.holds >= caller_.limits.max_holds);
  }

  // Puts the inbox in as the credit account.
  Verdict judge_route(const PaymentRoute& route) {
    if (!state_.routes.contains(route.routing)) return Verdict::wrong_member;
    const ListedMember& payee = state_.listed.at(state_.routes.at(route.routing));
    if (!payee.has_key(payee_key_of(route.envelope))) return Verdict::wrong_member;
    if (!state_.listed.at(caller_.id).has_key(payer_key_of(route.envelope))) return Verdict::forbidden;
    right_.credit = payee.listing.inbox;
    if (!is_valid_payment()) return Verdict::invalid;
    const u64 free_holds = caller_.limits.max_holds - std::min(caller_.holds, caller_.limits.max_holds);
    return judge_payment(std::nullopt, right_.type() == EntryType::hold &&
                                           state_.open_offers[{caller_.id, payee.member}] >= free_holds);
  }

  std::optional<Hold> open_hold(Position position) const {
    const auto hold = state_.holds.find(position);
    const bool is_open = hold && (owns(hold->debit) || owns(hold->credit));
    return is_open ? hold : std::nullopt;
  }

  Verdict judge_capture(const tail::Capture& capture, const std::optional<Hold>& hold) const {
    if (!capture.is_whole && right_.amount == 0) return Verdict::invalid;
    if (!hold) return Verdict::no_open_hold;
    if (state_.is_offer(*hold) != capture.accepted_into.has_value()) return Verdict::forbidden;
    const AccountId credit = capture.accepted_into.value_or(hold->credit);
    if (state_.is_offer(*hold)) {
      if (!owns(hold->credit)) return Verdict::forbidden;
      if (!state_.accounts.has(credit) || credit == hold->debit) return Verdict::invalid;
      if (!owns(credit)) return Verdict::forbidden;
    }
    if (right_.amount > hold->amount) return Verdict::exceeds_pending_amount;
    return is_debit_blocked(hold->debit) ? Verdict::debit_blocked : judge_credit(credit);
  }

  void drop(const Returned& row) {
    state_.returns.erase(row);
    --caller_.returns;
  }

  void drop_lapsed_returns() {
    for (int count = 0; count < lapsed_rows_per_return; ++count) {
      const auto row = state_.returns.first_from({caller_.id, Time::min()});
      if (row && row->member == caller_.id && row->deadline < right_.time) drop(*row);
    }
  }

  Verdict judge_return(const ReturnDetails& details, Amount returned, bool exceeds_quota) const {
    if (!is_valid_payment() || details.original >= state_.position || details.original_time < Time{} ||
        details.original_time > right_.time)
      return Verdict::invalid;
    if (!owns(right_.debit)) return Verdict::forbidden;
    const Time deadline = details.original_time + limits::return_period;
    if (deadline < right_.time || (details.original < state_.set_back_at && deadline < state_.set_back_from))
      return Verdict::too_late;
    for (const auto& [position, from] : state_.set_backs) {
      if (details.original < position && deadline < from) return Verdict::too_late;
    }
    if (__int128{returned} + right_.amount > details.original_amount)
      return Verdict::exceeds_returnable_amount;
    return judge_payment(std::nullopt, exceeds_quota);
  }

  Verdict judge_opening(u64 count) const {
    if (count == 0 || count > limits::accounts_per_operation) return Verdict::invalid;
    const bool fits = caller_.accounts_opened + count <= caller_.limits.max_accounts &&
                      state_.accounts.size() + count <= limits::accounts;
    return fits ? Verdict::ok : Verdict::exceeds_quota;
  }

  Verdict judge_state(AccountId account, AccountState state) const {
    if (!state_.accounts.has(account)) return Verdict::invalid;
    if (!owns(account)) return Verdict::forbidden;
    return state == AccountState::closed && state_.accounts[account].balance > 0 ? Verdict::not_empty
                                                                                 : Verdict::ok;
  }

  State& state_;
  OpenCall& call_;
  Member& caller_;
  NamedKey* key_;  // that signed
  const Entry& given_;
  Entry& right_;
};

Expected<OpenCall> begin_call(State& state, const Entry& given) {
  const FirstSide& side = given.first;
  if (side.signer >= state.gateways.size() || !state.gateways[side.signer].admitted)
    return failure("gateway {} is not admitted", side.signer);
  if (side.book >= state.gateways.size() || state.gateways[side.book].is_book_closed ||
      state.gateways[side.book].member != state.gateways[side.signer].member)
    return failure("gateway {} may not use book {}", side.signer, side.book);
  if (side.count > limits::operations_per_call) return failure("its call has {} operations", side.count);
  return OpenCall{.last = {.book = side.book,
                           .signer = side.signer,
                           .key = side.key,
                           .count = side.count,
                           .atomic = side.atomic},
                  .has_failed = side.atomic && given.verdict != Verdict::ok};
}

Expected<> check_atomic(const OpenCall& call, const Entry& right) {
  if ((right.type() != EntryType::transfer && right.type() != EntryType::hold) || right.route() != nullptr)
    return failure("an atomic call has only transfers and holds");
  if (!call.has_failed && right.verdict != Verdict::ok)
    return failure("it should be {}, and so its atomic call should have failed", to_string(right.verdict));
  if (call.has_failed && !call.has_reason && call.last.ends_call())
    return failure("its atomic call failed for no reason");
  return {};
}

}  // namespace

Expected<> follow_call(State& state, const Entry& given, Entry& right) {
  if (state.call) {
    ++state.call->last.index;
  } else {
    auto begun = begin_call(state, given);
    KEELHOLD_TRY(begun);
    state.call = std::move(*begun);
  }
  OpenCall& call = *state.call;
  Gateway& book = state.gateways[call.last.book];
  call.last.id = book.lowest_undecided++;
  right.first = call.last;
  right.first_member = book.member;
  Operation operation(state, call, state.member(book.member), given, right);
  KEELHOLD_TRY(operation.check_may_be_made());
  KEELHOLD_TRY(std::visit(operation, right.tail));
  if (call.last.atomic) KEELHOLD_TRY(check_atomic(call, right));
  if (right.moves_money()) ++state.totals.settled;
  if (right.verdict != Verdict::ok) ++state.totals.declined;
  if (call.last.ends_call()) state.call.reset();
  return {};
}

Expected<> follow_expiry(State& state, Entry& right) {
  const auto hold = state.due_hold(right.time);
  if (!hold) return failure("no hold is due");
  right.tail = tail::Expiry{hold->position};
  right.first_member = state.accounts[hold->debit].member;
  end_hold(state, *hold, right);
  return {};
}

}  // namespace keelhold::replay
