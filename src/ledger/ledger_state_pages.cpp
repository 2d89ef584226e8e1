// LedgerState as pages of a checkpoint, and what must hold of pages that a disk or a peer gave.

#include "base/versioned.hpp"
#include "ledger/ledger_state.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

struct LaterContents {
  u64 listings = 0;
  u64 keys = 0;
  u64 hold_terms = 0;
  Delegation delegation;

  bool operator==(const LaterContents&) const = default;
};

// The first page. The tables follow in the order of share_into(), each from a fresh page.
struct Contents {
  LedgerCounters counters;
  u64 accounts = 0;
  u64 members = 0;
  u64 books = 0;
  u64 holds = 0;
  u64 returns = 0;
  u64 closed_windows = 0;
  u64 calls = 0;
  u64 ring_capacity = 0;
  u64 former_keys = 0;
  u64 stopped_keys = 0;
  Numbering positions;
  Numbering account_numbers;
  Appended<LaterContents> later;  // once it is not empty, which takes version 3, and from version 4 on
  Appended<std::vector<SetBack>> set_backs;  // from version 4 on
};

// Far beyond any real count, and far enough from the end of the range that nothing overflows.
constexpr u64 largest_count = u64{1} << 62;

bool is_sound(const Sum& sum) {
  constexpr auto bound = static_cast<std::int64_t>(largest_count / 2);
  return sum.high > -bound && sum.high < bound;
}

bool is_sound(const Contents& contents) {
  const LedgerCounters& counters = contents.counters;
  return counters.version >= first_ledger_version && counters.journal_size < largest_count &&
         counters.next_serial > 0 && counters.next_serial - 1 <= counters.journal_size &&
         counters.era < counters.next_serial && contents.calls <= counters.journal_size &&
         contents.positions.is_sound(counters.journal_size) &&
         contents.account_numbers.is_sound(contents.accounts) &&
         contents.set_backs.value.has_value() == (counters.version >= 4) &&
         is_date(counters.recovery_date.value_or(Time{})) &&
         counters.settled_windows <= contents.closed_windows &&
         contents.closed_windows - counters.settled_windows <= limits::unsettled_windows;
}

Expected<Contents> take_contents(UnreadPages& unread) {
  if (unread.empty() || !unread.front()) return failure("the snapshot lacks the ledger");
  const Bytes& page = *std::exchange(unread, unread.subspan(1)).front();
  LedgerVersion version = 0;
  if (codec::Reader(page).read(version) && version > newest_ledger_version) {
    return failure("the ledger has version {}, which is from a later release", version);
  }
  auto contents = decode<Contents>(page);
  if (!contents || !is_sound(*contents)) return failure("the ledger's first page is malformed");
  return contents;
}

}  // namespace

Expected<LedgerState> LedgerState::restore(UnreadPages& unread, const IndexSeed& seed) {
  const auto contents = take_contents(unread);
  KEELHOLD_TRY(contents);
  LedgerState state;
  state.counters_ = contents->counters;
  state.positions_ = contents->positions;
  state.accounts_.numbers = contents->account_numbers;
  KEELHOLD_TRY(restore_into(state.accounts_.rows, contents->accounts, unread));
  TableOf<MemberRow> members;
  KEELHOLD_TRY(restore_into(members, contents->members, unread));
  for (u64 index = 0; index < members.size(); ++index) {
    if (!state.list_member(members[index])) return failure("the snapshot has a member twice");
  }
  KEELHOLD_TRY(restore_into(state.nets_, members.size() * limits::unsettled_windows, unread));
  KEELHOLD_TRY(restore_into(state.books_, contents->books, unread));
  KEELHOLD_TRY(restore_into(state.holds_, contents->holds, unread, seed));
  KEELHOLD_TRY(restore_into(state.returns_, contents->returns, unread, seed));
  KEELHOLD_TRY(restore_into(state.windows_, contents->closed_windows, unread));
  KEELHOLD_TRY(
      restore_into(state.ring_, contents->calls, unread, CallRing::Shape{contents->ring_capacity, seed}));
  KEELHOLD_TRY(restore_into(state.former_keys_, contents->former_keys, unread));
  KEELHOLD_TRY(restore_into(state.stopped_keys_, contents->stopped_keys, unread));
  const LaterContents later = contents->later.value.value_or(LaterContents{});
  state.delegation_ = later.delegation;
  if (later.delegation != Delegation{} && (!later.delegation.is_well_formed() || state.counters_.version < 3))
    return failure("the snapshot has an impossible delegation");
  KEELHOLD_TRY(restore_into(state.directory_, later.listings, unread, members.size()));
  KEELHOLD_TRY(restore_into(state.keys_, later.keys, unread));
  KEELHOLD_TRY(restore_into(state.hold_terms_, later.hold_terms, unread, seed));
  if (contents->set_backs.value) {
    state.set_backs_ = *contents->set_backs.value;
    KEELHOLD_TRY(restore_into(state.hold_signers_, contents->holds, unread, seed));
  } else {
    state.hold_signers_ = IndexedTable<HoldSignerRow>(seed);
  }
  if (!std::ranges::is_sorted(state.set_backs_, {}, &SetBack::position))
    return failure("the ledger's corrections of its time are out of order");
  KEELHOLD_TRY(state.index_keys());
  KEELHOLD_TRY(state.check_accounts());
  KEELHOLD_TRY(state.check_holds());
  KEELHOLD_TRY(state.check_hold_signers());
  KEELHOLD_TRY(state.check_members());
  KEELHOLD_TRY(state.check_books());
  KEELHOLD_TRY(state.index_member_tables());
  return state;
}

