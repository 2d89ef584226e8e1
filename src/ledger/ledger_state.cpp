#include "ledger/ledger_state.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

namespace keelhold {
namespace {

// Those of the opening, as far as there is room, and all that own anything, even beyond the limit.
std::vector<MemberId> institutions_of(const Format1State& old) {
  boost::unordered_flat_set<MemberId> seen;
  for (MemberId member = 0; member < std::min<u64>(old.institutions, limits::members); ++member) {
    seen.insert(member);
  }
  for (AccountId account = 0; account < old.accounts; ++account)
    seen.insert(old.account(account).institution);
  for (const Format1Gateway& gateway : old.gateways) seen.insert(gateway.institution);
  std::vector<MemberId> sorted(seen.begin(), seen.end());
  std::ranges::sort(sorted);
  return sorted;
}

}  // namespace

Expected<LedgerState> LedgerState::from(const Format1State& old, const CallRing::Shape& ring,
                                        LedgerVersion version) {
  KEELHOLD_ASSERT(ring.capacity <= limits::remembered_calls);
  LedgerState state;
  state.ring_ = CallRing(ring);
  state.holds_ = IndexedTable<HoldRow>(ring.seed);
  state.returns_ = IndexedTable<ReturnRow>(ring.seed);
  state.hold_terms_ = IndexedTable<HoldTermsRow>(ring.seed);
  state.hold_signers_ = IndexedTable<HoldSignerRow>(ring.seed);
  state.counters_ = {.version = version,
                     .journal_size = old.journal_size,
                     .next_serial = old.next_serial,
                     .era = old.era,
                     .format1_ended = old.time};
  for (const MemberId member : institutions_of(old)) state.add_member(member);
  for (AccountId number = 0; number < old.accounts; ++number) {
    const Format1Account account = old.account(number);
    state.counters_.money += account.balance;
    state.accounts_.rows.push_back({.balance = account.balance,
                                    .newest_entry = account.newest_entry,
                                    .member = state.member_indexes_.at(account.institution)});
  }
  for (const Format1Gateway& gateway : old.gateways) {
    state.add_book({.key = gateway.key,
                    .member = state.member_indexes_.at(gateway.institution),
                    .revoked = gateway.revoked,
                    .closed = gateway.revoked,
                    .admissions = gateway.admissions,
                    .last_id = gateway.book.last_id,
                    .dropped_to = gateway.book.last_id,
                    .format1 = gateway.book});
  }
  KEELHOLD_TRY(state.check_accounts());
  KEELHOLD_TRY(state.check_books());
  return state;
}

__int128 LedgerState::highest_debt(MemberIndex member, bool after_open_window) const {
  __int128 debt = members_[member].debt.value();
  __int128 highest = debt;
  for (WindowNumber window = counters_.settled_windows + 1; window < open_window(); ++window) {
    debt -= nets_[net_row(member, window)].value();
    highest = std::max(highest, debt);
  }
  return after_open_window ? std::max(highest, debt + members_[member].totals.net()) : highest;
}

std::optional<MemberIndex> LedgerState::index_of(MemberId member) const {
  const auto found = member_indexes_.find(member);
  if (found == member_indexes_.end()) return std::nullopt;
  return found->second;
}

const MemberRow* LedgerState::find_member(MemberId member) const {
  const auto index = index_of(member);
  return index ? &members_[*index] : nullptr;
}

std::optional<AdmittedGateway> LedgerState::gateway(GatewayId gateway) const {
  if (gateway >= books_.size()) return std::nullopt;
  const BookRow row = books_[gateway];
  if (row.revoked) return std::nullopt;
  return AdmittedGateway{.institution = members_[row.member].id, .key = row.key};
}

std::vector<GatewayId> LedgerState::holders_of(const PublicKey& key) const {
  std::vector<GatewayId> holders;
  for (auto next = key_holders_.lower_bound({key, 0}); next != key_holders_.end() && next->first == key;
       ++next)
    holders.push_back(next->second);
  return holders;
}

std::optional<Position> LedgerState::last_stop_of(const PublicKey& key) const {
  const auto found = last_stops_.find(key);
  if (found == last_stops_.end()) return std::nullopt;
  return found->second;
}

std::optional<HoldRow> LedgerState::due_hold(Time now) const {
  const auto hold = holds_.lowest(HoldRow::queue());
  return hold && hold->is_due(counters_.era, now) ? hold : std::nullopt;
}

Time LedgerState::set_back_since(Position position) const {
  const auto next = std::ranges::upper_bound(set_backs_, position, {}, &SetBack::position);
  return std::max(position < counters_.set_back_at ? counters_.set_back_from : Time{},
                  next != set_backs_.end() ? next->from : Time{});
}

std::optional<GatewayId> LedgerState::find_key(const FindKey& query) const {
  for (const GatewayId holder : holders_of(query.key)) {
    const BookRow book = books_[holder];
    if (members_[book.member].id != query.other_than) return holder;
    if (holder != query.wanted_for && book.last_stop != no_position) return holder;
  }
  return std::nullopt;
}

std::optional<ReturnRow> LedgerState::lapsed_return(MemberIndex member, Time now, std::size_t skip) const {
  const auto row = returns_.lowest(member, skip);
  return row && row->has_lapsed(now) ? row : std::nullopt;
}

u64 LedgerState::open_offers(MemberIndex payer, MemberIndex payee) const {
  const auto found = open_offers_.find({payer, payee});
  return found != open_offers_.end() ? found->second : 0;
}

void LedgerState::count_offer(const HoldRow& offer, int direction) {
  const std::pair parties(accounts_[offer.debit].member, accounts_[offer.credit].member);
  open_offers_[parties] += direction;
  if (open_offers_[parties] == 0) open_offers_.erase(parties);
}

void LedgerState::add_member(MemberId member) {
  const bool is_new = list_member({.id = member});
  KEELHOLD_ASSERT(is_new);
  for (u64 window = 0; window < limits::unsettled_windows; ++window) nets_.push_back({});
}

bool LedgerState::list_member(const MemberRow& row) {
  if (!member_indexes_.emplace(row.id, static_cast<MemberIndex>(members_.size())).second) return false;
  members_.push_back(row);
  return true;
}

void LedgerState::add_book(const BookRow& row) {
  BookId& first_book = members_[row.member].first_book;
  first_book = std::min(first_book, static_cast<BookId>(books_.size()));
  books_.push_back(row);
  index_key(row.key, static_cast<GatewayId>(books_.size() - 1));
}

// The order of the calls must not matter, or a restored replica would answer otherwise than the rest.
void LedgerState::index_key(const PublicKey& key, GatewayId gateway) {
  key_holders_.emplace(key, gateway);
}

}  // namespace keelhold
