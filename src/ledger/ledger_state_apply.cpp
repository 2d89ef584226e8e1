// What each type of entry does to LedgerState.

#include "ledger/ledger_state.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

template <class Table, class Change>
void update(Table& table, u64 index, const Change& change) {
  auto row = table[index];
  change(row);
  table.set(index, row);
}

}  // namespace

class LedgerState::Applier {
 public:
  Applier(LedgerState& state, const Entry& entry)
      : state_(state),
        counters_(state.counters_),
        entry_(entry),
        index_(state.counters_.journal_size),
        position_(state.next_position()) {}

  void apply() {
    // A decline too, or a member whose quota is full of lapsed rows could never drop one.
    if (entry_.type() == EntryType::return_payment) drop_lapsed_returns();
    if (entry_.verdict == Verdict::ok) std::visit(*this, entry_.tail);
    count_in_feeds(1);
    if (entry_.first.ends_call()) end_call();
    if (!ids_used() && entry_.first.id != 0) ++counters_.next_serial;
    counters_.last_time = entry_.time;
    ++counters_.journal_size;
  }

  void take_back() {
    --counters_.journal_size;
    count_in_feeds(-1);
    if (entry_.type() == EntryType::hold) {
      end_hold(state_.next_position());
    } else {
      pay(-1, entry_.first.previous, entry_.second.previous);
      state_.keys_.charge(signing_key(), -__int128{entry_.amount});
    }
  }

  // Each of these is for an `ok` entry.

  void operator()(const tail::Transfer& /*tail*/) {
    pay();
    state_.keys_.charge(signing_key(), entry_.amount);
  }

  void operator()(const tail::Hold& tail) {
    const HoldRow hold{position_, entry_.debit, entry_.credit, entry_.amount, counters_.era, tail.expires_at};
    state_.holds_.insert(hold);
    reserve(hold, 1);
    const HoldTermsRow terms{position_, state_.open_window(), signing_key(), tail.route.has_value()};
    if (terms.is_offer || terms.key_charged != no_key) state_.hold_terms_.insert(terms);
    if (terms.is_offer) state_.count_offer(hold, 1);
    state_.keys_.charge(terms.key_charged, hold.amount);
    if (counters_.version >= 4)
      state_.hold_signers_.insert({position_, first_index(), true, state_.books_[entry_.first.signer].key});
  }

  void operator()(const tail::Capture& tail) {
    end_hold(tail.hold, entry_.amount);
    pay();
  }

  void operator()(const tail::Void& tail) { end_hold(tail.hold); }
  void operator()(const tail::Expiry& tail) { end_hold(tail.hold); }

  void operator()(const tail::Return& tail) {
    ReturnRow row{first_index(), tail.details.original, entry_.amount,
                  tail.details.original_time + limits::return_period};
    if (state_.returns_.find(row.key())) {
      const ReturnRow earlier = drop_return(row);
      if (!earlier.has_lapsed(entry_.time)) row.returned += earlier.returned;
      row.deadline = std::max(row.deadline, earlier.deadline);
    }
    state_.returns_.insert(row);
    ++first_member().returns;
    pay();
    state_.keys_.charge(signing_key(), entry_.amount);
  }

  void operator()(const tail::Opening& /*tail*/) {
    const AccountRow empty{.member = first_index()};
    for (u64 opened = 0; opened < entry_.amount; ++opened) state_.accounts_.rows.push_back(empty);
    if (entry_.first.is_of_call()) first_member().accounts += entry_.amount;
  }

  void operator()(const tail::State& tail) {
    update(state_.accounts_, entry_.credit, [&](AccountRow& account) { account.state = tail.state; });
  }

  void operator()(const tail::Cancellation& /*tail*/) {}

  void operator()(const tail::VoidIds& /*tail*/) {
    update(state_.books_, entry_.first.book, [&](BookRow& book) { book.last_id += entry_.amount; });
  }

  void operator()(const tail::Funding& /*tail*/) {
    post(entry_.credit, entry_.amount, index_).totals.funded += entry_.amount;
    counters_.money += entry_.amount;
  }

  void operator()(const tail::Defunding& /*tail*/) {
    post(entry_.debit, -entry_.amount, index_).totals.defunded += entry_.amount;
    counters_.money -= entry_.amount;
  }

  void operator()(const tail::Admission& tail) {
    // Such a gateway was never out, so its waiting calls and its signed stop commands stay good.
    const bool changes_only_rights = tail.rights && tail.gateway < state_.books_.size() &&
                                     state_.books_[tail.gateway].key == tail.key &&
                                     !state_.books_[tail.gateway].revoked;
    if (tail.gateway == state_.books_.size()) state_.add_book({.key = tail.key, .member = first_index()});
    update(state_.books_, tail.gateway, [&](BookRow& book) {
      if (book.key != tail.key) state_.former_keys_.push_back({book.key, tail.gateway});
      state_.index_key(tail.key, tail.gateway);
      book.stopped = false;
      book.key = tail.key;
      book.revoked = book.closed = false;
      if (changes_only_rights) return;
      // Not a count: one that `recover` has lost and the operators repeat must not pass for the same
      // admission.
      book.admissions += 1 + static_cast<u64>(entry_.time.time_since_epoch().count());
    });
    if (!tail.rights) return state_.keys_.bind(tail.gateway, tail.key);
    state_.keys_.set(tail.key, *tail.rights);
    for (const GatewayId holder : state_.holders_of(tail.key))
      state_.keys_.bind(holder, state_.books_[holder].key);
  }