void LedgerState::share_into(Snapshot& snapshot) {
  Appended<LaterContents> later{
      LaterContents{directory_.size(), keys_.size(), hold_terms_.size(), delegation_}};
  Appended<std::vector<SetBack>> set_backs;
  if (counters_.version >= 4) {
    set_backs.value = set_backs_;
  } else if (later.value == LaterContents{}) {
    later.value.reset();
  }
  snapshot.push_back(std::make_shared<const Bytes>(encode(Contents{.counters = counters_,
                                                                   .accounts = accounts_.size(),
                                                                   .members = members_.size(),
                                                                   .books = books_.size(),
                                                                   .holds = holds_.size(),
                                                                   .returns = returns_.size(),
                                                                   .closed_windows = windows_.size(),
                                                                   .calls = ring_.calls(),
                                                                   .ring_capacity = ring_.capacity(),
                                                                   .former_keys = former_keys_.size(),
                                                                   .stopped_keys = stopped_keys_.size(),
                                                                   .positions = positions_,
                                                                   .account_numbers = accounts_.numbers,
                                                                   .later = later,
                                                                   .set_backs = set_backs})));
  accounts_.rows.share_into(snapshot);
  TableOf<MemberRow> members;
  for (const MemberRow& row : members_) members.push_back(row);
  members.share_into(snapshot);
  nets_.share_into(snapshot);
  books_.share_into(snapshot);
  holds_.share_into(snapshot);
  returns_.share_into(snapshot);
  windows_.share_into(snapshot);
  ring_.share_into(snapshot);
  former_keys_.share_into(snapshot);
  stopped_keys_.share_into(snapshot);
  directory_.share_into(snapshot);
  keys_.share_into(snapshot);
  hold_terms_.share_into(snapshot);
  hold_signers_.share_into(snapshot);
}

Expected<> LedgerState::index_keys() {
  for (GatewayId gateway = 0; gateway < books_.size(); ++gateway) index_key(books_[gateway].key, gateway);
  for (u64 place = 0; place < former_keys_.size(); ++place) {
    const FormerKeyRow former = former_keys_[place];
    if (former.gateway >= books_.size()) return failure("a former key has no gateway");
    index_key(former.key, former.gateway);
  }
  for (u64 place = 0; place < stopped_keys_.size(); ++place) {
    const StoppedKeyRow stopped = stopped_keys_[place];
    last_stops_[stopped.key] = stopped.stop;
  }
  return {};
}

Expected<> LedgerState::index_member_tables() {
  for (u64 place = 0; place < directory_.size(); ++place) {
    const ListingRow row = directory_[place];
    if (!accounts_.has(row.inbox) || accounts_[row.inbox].member != row.member)
      return failure("listing {} has an impossible inbox", place);
  }
  for (KeyIndex index = 0; index < keys_.size(); ++index) {
    if (!is_sound(keys_[index].paid)) return failure("a key has paid an impossible sum");
  }
  for (GatewayId gateway = 0; gateway < books_.size(); ++gateway) keys_.bind(gateway, books_[gateway].key);
  for (u64 place = 0; place < hold_terms_.size(); ++place) {
    const HoldTermsRow terms = hold_terms_[place];
    const auto hold = holds_.find(terms.position);
    if (!hold || (terms.key_charged != no_key && terms.key_charged >= keys_.size()))
      return failure("the hold at position {} has impossible terms", terms.position);
    if (terms.is_offer) count_offer(*hold, 1);
  }
  return {};
}

