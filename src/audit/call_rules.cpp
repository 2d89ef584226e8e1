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

void try_out(State& state, const Trial& trial, int sign) {
  (trial.is_hold ? reserve : pay)(state, trial.debit, trial.credit, trial.amount, sign);
}

// For an `ok` entry about two accounts, which has its first member.
void name_counterparty(const State& state, Entry& right) {
  const MemberId payer = state.accounts[right.debit].member;
  right.first_is_payee = right.first_member != payer;
  right.second_member = right.first_is_payee ? payer : state.accounts[right.credit].member;
}

void end_hold(State& state, const Hold& hold, Entry& right) {
  reserve(state, hold.debit, hold.credit, hold.amount, -1);
  state.holds.erase(hold);
  right.debit = hold.debit;
  right.credit = hold.credit;
  right.amount = hold.amount;
  name_counterparty(state, right);
}

// One operation of a call.
class Operation {
 public:
  Operation(State& state, OpenCall& call, Member& caller, const Entry& given, Entry& right)
      : state_(state), call_(call), caller_(caller), given_(given), right_(right) {}

  Expected<> operator()(tail::Transfer& transfer) {
    copy_payment();
    const bool is_valid = is_valid_payment();
    if (!decide_linked(is_valid ? judge_payment(transfer.details.credit_member, false) : Verdict::invalid))
      return {};
    pay(state_, right_.debit, right_.credit, right_.amount);
    name_counterparty(state_, right_);
    return {};
  }

  Expected<> operator()(tail::Hold& hold) {
    copy_payment();
    hold.expires_at = {};
    const std::chrono::seconds timeout(hold.timeout_seconds);
    const bool is_valid = is_valid_payment() && timeout >= 1s && timeout <= limits::max_hold_timeout;
    const bool is_full = caller_.holds >= caller_.limits.max_holds;
    if (!decide_linked(is_valid ? judge_payment(hold.details.credit_member, is_full) : Verdict::invalid))
      return {};
    hold.expires_at = right_.time + timeout;
    reserve(state_, right_.debit, right_.credit, right_.amount);
    state_.holds.insert(
        {state_.position, state_.era, hold.expires_at, right_.debit, right_.credit, right_.amount});
    name_counterparty(state_, right_);
    return {};
  }

  Expected<> operator()(tail::Capture& capture) {
    if (!capture.is_whole) right_.amount = given_.amount;
    const auto hold = open_hold(capture.hold);
    if (!decide(judge_capture(capture, hold)) || !hold) return {};
    end_hold(state_, *hold, right_);
    if (!capture.is_whole) right_.amount = given_.amount;
    pay(state_, right_.debit, right_.credit, right_.amount);
    return {};
  }

  Expected<> operator()(tail::Void& voided) {
    const auto hold = open_hold(voided.hold);
    if (!hold) {
      decide(Verdict::no_open_hold);
    } else if (decide(owns(hold->credit) ? Verdict::ok : Verdict::forbidden)) {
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
    const bool is_full = !row && caller_.returns >= caller_.limits.max_returns;
    if (!decide(judge_return(details, next.sum, is_full))) return {};
    next.sum += right_.amount;
    next.deadline = std::max<Time>(next.deadline, details.original_time + limits::return_period);
    if (row) drop(*row);
    state_.returns.insert(next);
    ++caller_.returns;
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
      try_out(state_, call_.trials.back(), 1);
    } else {
      call_.has_reason = true;
      for (const Trial& trial : call_.trials) try_out(state_, trial, -1);
    }
    return false;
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
    if (exceeds_quota) return Verdict::exceeds_quota;
    if (credit_member.value_or(payee) != payee) return Verdict::wrong_member;
    return judge_credit(right_.credit);
  }

  std::optional<Hold> open_hold(Position position) const {
    const auto hold = state_.holds.find(position);
    const bool is_open = hold && (owns(hold->debit) || owns(hold->credit));
    return is_open ? hold : std::nullopt;
  }

  Verdict judge_capture(const tail::Capture& capture, const std::optional<Hold>& hold) const {
    if (!capture.is_whole && right_.amount == 0) return Verdict::invalid;
    if (!hold) return Verdict::no_open_hold;
    if (right_.amount > hold->amount) return Verdict::exceeds_pending_amount;
    return is_debit_blocked(hold->debit) ? Verdict::debit_blocked : judge_credit(hold->credit);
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
  if (right.type() != EntryType::transfer && right.type() != EntryType::hold)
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
  KEELHOLD_TRY(std::visit(Operation(state, call, state.member(book.member), given, right), right.tail));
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
