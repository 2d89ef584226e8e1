#include "model.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <memory>

namespace checker {
namespace {

using enum Outcome;

constexpr Wide second = 1'000'000;
constexpr Wide thirty_days = Wide{30} * 86'400 * second;
constexpr uint64_t expiries_per_block = 1024;

bool has_same_money(const Transfer& one, const Transfer& other) {
  return std::tie(one.debit, one.credit, one.amount) == std::tie(other.debit, other.credit, other.amount);
}

bool is_routed(const Entry& entry) {
  return entry.details.contains("routing");
}

bool is_answer(const Entry& entry) {
  return entry.details.contains("accepted_into") || (entry.type == Type::void_hold && entry.words.contains("code"));
}

}  // namespace

// Payments go to and fro between all of them, so with small pages each would miss the TLB twice.
void Model::Accounts::reserve(uint64_t count) {
  constexpr size_t huge_page = size_t{2} << 20;
  auto& run = runs_.back().second;
  run.reserve(count);
  void* first = run.data();
  size_t bytes = count * sizeof(Account);
  if (std::align(huge_page, huge_page, first, bytes) != nullptr) madvise(first, bytes, MADV_HUGEPAGE);
}

Model::Model(const Shape& shape) : shape_(shape), money_(Wide{shape.accounts} * shape.opening_balance) {
  accounts_.reserve(shape.accounts);
  for (uint64_t account = 0; account < shape.accounts; ++account)
    accounts_.open({shape.opening_balance, 0, static_cast<uint32_t>(account % shape.institutions)});
  for (uint64_t id = 0; id < std::min(shape.institutions, max_members); ++id) add_member(id);
  open_with_gateways(shape.gateways);
}

void Model::open_with_gateways(uint64_t count) {
  while (gateways_.size() < count) gateways_.push_back({gateways_.size() % shape_.institutions});
}

void Model::remember_newest(uint64_t account, uint64_t entries) {
  auto& needed = pasts_[account].needed;
  needed = std::max(needed, entries);
  if (accounts_.has(account)) accounts_[account].has_past = true;
}

Outcome Model::read_outcome(uint64_t gateway, uint64_t account) const {
  if (!accounts_.has(account)) return invalid;
  return gateway < gateways_.size() && accounts_[account].member == gateways_[gateway].member ? ok
                                                                                              : forbidden;
}

ListDigest Model::statement(uint64_t account, uint64_t entries) const {
  ListDigest digest;
  const auto& positions = pasts_.at(account).positions;
  for (auto next = positions.rbegin(); next != positions.rend() && digest.length < entries; ++next) {
    digest.append(*next);
  }
  return digest;
}

Outcome Model::settle(const Entry& entry) {
  if (entry.position == 0) version_ = std::max(version_, entry.detail("opening_version"));
  if (entry.window != 0) follow_time(entry);
  const bool is_of_closing = entry.type == Type::window || entry.type == Type::window_closed;
  require(totals_written_ == 0 || is_of_closing, "a window is half closed");
  require(entry.detail("index") == next_index_, "a call is not whole");
  next_index_ = next_index_ + 1 < entry.detail("count") ? next_index_ + 1 : 0;
  if (is_of_closing) close_window(entry);
  require(stopped_along_.empty() || (entry.type == Type::revocation && entry.detail("serial") == 0),
          "a stop is not whole");
  if (entry.type == Type::recovery) recover(entry);
  if (is_of_closing || entry.type == Type::recovery || entry.type == Type::void_ids) return ok;
  if (entry.type == Type::expiry) return expire(entry);
  const bool is_call = entry.type == Type::transfer || entry.transfer.id != 0;
  if (is_call || entry.type == Type::defunding) require_none_due();
  if (is_call) return call(entry);
  return order(entry) ? ok : invalid;
}

// Entries of format 1 are in no window, and leave no debt.
void Model::open_first_window() {
  open_window_ = 1;
  for (auto& [id, member] : members_) {
    member.debt = 0;
    member.totals = {};
  }
}

// The export does not show where blocks begin, but a later time is a new one.
void Model::follow_time(const Entry& entry) {
  if (open_window_ == 0) open_first_window();
  require(entry.window == open_window_, "it is not in the open window");
  if (entry.type == Type::set_time && entry.outcome == ok) {
    if (version_ >= 3) carry_holds_over(entry.detail("old_time"), entry.time);
    ++era_;
    expiries_.reset();
    if (entry.time < time_) {
      // Before version 4, each correction stands for all earlier ones.
      const bool inherits = version_ < 4 && !set_backs_.empty();
      const int64_t from = inherits ? std::max(set_backs_.rbegin()->second, time_) : time_;
      set_backs_[entry.position] = from;
    }
  } else {
    require(entry.time >= time_, "time goes back");
    if (entry.time > time_ && entry.type != Type::recovery && entry.type != Type::void_ids) expiries_ = 0;
  }
  time_ = entry.time;
  if (!expiries_) return;
  if (entry.type != Type::expiry) require_none_due();
  if (entry.type != Type::expiry || ++*expiries_ == expiries_per_block) expiries_.reset();
}

void Model::carry_holds_over(Wide old_time, Wide new_time) {
  for (auto& [position, hold] : holds_) {
    const auto [era, expiry, same] = hold.rank;
    if (era < era_ || expiry <= old_time) continue;
    hold_ranks_.erase(hold.rank);
    hold.rank = {era_ + 1, new_time + (expiry - old_time), position};
    hold_ranks_.insert(hold.rank);
  }
}

// From version 3 on, that is each debt that a settlement can leave. A payment is settled with the open
// window, and a hold is not.
bool Model::passes_cap(const Member& caller, Wide amount, bool is_hold) const {
  Wide debt = caller.debt + amount;
  if (debt > caller.cap) return true;
  if (version_ < 3) return false;
  for (const auto& [window, net] : caller.nets) {
    if ((debt += net) > caller.cap) return true;
  }
  return is_hold && debt + caller.totals.received - caller.totals.paid > caller.cap;
}

void Model::require_none_due() const {
  require(hold_ranks_.empty() || !is_due(*hold_ranks_.begin()), "a hold should have expired");
}

Outcome Model::expire(const Entry& entry) {
  require(!hold_ranks_.empty() && is_due(*hold_ranks_.begin()), "no hold is due");
  const uint64_t first = std::get<2>(*hold_ranks_.begin());
  require(entry.related == first && has_same_money(entry.transfer, holds_.at(first).transfer),
          "another hold is due first");
  reserve(holds_.at(first), -1);
  return ok;
}

Outcome Model::call(const Entry& entry) {
  const uint64_t member = gateways_.at(entry.transfer.gateway).member;
  const auto signer = static_cast<uint64_t>(entry.detail("signer", entry.transfer.gateway));
  require(signer < gateways_.size() && gateways_[signer].member == member && !gateways_[signer].is_revoked,
          "its gateway is revoked, or another member's");
  Member& caller = members_[member];
  const auto key = keys_.find(gateways_[signer].key);
  key_ = key != keys_.end() ? &key->second : nullptr;
  signer_ = signer;
  require_right(entry, caller);
  if (entry.type == Type::return_payment) drop_lapsed_returns(caller);
  return entry.detail("atomic") != 0 ? linked_operation(entry, caller) : operation(entry, caller);
}

void Model::require_right(const Entry& entry, const Member& caller) const {
  require(caller.listing || !(is_routed(entry) || is_answer(entry)), "its member is not listed");
  if (key_ == nullptr) return;
  const char* right = "+pay";
  if (entry.type == Type::capture || entry.type == Type::void_hold) right = "+answer";
  if (entry.type == Type::opening || entry.type == Type::account_state) right = "+accounts";
  if (entry.type == Type::cancellation) right = "+";
  require(key_->rights.find(right) != std::string::npos, "its key has no such right");
}

// The first entry says whether the call has failed. If it has, its operations are tried until one fails.
Outcome Model::linked_operation(const Entry& entry, Member& caller) {
  require((entry.type == Type::transfer || entry.type == Type::hold) && !is_routed(entry), "it cannot be atomic");
  if (entry.detail("index") == 0) {
    has_failed_ = entry.outcome != ok;
    has_reason_ = false;
  }
  if (has_reason_) return linked_failed;
  const Outcome outcome = operation(entry, caller);
  require(has_failed_ || outcome == ok, "an atomic call with a decline has moved money");
  if (!has_failed_) return ok;
  if (outcome == ok) {
    require(next_index_ != 0, "an atomic call has failed for no reason");
    trials_.push_back(entry);
    return linked_failed;
  }
  for (; !trials_.empty(); trials_.pop_back()) post(trials_.back(), -1);
  has_reason_ = true;
  return outcome;
}

Outcome Model::operation(const Entry& entry, Member& caller) {
  const Transfer& sent = entry.transfer;
  if (entry.type == Type::cancellation) return ok;
  if (caller.suspension) return member_suspended;
  if (is_routed(entry)) return pay_by_route(entry, caller);
  if (is_answer(entry)) return answer(entry, caller);
  if (entry.type == Type::transfer || entry.type == Type::hold) return pay_or_hold(entry, caller);
  if (entry.type == Type::capture || entry.type == Type::void_hold) return end_hold(entry, caller);
  if (entry.type == Type::return_payment) return pay_back(entry, caller);
  if (entry.type == Type::opening) {
    if (sent.amount < 1 || sent.amount > 1000) return invalid;
    if (caller.accounts + sent.amount > caller.max_accounts || accounts_.size() + sent.amount > max_accounts)
      return exceeds_quota;
    require(entry.member == gateways_[sent.gateway].member, "it opens accounts for another member");
    caller.accounts += sent.amount;
    open_accounts(entry);
    return ok;
  }
  require(entry.type == Type::account_state, "no call writes that type");
  if (const Outcome outcome = read_outcome(sent.gateway, sent.credit); outcome != ok) return outcome;
  const auto state = static_cast<AccountState>(entry.detail("state"));
  if (state == AccountState::closed && accounts_[sent.credit].balance > 0) return not_empty;
  accounts_[sent.credit].state = state;
  return ok;
}

Outcome Model::pay_or_hold(const Entry& entry, Member& caller) {
  const bool is_hold = entry.type == Type::hold;
  const Wide timeout = entry.detail("timeout") * second;
  if (is_hold && (timeout == 0 || timeout > thirty_days)) return invalid;
  Outcome outcome = judge_accounts(entry.transfer, caller);
  if (outcome == ok) outcome = judge_payment(entry, caller, is_hold && caller.holds >= caller.max_holds);
  if (outcome != ok) return outcome;
  require(entry.detail("expires_at", time_ + timeout) == time_ + timeout, "it expires at the wrong time");
  post(entry, 1);
  return ok;
}

Outcome Model::pay_by_route(const Entry& entry, Member& caller) {
  const auto is_sealed_with = [&](const Member& member, const char* party) {
    const std::string& key = entry.words.at(party);
    return member.listing && (key == member.listing->key || key == member.listing->former_key);
  };
  const Wide wait = entry.detail("timeout");
  if (wait > 60) return invalid;
  const auto route = routes_.find(entry.detail("routing"));
  if (route == routes_.end() || !is_sealed_with(members_[route->second], "payee_key")) return wrong_member;
  if (!is_sealed_with(caller, "payer_key")) return forbidden;

  Entry aimed = entry;
  aimed.transfer.credit = members_[route->second].listing.value_or(Listing{}).inbox;
  const bool is_past_quota = wait > 0 && caller.offers[route->second] >= caller.max_holds - caller.holds;
  Outcome outcome = judge_accounts(aimed.transfer, caller);
  if (outcome == ok) outcome = judge_payment(aimed, caller, is_past_quota);
  if (outcome != ok) return outcome;
  require(entry.outcome != ok || entry.transfer.credit == aimed.transfer.credit, "it does not go to the inbox");
  require(entry.detail("expires_at", time_ + (wait * second)) == time_ + (wait * second),
          "it expires at the wrong time");
  post(aimed, 1);
  return ok;
}

Outcome Model::answer(const Entry& entry, Member& caller) {
  const auto found = holds_.find(entry.related.value_or(UINT64_MAX));
  if (found == holds_.end()) return no_open_hold;
  Transfer paid = found->second.transfer;
  if (&owner(paid.credit) != &caller) return &owner(paid.debit) == &caller ? forbidden : no_open_hold;
  if (!found->second.is_offer) return forbidden;
  const bool accepts = entry.type == Type::capture;
  if (accepts) {
    paid.credit = static_cast<uint64_t>(entry.detail("accepted_into"));
    if (!accounts_.has(paid.credit) || paid.credit == paid.debit) return invalid;
    if (&owner(paid.credit) != &caller) return forbidden;
    if (is_debit_blocked(paid.debit)) return debit_blocked;
    if (const Outcome outcome = judge_credit(paid.credit); outcome != ok) return outcome;
  }
  require(entry.outcome != ok || has_same_money(entry.transfer, paid), "it differs from its offer");
  reserve(found->second, -1, accepts ? paid.amount : 0);
  if (accepts) move(paid, entry.position, 1);
  return ok;
}

Outcome Model::end_hold(const Entry& entry, Member& caller) {
  const bool is_partial = entry.type == Type::capture && entry.detail("whole") == 0;
  if (is_partial && entry.transfer.amount == 0) return invalid;
  const auto found = holds_.find(entry.related.value_or(UINT64_MAX));
  if (found == holds_.end()) return no_open_hold;
  Transfer paid = found->second.transfer;
  const bool is_payee = &owner(paid.credit) == &caller;
  if (!is_payee && &owner(paid.debit) != &caller) return no_open_hold;
  if (found->second.is_offer || (entry.type == Type::void_hold && !is_payee)) return forbidden;
  if (entry.type == Type::capture) {
    if (is_partial && entry.transfer.amount > paid.amount) return exceeds_pending_amount;
    if (is_debit_blocked(paid.debit)) return debit_blocked;
    if (const Outcome outcome = judge_credit(paid.credit); outcome != ok) return outcome;
  }
  if (is_partial) paid.amount = entry.transfer.amount;
  require(entry.outcome != ok || has_same_money(entry.transfer, paid), "it differs from its hold");
  reserve(found->second, -1, entry.type == Type::capture ? paid.amount : 0);
  if (entry.type == Type::capture) move(paid, entry.position, 1);
  return ok;
}

Outcome Model::pay_back(const Entry& entry, Member& caller) {
  const uint64_t original = entry.related.value_or(UINT64_MAX);
  const Wide paid_at = entry.detail("original_time");
  if (original >= entry.position || paid_at < 0 || paid_at > time_) return invalid;
  if (const Outcome outcome = judge_accounts(entry.transfer, caller); outcome != ok) return outcome;
  const Wide deadline = paid_at + thirty_days;
  const auto had_passed = [&](const auto& set_back) { return deadline < set_back.second; };
  if (deadline < time_ || std::any_of(set_backs_.upper_bound(original), set_backs_.end(), had_passed))
    return too_late;
  const auto row = caller.returns.find(original);
  const bool is_new = row == caller.returns.end() || row->second.deadline < time_;
  const Returned before = is_new ? Returned{} : row->second;
  const Wide sum = before.sum + entry.transfer.amount;
  if (sum > entry.detail("original_amount")) return exceeds_returnable_amount;
  const Outcome outcome =
      judge_payment(entry, caller, is_new && Wide{caller.returns.size()} >= caller.max_returns);
  if (outcome != ok) return outcome;
  caller.returns[original] = {std::max(before.deadline, deadline), sum};
  post(entry, 1);
  return ok;
}

void Model::drop_lapsed_returns(Member& member) const {
  for (int dropped = 0; dropped < 2; ++dropped) {
    const auto first =
        std::ranges::min_element(member.returns, {}, [](const auto& row) { return row.second.deadline; });
    if (first != member.returns.end() && first->second.deadline < time_) member.returns.erase(first);
  }
}

Outcome Model::judge_accounts(const Transfer& transfer, const Member& caller) {
  const auto& [gateway, id, debit, credit, amount] = transfer;
  if (!accounts_.has(debit) || !accounts_.has(credit) || amount == 0 || debit == credit) return invalid;
  return &owner(debit) == &caller ? ok : forbidden;
}

Outcome Model::judge_payment(const Entry& entry, const Member& caller, bool is_past_quota) {
  const auto& [gateway, id, debit, credit, amount] = entry.transfer;
  if (is_debit_blocked(debit)) return debit_blocked;
  if (accounts_[debit].balance - accounts_[debit].reserved < amount) return insufficient_funds;
  if (caller.cap >= 0 && crosses_members(entry.transfer) && passes_cap(caller, amount, entry.type == Type::hold))
    return exceeds_net_debit_cap;
  if (is_past_quota) return exceeds_quota;
  if (key_ != nullptr && key_->max_paid >= 0 && key_->paid + amount > key_->max_paid) return exceeds_quota;
  const std::optional<Listing>& listing = owner(credit).listing;
  if (listing && listing->is_inbox_only && credit != listing->inbox && crosses_members(entry.transfer) &&
      entry.type != Type::return_payment)
    return credit_blocked;
  const uint32_t payee = accounts_[credit].member;
  return entry.detail("expected_member", payee) == payee ? judge_credit(credit) : wrong_member;
}

bool Model::is_debit_blocked(uint64_t account) {
  return accounts_[account].state != AccountState::active || owner(account).suspension;
}

Outcome Model::judge_credit(uint64_t account) {
  if (accounts_[account].state == AccountState::closed) return credit_closed;
  return accounts_[account].state == AccountState::frozen || owner(account).suspension ? credit_blocked : ok;
}

void Model::post(const Entry& entry, int sign) {
  if (entry.type == Type::hold) {
    const HoldRank rank{era_, time_ + (entry.detail("timeout") * second), entry.position};
    const auto signer = version_ >= 4 ? std::optional(signer_) : std::nullopt;
    return reserve({entry.transfer, rank, is_routed(entry), key_, open_window_, signer, gateways_[signer_].key}, sign);
  }
  if (key_ != nullptr) key_->paid += Wide{entry.transfer.amount} * sign;
  move(entry.transfer, entry.position, sign);
}

void Model::move(const Transfer& transfer, uint64_t position, int sign) {
  const Wide amount = Wide{transfer.amount} * sign;
  accounts_[transfer.debit].balance -= static_cast<uint64_t>(amount);
  accounts_[transfer.credit].balance += static_cast<uint64_t>(amount);
  note(transfer.debit, position, sign);
  note(transfer.credit, position, sign);
  if (!crosses_members(transfer)) return;
  Member& payer = owner(transfer.debit);
  payer.debt += amount;
  payer.totals.paid += amount;
  payer.totals.paid_count += sign;
  Member& payee = owner(transfer.credit);
  payee.debt -= amount;
  payee.totals.received += amount;
  payee.totals.received_count += sign;
}

void Model::reserve(Hold hold, int sign, uint64_t paid) {
  const Wide amount = Wide{hold.transfer.amount} * sign;
  accounts_[hold.transfer.debit].reserved += static_cast<uint64_t>(amount);
  Member& payer = owner(hold.transfer.debit);
  payer.holds += sign;
  if (hold.is_offer) payer.offers[accounts_[hold.transfer.credit].member] += sign;
  if (hold.key != nullptr && hold.window == open_window_) hold.key->paid += amount + paid;
  if (crosses_members(hold.transfer)) payer.debt += amount;
  if (sign > 0) {
    holds_.emplace(std::get<2>(hold.rank), hold);
    hold_ranks_.insert(hold.rank);
  } else {
    holds_.erase(std::get<2>(hold.rank));
    hold_ranks_.erase(hold.rank);
  }
}

void Model::note(uint64_t account, uint64_t position, int sign) {
  if (!accounts_[account].has_past) return;
  auto& [needed, positions] = pasts_.at(account);
  if (sign < 0) return positions.pop_back();
  // Trials may yet be taken back, and must not push anything out.
  if (positions.size() >= 2 * needed && trials_.empty())
    positions.erase(positions.begin(), positions.end() - static_cast<ptrdiff_t>(needed));
  positions.push_back(position);
}

void Model::open_accounts(const Entry& entry) {
  require(entry.outcome != ok || entry.transfer.credit == accounts_.next(),
          "those are not the next accounts");
  for (uint64_t opened = 0; opened < entry.transfer.amount; ++opened)
    accounts_.open(
        {.member = static_cast<uint32_t>(entry.member), .has_past = pasts_.contains(accounts_.next())});
}

}  // namespace checker