  void operator()(const tail::Revocation& tail) {
    update(state_.books_, tail.gateway, [&](BookRow& book) {
      book.revoked = true;
      if (entry_.first.id != 0) return;
      book.last_stop = position_;
      book.stopped = true;
      state_.stopped_keys_.push_back({book.key, position_});
      state_.last_stops_[book.key] = position_;
    });
    make_holds_due(state_.books_[tail.gateway]);
  }

  void operator()(const tail::MemberAdded& tail) { state_.add_member(tail.member); }

  void operator()(const tail::Limits& tail) {
    MemberRow& member = first_member();
    if (const auto& cap = tail.changes.net_debit_cap) {
      member.has_cap = cap->has_value();
      member.net_debit_cap = cap->value_or(0);
    }
    member.max_accounts = tail.changes.max_accounts.value_or(member.max_accounts);
    member.max_holds = tail.changes.max_holds.value_or(member.max_holds);
    member.max_returns = tail.changes.max_returns.value_or(member.max_returns);
  }

  void operator()(const tail::Suspension& /*tail*/) { first_member().suspension = position_; }

  void operator()(const tail::Resumption& /*tail*/) {
    first_member().suspension = no_position;
    ++first_member().resumptions;
  }

  void operator()(const tail::Window& tail) {
    state_.nets_.set(net_row(first_index(), tail.window), Sum{} += -tail.totals.net());
    first_member().totals = {};
  }

  void operator()(const tail::WindowClosed& /*tail*/) {
    const auto members = static_cast<u32>(state_.members_.size());
    state_.windows_.push_back({position_ - members, members});
    state_.keys_.begin_window();
    if (counters_.version >= 4) charge_earlier_windows_holds();
  }

  void operator()(const tail::WindowSettled& tail) {
    for (MemberIndex index = 0; index < state_.members_.size(); ++index) {
      update(state_.nets_, net_row(index, tail.window),
             [&](Sum& net) { state_.members_[index].debt += -std::exchange(net, {}).value(); });
    }
    ++counters_.settled_windows;
  }

  void operator()(const tail::SetTime& /*tail*/) {
    const Time left{Duration(entry_.amount)};
    if (counters_.version >= 3) carry_holds_over(left);
    ++counters_.era;
    if (entry_.time < left) counters_.block_set_back_from = std::max(counters_.block_set_back_from, left);
    if (entry_.time >= counters_.last_time) return;
    if (counters_.version >= 4) {
      std::erase_if(state_.set_backs_, [&](const SetBack& one) { return one.from <= counters_.last_time; });
      return state_.set_backs_.push_back({position_, counters_.last_time});
    }
    counters_.set_back_at = position_;
    counters_.set_back_from = std::max(counters_.set_back_from, counters_.last_time);
  }

  void operator()(const tail::Version& tail) {
    counters_.version = tail.version;
    if (tail.version != 4) return;
    for (u64 place = 0; place < state_.holds_.size(); ++place) {
      const HoldRow hold = state_.holds_[place];
      state_.hold_signers_.insert({hold.position, state_.accounts_[hold.debit].member});
    }
    charge_earlier_windows_holds();
  }

  void operator()(const tail::Recovery& tail) {
    state_.positions_.leaps.push_back({index_, entry_.amount});
    state_.accounts_.numbers.leaps.push_back({state_.accounts_.size(), entry_.credit});
    counters_.recovery_date = tail.date;
  }

  void operator()(const tail::Listed& tail) { state_.directory_.set(first_index(), tail.listing, position_); }

  void operator()(const tail::Delegated& tail) { state_.delegation_ = tail.delegation; }

 private:
  MemberIndex first_index() const { return state_.member_indexes_.at(*entry_.first_member); }
  MemberRow& first_member() const { return state_.members_[first_index()]; }
  KeyIndex signing_key() const { return state_.keys_.of_gateway(entry_.first.signer); }
  // Otherwise an id is a serial.
  bool ids_used() const { return entry_.first.is_of_call() || entry_.type() == EntryType::void_ids; }

  // In each of these, a `direction` of 1 does it and -1 undoes it.

  void count_in_feeds(int direction) {
    if (entry_.first_member) first_member().sequence += direction;
    if (entry_.second_member && entry_.second_member != entry_.first_member) {
      state_.members_[state_.member_indexes_.at(*entry_.second_member)].sequence += direction;
    }
  }

