#include "ledger/invariants.hpp"

#include "ledger/ledger_replay.hpp"
#include "protocol/key_forms.hpp"

#define REQUIRE(condition) \
  if (!(condition)) return failure("line {}: {}", __LINE__, #condition)

namespace keelhold::fakes {
namespace {

class OwnBooks {
 public:
  OwnBooks(const Opening& opening, LedgerVersion version, std::vector<PublicKey> keys)
      : version_(version), money_(opening.accounts * opening.balance), keys_(std::move(keys)) {
    for (AccountId account = 0; account < opening.accounts; ++account) {
      accounts_[next_account_++] = {static_cast<MemberId>(account % opening.institutions), opening.balance};
    }
  }

  Expected<> add(const Entry& entry) {
    KEELHOLD_TRY(check_order(entry));
    REQUIRE(version_ >= 3 || !entry.needs_version_3());
    KEELHOLD_TRY(count(entry));
    if (entry.verdict == Verdict::ok) {
      KEELHOLD_TRY(follow_holds(entry));
      KEELHOLD_TRY(follow_money(entry));
      KEELHOLD_TRY(follow_stops(entry));
      KEELHOLD_TRY(follow_others(entry));
    } else {
      REQUIRE(!entry.second_member && entry.second == SecondSide{} && entry.first.previous == no_position);
    }
    ++position_;
    ++index_;
    return {};
  }

  Expected<> compare(const LedgerState& state) {
    REQUIRE(state.accounts().size() == accounts_.size() && state.holds().size() == holds_.size());
    __int128 money = 0;
    for (const auto& [number, own] : accounts_) {
      const AccountRow row = state.accounts()[number];
      REQUIRE(row.balance == own.balance && row.reserved == reserved(number) && row.state == own.state);
      REQUIRE(row.newest_entry == own.newest && state.owner_of(number).id == own.member);
      money += row.balance;
    }
    REQUIRE(money == money_ && money == state.counters().money);
    for (const MemberRow& row : state.members()) {
      REQUIRE(row.sequence == members_[row.id].sequence && row.debt.value() == debt(row.id));
      REQUIRE(row.totals == members_[row.id].totals[window_]);
    }
    for (const auto& [book, last_id] : last_ids_) REQUIRE(state.books()[book].last_id == last_id);
    REQUIRE(state.counters().next_serial == serial_ + 1);
    return {};
  }

 private:
  struct Account {
    MemberId member = 0;
    __int128 balance = 0;
    __int128 reserved = 0;
    Position newest = no_position;
    AccountState state = AccountState::active;
  };

  struct Member {
    SequenceNumber sequence = 0;
    bool is_suspended = false;
    Position last_suspension = 0;
    MemberLimits limits;
    u64 opened = 0;
    u64 holds = 0;
    std::map<WindowNumber, WindowTotals> totals;  // of unsettled windows
  };

  __int128 reserved(AccountId account) const { return accounts_.at(account).reserved; }

  __int128 debt(MemberId member) {
    __int128 sum = 0;
    for (const auto& [window, totals] : members_[member].totals) sum -= totals.net();
    for (const auto& [position, hold] : holds_) {
      if (hold.first_member == member && hold.second_member != member) sum += hold.amount;
    }
    return sum;
  }

  Expected<> count(const Entry& entry) {
    if (entry.first_member) REQUIRE(entry.first.sequence == ++members_[*entry.first_member].sequence);
    const bool has_other = entry.second_member && entry.second_member != entry.first_member;
    REQUIRE(entry.second.sequence == (has_other ? ++members_[*entry.second_member].sequence : 0));
    if (entry.first.is_of_call() || entry.type() == EntryType::void_ids) {
      TransferId& last_id = last_ids_[entry.first.book];
      REQUIRE(entry.first.id == last_id + 1);
      last_id += entry.first.is_of_call() ? 1 : entry.amount;
    } else if (entry.first.id != 0) {
      REQUIRE(entry.first.id == ++serial_);
    }
    return {};
  }

  Expected<> follow_holds(const Entry& entry) {
    Position ended = no_position;
    if (const auto* capture = std::get_if<tail::Capture>(&entry.tail)) ended = capture->hold;
    if (const auto* voided = std::get_if<tail::Void>(&entry.tail)) ended = voided->hold;
    if (const auto* expiry = std::get_if<tail::Expiry>(&entry.tail)) ended = expiry->hold;
    if (entry.type() == EntryType::hold) {
      holds_[position_] = entry;
      if (version_ >= 4) signers_[position_] = keys_.at(entry.first.signer);
      expiries_.emplace(std::get<tail::Hold>(entry.tail).expires_at, position_);
      accounts_.at(entry.debit).reserved += entry.amount;
      Member& payer = members_[*entry.first_member];
      REQUIRE(++payer.holds <= payer.limits.max_holds);
    } else if (ended != no_position) {
      REQUIRE(holds_.contains(ended));
      const Entry hold = holds_.extract(ended).mapped();
      expiries_.erase({std::get<tail::Hold>(hold.tail).expires_at, ended});
      accounts_.at(hold.debit).reserved -= hold.amount;
      --members_[*hold.first_member].holds;
      const bool is_due = ended < era_start_ || std::get<tail::Hold>(hold.tail).expires_at <= entry.time;
      REQUIRE(is_due == (entry.type() == EntryType::expiry));
      REQUIRE(entry.debit == hold.debit && entry.amount <= hold.amount);
      if (hold.route() != nullptr && !is_due) {
        REQUIRE(entry.needs_version_3() && entry.first_member == hold.second_member &&
                entry.amount == hold.amount);
        REQUIRE(accounts_.at(entry.credit).member == hold.second_member);
      } else {
        REQUIRE(!entry.needs_version_3() && entry.credit == hold.credit);
      }
      if (entry.type() == EntryType::void_hold) REQUIRE(entry.first_member == hold.second_member);
    }
    return {};
  }

  Expected<> post(const Entry& entry, AccountId number, __int128 change) {
    Account& account = accounts_.at(number);
    REQUIRE(entry.previous_of(number) == std::exchange(account.newest, index_));
    account.balance += change;
    REQUIRE(change != 0 && account.balance >= reserved(number) && account.state != AccountState::closed);
    money_ += change;
    return {};
  }

  Expected<> follow_money(const Entry& entry) {
    const __int128 amount = entry.amount;
    if (entry.type() == EntryType::funding) {
      members_[*entry.first_member].totals[window_].funded += amount;
      return post(entry, entry.credit, amount);
    }
    if (entry.type() == EntryType::defunding) {
      members_[*entry.first_member].totals[window_].defunded += amount;
      return post(entry, entry.debit, -amount);
    }
    if (!entry.moves_money() && entry.type() != EntryType::hold) return {};
    const Account& debit = accounts_.at(entry.debit);
    const Account& credit = accounts_.at(entry.credit);
    Member& payer = members_[debit.member];
    Member& payee = members_[credit.member];
    REQUIRE((entry.first_is_payee ? entry.second_member : entry.first_member) == debit.member);
    REQUIRE((entry.first_is_payee ? entry.first_member : entry.second_member) == credit.member);
    REQUIRE(!entry.first_is_payee || entry.type() == EntryType::capture);
    REQUIRE(!payer.is_suspended && !payee.is_suspended);
    REQUIRE(debit.state == AccountState::active && credit.state < AccountState::frozen);
    if (entry.moves_money()) {
      KEELHOLD_TRY(post(entry, entry.debit, -amount));
      KEELHOLD_TRY(post(entry, entry.credit, amount));
    }
    REQUIRE(debit.balance >= reserved(entry.debit));
    if (&payer == &payee) return {};
    if (entry.moves_money()) {
      payer.totals[window_].paid += amount;
      ++payer.totals[window_].paid_count;
      payee.totals[window_].received += amount;
      ++payee.totals[window_].received_count;
    }
    const auto& cap = payer.limits.net_debit_cap;
    if (!cap || entry.type() == EntryType::capture) return {};
    __int128 owed = debt(debit.member);
    REQUIRE(owed <= *cap);
    for (const auto& [window, totals] : payer.totals) {
      owed += totals.net();
      if (version_ >= 3 && (window < window_ || entry.type() == EntryType::hold)) REQUIRE(owed <= *cap);
    }
    return {};
  }

  void end_holds(const Entry& revocation) {
    const PublicKey& key = keys_.at(std::get<tail::Revocation>(revocation.tail).gateway);
    for (auto& [position, hold] : holds_) {
      if (hold.first_member != revocation.first_member ||
          (signers_.contains(position) && signers_[position] != key))
        continue;
      Time& expires_at = std::get<tail::Hold>(hold.tail).expires_at;
      expiries_.erase({expires_at, position});
      expiries_.emplace(expires_at = std::min(expires_at, revocation.time), position);
    }
  }

  Expected<> follow_stops(const Entry& entry) {
    if (entry.type() == EntryType::revocation && version_ >= 4) end_holds(entry);
    if (const auto* admission = std::get_if<tail::Admission>(&entry.tail)) {
      REQUIRE(!stopped_keys_.contains(admission->key) || stopped_keys_[admission->key] < entry.amount);
      stops_.erase(admission->gateway);
      keys_.resize(std::max<std::size_t>(keys_.size(), admission->gateway + 1));
      keys_[admission->gateway] = admission->key;
    } else if (const auto* stop = std::get_if<tail::Revocation>(&entry.tail);
               stop != nullptr && entry.first.id == 0) {
      REQUIRE(stop->along_with || !stops_.contains(stop->gateway) ||
              entry.amount == stops_[stop->gateway] + 1);
      stops_[stop->gateway] = stopped_keys_[stop->key] = position_;
    }
    return {};
  }

  Expected<> check_order(const Entry& entry) {
    const auto* stop = std::get_if<tail::Revocation>(&entry.tail);
    REQUIRE(!stop_to_come_ || (stop != nullptr && stop->along_with.value_or(stop->gateway) == stop_to_come_));
    stop_to_come_ = stop != nullptr ? stop->along_with : std::nullopt;
    if (!entry.first.is_of_call() && entry.type() != EntryType::defunding) return {};
    REQUIRE(holds_.empty() || (holds_.begin()->first >= era_start_ && expiries_.begin()->first > entry.time));
    return {};
  }

  Expected<> follow_others(const Entry& entry) {
    Member nobody;
    Member& member = entry.first_member ? members_[*entry.first_member] : nobody;
    if (entry.first.is_of_call() && entry.type() != EntryType::cancellation) REQUIRE(!member.is_suspended);
    if (entry.type() == EntryType::opening) {
      REQUIRE(entry.credit == next_account_);
      while (next_account_ < entry.credit + entry.amount) accounts_[next_account_++] = {*entry.first_member};
      if (entry.first.is_of_call()) member.opened += entry.amount;
      REQUIRE(!entry.first.is_of_call() || member.opened <= member.limits.max_accounts);
    } else if (const auto* change = std::get_if<tail::State>(&entry.tail)) {
      Account& account = accounts_.at(entry.credit);
      account.state = change->state;
      REQUIRE(account.member == entry.first_member);
      REQUIRE(account.state != AccountState::closed || account.balance == 0);
    } else if (const auto* limits = std::get_if<tail::Limits>(&entry.tail)) {
      MemberLimits& own = member.limits;
      own.net_debit_cap = limits->changes.net_debit_cap.value_or(own.net_debit_cap);
      own.max_accounts = limits->changes.max_accounts.value_or(own.max_accounts);
      own.max_holds = limits->changes.max_holds.value_or(own.max_holds);
    } else if (const auto* payment = std::get_if<tail::Return>(&entry.tail)) {
      const ReturnDetails& claim = payment->details;
      __int128& returned = returned_[{*entry.first_member, claim.original, claim.original_time}];
      returned += entry.amount;
      REQUIRE(returned <= claim.original_amount && entry.time <= claim.original_time + limits::return_period);
    } else if (const auto* part = std::get_if<tail::Window>(&entry.tail)) {
      REQUIRE(part->window == window_ && part->totals == member.totals[window_]);
      nets_ += part->totals.net();
    } else if (const auto* settled = std::get_if<tail::WindowSettled>(&entry.tail)) {
      for (auto& [id, one] : members_) one.totals.erase(settled->window);
    } else if (entry.type() == EntryType::window_closed) {
      REQUIRE(nets_ == 0);
      ++window_;
    } else if (const auto* lifted = std::get_if<tail::Resumption>(&entry.tail);
               lifted != nullptr && lifted->suspension == no_position) {
      REQUIRE(!member.is_suspended);
    } else if (entry.type() == EntryType::suspension || entry.type() == EntryType::resumption) {
      const bool suspends = entry.type() == EntryType::suspension;
      REQUIRE(member.is_suspended != suspends || (suspends && entry.amount == member.last_suspension + 1));
      member.is_suspended = suspends;
      if (suspends) member.last_suspension = position_;
    } else if (entry.type() == EntryType::recovery) {
      REQUIRE(entry.amount > std::exchange(position_, entry.amount));
      REQUIRE(entry.credit > std::exchange(next_account_, entry.credit));
    } else if (entry.type() == EntryType::set_time && version_ < 3) {
      era_start_ = position_;
    } else if (entry.type() == EntryType::set_time) {
      expiries_.clear();
      for (auto& [position, hold] : holds_) {
        Time& expires_at = std::get<tail::Hold>(hold.tail).expires_at;
        expiries_.emplace(expires_at += entry.time - Time{Duration(entry.amount)}, position);
      }
    } else if (const auto* raised = std::get_if<tail::Version>(&entry.tail)) {
      version_ = raised->version;
    } else if (const auto* delegated = std::get_if<tail::Delegated>(&entry.tail)) {
      REQUIRE(delegated->delegation.number > std::exchange(delegation_, delegated->delegation.number));
      REQUIRE(entry.first.id == 0 && !entry.first_member);
    }
    return {};
  }

  u64 index_ = 0;
  Position position_ = 0;
  AccountId next_account_ = 0;
  Position era_start_ = 0;
  LedgerVersion version_;
  u64 serial_ = 0;
  u64 delegation_ = 0;
  WindowNumber window_ = 1;
  __int128 money_;
  std::vector<PublicKey> keys_;  // by gateway
  std::map<Position, PublicKey> signers_;
  __int128 nets_ = 0;
  std::map<AccountId, Account> accounts_;
  std::map<GatewayId, Position> stops_;  // in force
  std::map<PublicKey, Position> stopped_keys_;
  std::optional<GatewayId> stop_to_come_;
  std::map<MemberId, Member> members_;
  std::map<BookId, TransferId> last_ids_;
  std::map<Position, Entry> holds_;
  std::set<std::pair<Time, Position>> expiries_;
  std::map<std::tuple<MemberId, Position, Time>, __int128> returned_;
};

Expected<> check_call(const TestLedger& test, const Call& call, const CallResult& result) {
  if (result.disposition != Disposition::executed && result.disposition != Disposition::known) return {};
  std::vector<FilledIn> filled_in;
  for (u16 index = 0; index < result.count; ++index) {
    const Entry entry = test.entry(result.position + index);
    const FirstSide& side = entry.first;
    REQUIRE(side.book == call.book && stem_of(side.key) == stem_of(call.key) && side.id == result.id + index);
    REQUIRE(side.index == index && side.count == result.count);
    if (result.disposition == Disposition::known) continue;
    REQUIRE(side.key == call.key);
    REQUIRE(result.count == call.operations.size() && operation_of(entry) == call.operations[index]);
    REQUIRE(entry.verdict == result.verdict_of(index) && entry.time == result.time);
    REQUIRE(side.atomic == call.atomic);
    REQUIRE(!call.atomic || (entry.verdict == Verdict::ok) == (result.verdict == Verdict::ok));
    const EntryType type = entry.type();
    if (entry.verdict == Verdict::ok &&
        (type == EntryType::capture || type == EntryType::void_hold || type == EntryType::opening)) {
      filled_in.push_back({index, entry.debit, entry.credit, entry.amount});
    }
  }
  REQUIRE(result.filled_in == filled_in);
  return {};
}

Expected<> check_results(const TestLedger& test) {
  const Numbering& positions = test.state().positions();
  for (const TestLedger::Step& step : test.steps()) {
    const auto* result = std::get_if<GatewayResult>(&step.output);
    if (result == nullptr) continue;
    REQUIRE(result->position ==
            (step.journal_size == 0 ? 0 : positions.number_of(step.journal_size - 1) + 1));
    if (result->disposition != Disposition::executed) continue;
    const auto body = decode<CommandBody>(std::get<GatewayCommand>(step.input).body).value();
    REQUIRE(result->calls.size() == body.calls.size() && result->reads.size() == body.reads.size());
    for (std::size_t index = 0; index < body.calls.size(); ++index) {
      KEELHOLD_TRY(check_call(test, body.calls[index], result->calls[index]));
    }
  }
  return {};
}

bool begins_with(const Snapshot& whole, const Snapshot& part) {
  return part.size() <= whole.size() &&
         encode(Snapshot(whole.begin(), whole.begin() + std::ssize(part))) == encode(part);
}

}  // namespace

Expected<> check_invariants(TestLedger& test) {
  OwnBooks books(test.shape().opening, test.shape().version, test.founding_keys());
  LedgerState applied = test.first_state();
  LedgerReplay replay(test.first_state());
  for (Position position = 0; position < test.journal().size(); ++position) {
    const Entry entry = test.entry_at(position);
    const auto added = books.add(entry).and_then([&] { return replay.add(test.journal()[position]); });
    if (!added) return failure("at position {}: {}", position, added.error().message);
    applied.apply(entry);
  }
  KEELHOLD_TRY(books.compare(test.state()));
  KEELHOLD_TRY(check_results(test));

  const Snapshot pages = pages_of(test.ledger());
  REQUIRE(begins_with(pages, pages_of(applied)));
  REQUIRE(replay.is_at_boundary());
  LedgerState replayed = std::move(replay).finish();
  REQUIRE(begins_with(pages, pages_of(replayed)));
  auto restored = ledger_from(pages);
  REQUIRE(restored.has_value() == test.ledger().is_runnable());
  REQUIRE(!restored || encode(pages_of(*restored)) == encode(pages));
  return {};
}

}  // namespace keelhold::fakes