Expected<> LedgerState::check_accounts() const {
  if (counters_.money > limits::money) return failure("the ledger holds too much money");
  Amount unaccounted = counters_.money;
  Amount reserved = 0;
  for (u64 index = 0; index < accounts_.size(); ++index) {
    const auto number = [&] { return accounts_.numbers.number_of(index); };
    const AccountRow account = accounts_.rows[index];
    if (account.balance > unaccounted) return failure("the balances add up to more than the money");
    unaccounted -= account.balance;
    if (account.reserved > account.balance) return failure("account {} reserves more than it has", number());
    reserved += account.reserved;
    if (account.member >= members_.size()) return failure("account {} has no member", number());
    if (account.newest_entry != no_position && account.newest_entry >= counters_.journal_size) {
      return failure("account {} points past the end of the journal", number());
    }
  }
  if (unaccounted != 0) return failure("the balances add up to less than the money");
  __int128 held = 0;
  for (u64 place = 0; place < holds_.size(); ++place) held += holds_[place].amount;
  if (held != reserved) return failure("the holds do not add up to what is reserved");
  return {};
}

// check_accounts() has compared the totals, so an account without a hold has nothing reserved.
Expected<> LedgerState::check_holds() const {
  boost::unordered_flat_map<AccountId, Amount> held;
  for (u64 place = 0; place < holds_.size(); ++place) {
    const HoldRow hold = holds_[place];
    if (!accounts_.has(hold.debit) || !accounts_.has(hold.credit) || hold.position >= next_position()) {
      return failure("the hold at position {} is impossible", hold.position);
    }
    held[hold.debit] += hold.amount;
  }
  for (const auto& [account, amount] : held) {
    if (accounts_[account].reserved != amount) return failure("account {} does not match its holds", account);
  }
  return {};
}

// There are as many rows as holds, and no two for one hold.
Expected<> LedgerState::check_hold_signers() const {
  for (u64 place = 0; place < hold_signers_.size(); ++place) {
    const HoldSignerRow row = hold_signers_[place];
    const auto hold = holds_.find(row.position);
    if (!hold || accounts_[hold->debit].member != row.payer)
      return failure("the hold at position {} has an impossible signer", row.position);
  }
  return {};
}

Expected<> LedgerState::check_members() const {
  std::vector<u64> holds(members_.size());
  std::vector<u64> returns(members_.size());
  for (u64 place = 0; place < holds_.size(); ++place) ++holds[accounts_[holds_[place].debit].member];
  for (u64 place = 0; place < returns_.size(); ++place) {
    if (returns_[place].member >= members_.size()) return failure("a return has no member");
    ++returns[returns_[place].member];
  }
  for (MemberIndex index = 0; index < members_.size(); ++index) {
    const MemberRow& member = members_[index];
    if (member.holds != holds[index] || member.returns != returns[index] ||
        member.sequence > counters_.journal_size || !is_sound(member.totals.paid) ||
        !is_sound(member.totals.received)) {
      return failure("member {} has impossible counts", member.id);
    }
  }
  for (u64 row = 0; row < nets_.size(); ++row) {
    if (!is_sound(nets_[row])) return failure("a closed window has an impossible net");
  }
  return {};
}

Expected<> LedgerState::check_books() const {
  for (BookId number = 0; number < books_.size(); ++number) {
    const BookRow book = books_[number];
    if (book.member >= members_.size() || book.dropped_to > book.last_id ||
        book.last_id > max_leap_target + counters_.journal_size) {
      return failure("book {} is impossible", number);
    }
  }
  for (u64 slot = 0; slot < ring_.size(); ++slot) {
    const CallRow call = ring_[slot];
    if (call.book >= books_.size() || call.last_id() > books_[call.book].last_id) {
      return failure("the ring has an impossible call");
    }
  }
  return {};
}

}  // namespace keelhold