  void pay(int direction, Position newest_of_debit, Position newest_of_credit) {
    const __int128 amount = direction * __int128{entry_.amount};
    MemberRow& payer = post(entry_.debit, static_cast<Amount>(-amount), newest_of_debit);
    MemberRow& payee = post(entry_.credit, static_cast<Amount>(amount), newest_of_credit);
    if (&payer == &payee) return;
    payer.debt += amount;
    payer.totals.paid += amount;
    payer.totals.paid_count += direction;
    payee.debt += -amount;
    payee.totals.received += amount;
    payee.totals.received_count += direction;
  }

  void reserve(const HoldRow& hold, int direction) {
    const __int128 amount = direction * __int128{hold.amount};
    update(state_.accounts_, hold.debit, [&](AccountRow& account) {
      account.reserved += static_cast<Amount>(amount);
      KEELHOLD_ASSERT(account.reserved <= account.balance);
      MemberRow& payer = state_.members_[account.member];
      payer.holds += direction;
      if (state_.accounts_[hold.credit].member != account.member) payer.debt += amount;
    });
  }

  // Into the next era, each with the time that it had left. One that is due stays behind, and so stays due.
  void carry_holds_over(Time left) {
    std::vector<HoldRow> open;
    for (u64 place = 0; place < state_.holds_.size(); ++place) {
      if (const HoldRow hold = state_.holds_[place]; !hold.is_due(counters_.era, left)) open.push_back(hold);
    }
    for (HoldRow hold : open) {
      state_.holds_.erase(hold.position);
      hold.era = counters_.era + 1;
      hold.expires_at = entry_.time + std::min<Duration>(hold.expires_at - left, limits::max_hold_timeout);
      state_.holds_.insert(hold);
    }
  }

  // No call executes while a hold is due, so none of these can be captured. Later blocks free their money.
  // Before version 4 no hold has a signer's row.
  void make_holds_due(const BookRow& revoked) {
    for (const HoldSignerRow& signed_by : state_.hold_signers_.in_queue(revoked.member)) {
      if (!signed_by.may_be(revoked.key)) continue;
      HoldRow hold = state_.holds_.erase(signed_by.position);
      hold.expires_at = std::min(hold.expires_at, entry_.time);
      state_.holds_.insert(hold);
    }
  }

  // They may be captured in the open window, so they take up their keys' limits in it.
  void charge_earlier_windows_holds() {
    for (u64 place = 0; place < state_.hold_terms_.size(); ++place) {
      const HoldTermsRow terms = state_.hold_terms_[place];
      if (terms.window < state_.open_window())
        state_.keys_.charge(terms.key_charged, state_.holds_.find(terms.position).value().amount);
    }
  }

  void pay() { pay(1, index_, index_); }

  void end_hold(Position position, Amount paid = 0) {
    const HoldRow hold = state_.holds_.erase(position);
    reserve(hold, -1);
    if (counters_.version >= 4) state_.hold_signers_.erase(position);
    if (!state_.hold_terms_.find(position)) return;
    const HoldTermsRow terms = state_.hold_terms_.erase(position);
    if (terms.is_offer) state_.count_offer(hold, -1);
    // Only a hold that counts in this window gives anything back.
    if (counters_.version >= 4 || terms.window == state_.open_window())
      state_.keys_.charge(terms.key_charged, __int128{paid} - hold.amount);
  }

  // Adds `change`, modulo 2^64, to the balance. Returns the account's member.
  MemberRow& post(AccountId number, Amount change, Position newest_entry) {
    AccountRow account = state_.accounts_[number];
    account.balance += change;
    KEELHOLD_ASSERT(account.reserved <= account.balance && account.balance <= limits::money);
    account.newest_entry = newest_entry;
    state_.accounts_.set(number, account);
    return state_.members_[account.member];
  }

  ReturnRow drop_return(const ReturnRow& row) {
    --state_.members_[row.member].returns;
    return state_.returns_.erase(row.key());
  }

  void drop_lapsed_returns() {
    for (std::size_t count = 0; count < drops_per_return; ++count) {
      if (const auto row = state_.lapsed_return(first_index(), entry_.time)) drop_return(*row);
    }
  }

  void end_call() {
    const FirstSide& side = entry_.first;
    update(state_.books_, side.book, [&](BookRow& book) { book.last_id = side.id; });
    const auto dropped =
        state_.ring_.push({side.book, side.key, side.id - side.index, position_ - side.index, side.count});
    if (!dropped) return;
    update(state_.books_, dropped->book, [&](BookRow& book) { book.dropped_to = dropped->last_id(); });
  }

  LedgerState& state_;
  LedgerCounters& counters_;
  const Entry& entry_;
  u64 index_;
  Position position_;
};

void LedgerState::apply(const Entry& entry) {
  Applier(*this, entry).apply();
}

void LedgerState::take_back(const Entry& entry) {
  KEELHOLD_ASSERT(entry.verdict == Verdict::ok && entry.type() <= EntryType::hold &&
                  !entry.first.ends_call());
  Applier(*this, entry).take_back();
}

}  // namespace keelhold
