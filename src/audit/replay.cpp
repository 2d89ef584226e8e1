#include "audit/replay.hpp"

#include <sys/mman.h>

#include <memory>
#include <ranges>

#include "audit/any_entry.hpp"
#include "audit/rules.hpp"

namespace keelhold {
namespace {

// A later part of a saved state. One that an audit of version 2 saved lacks it.
struct SavedTerms {
  std::vector<replay::ListedMember> listed;
  std::vector<replay::NamedKey> keys;
  std::vector<replay::HoldTerms> holds;
  Delegation delegation;
};

// The last part, from version 4 on.
struct SavedSigners {
  std::vector<replay::HoldSigner> holds;
  std::vector<replay::SetBack> set_backs;
};

template <class Key, class Value>
std::vector<Value> values_of(const std::map<Key, Value>& map) {
  std::vector<Value> values;
  values.reserve(map.size());
  for (const auto& [key, value] : map) values.push_back(value);
  return values;
}

Expected<> compare(const Entry& given, const Entry& right) {
  if (given == right) return {};
  if (given.verdict != right.verdict)
    return failure("its outcome is {} and should be {}", to_string(given.verdict), to_string(right.verdict));
  if (given.first.id != right.first.id) {
    return failure("its {} is {} and should be {}", serial_of(right) != 0 ? "serial" : "id", given.first.id,
                   right.first.id);
  }
  if (given.first.previous != right.first.previous || given.second.previous != right.second.previous)
    return failure("a back-pointer is wrong");
  if (given.first.sequence != right.first.sequence || given.second != right.second)
    return failure("a sequence number is wrong");
  if (given.first != right.first) return failure("it does not fit its call");
  if (given.tail != right.tail) return failure("its tail is not that of this {}", to_string(right.type()));
  return failure("its members, accounts, amount or reference are not those of this {}",
                 to_string(right.type()));
}

Expected<> check_none_is_due(const replay::State& state, Time time) {
  if (const auto hold = state.due_hold(time))
    return failure("the hold at position {} should have expired by then", hold->position);
  return {};
}

constexpr auto has_key = [](const auto& one) { return one.key.has_value(); };

bool is_of_type(ByteView entry, EntryType type) {
  const auto frame = entry.size() != JournalEntry::encoded_bytes ? frame_of(entry) : std::nullopt;
  return frame && frame->head.type == static_cast<u8>(type);
}

Error lacks_founding_keys(Position position, std::string_view deed) {
  return {fmt::format(
      "the entry at position {} {}, and cannot be checked without the founding's keys: "
      "`gateway-public-keys` beside the genesis file is missing, unreadable, or not the one that it names. "
      "Copy it there again",
      position, deed)};
}

// Payments go to and fro between all of them, so with small pages each would miss the TLB twice.
void reserve_in_huge_pages(std::vector<replay::Account>& rows, u64 count) {
  constexpr std::size_t huge_page = 2 * mib;
  rows.reserve(count);
  void* first = rows.data();
  std::size_t bytes = count * sizeof(replay::Account);
  if (std::align(huge_page, huge_page, first, bytes) != nullptr) ::madvise(first, bytes, MADV_HUGEPAGE);
}

}  // namespace

Replay::Replay(const Opening& opening, u64 ring, u64 key_span, LedgerVersion opening_version)
    : opening_version_(opening_version) {
  state_.opening_institutions = opening.institutions;
  state_.money = opening.accounts * opening.balance;
  state_.keys = {.ring = ring, .span = std::max(ring, key_span)};
  reserve_in_huge_pages(state_.accounts.rows, opening.accounts);
  for (AccountId number = 0; number < opening.accounts; ++number) {
    state_.accounts.rows.push_back(
        {.balance = opening.balance, .member = static_cast<MemberId>(number % opening.institutions)});
  }
  for (GatewayId number = 0; number < opening.gateways; ++number)
    state_.gateways.push_back({.member = number % opening.institutions});
}

void Replay::take_founding_keys(std::span<const PublicKey> keys) {
  for (std::size_t number = 0; number < std::min(keys.size(), state_.gateways.size()); ++number) {
    if (std::optional<PublicKey>& key = state_.gateways[number].key; !key) key = keys[number];
  }
  for (auto& [position, signer] : state_.hold_signers) {
    if (!signer.key && signer.gateway < keys.size()) signer.key = keys[signer.gateway];
  }
}

void Replay::save(Bytes& out) const {
  append_encoded(out, state_.holds.all());
  append_encoded(out, state_.returns.all());
  append_encoded<replay::PlainState>(out, state_);
  append_encoded(out, SavedTerms{values_of(state_.listed), values_of(state_.named_keys),
                                 values_of(state_.hold_terms), state_.delegation});
  if (state_.version >= 4) append_encoded(out, SavedSigners{values_of(state_.hold_signers), state_.set_backs});
}

std::optional<Replay> Replay::restore(codec::Reader& reader) {
  Replay restored;
  replay::State& state = restored.state_;
  std::vector<replay::Hold> holds;
  std::vector<replay::Returned> returns;
  SavedTerms later;
  SavedSigners signers;
  if (!reader.read(holds) || !reader.read(returns) || !reader.read<replay::PlainState>(state) ||
      (!reader.at_end() && !reader.read(later)) || (state.version >= 4 && !reader.read(signers)))
    return std::nullopt;
  state.set_backs = signers.set_backs;
  for (const replay::HoldSigner& one : signers.holds) state.hold_signers[one.hold] = one;
  state.delegation = later.delegation;
  for (const replay::Hold& hold : holds) state.holds.insert(hold);
  for (const replay::ListedMember& one : later.listed) {
    state.listed[one.member] = one;
    state.routes[one.listing.routing] = one.member;
  }
  for (const replay::NamedKey& one : later.keys) state.named_keys[one.key] = one;
  for (const replay::HoldTerms& one : later.holds) state.hold_terms[one.hold] = one;
  for (const replay::Hold& hold : holds) {
    if (state.is_offer(hold)) ++state.offers_like(hold);
  }
  for (const replay::Returned& row : returns) state.returns.insert(row);
  for (std::size_t place = 0; place < state.members.size(); ++place)
    state.member_places[state.members[place].id] = place;
  return restored;
}

// Rights go to every gateway that has the key.
Expected<> Replay::check_can_follow(ByteView entry) const {
  if (entry.empty() || entry.front() != version_3_format_byte || !is_of_type(entry, EntryType::admission) ||
      std::ranges::all_of(state_.gateways, has_key))
    return {};
  return tl::unexpected(lacks_founding_keys(position(), "names a key's rights"));
}

Expected<Entry> Replay::apply(ByteView entry) {
  KEELHOLD_TRY(check_can_follow(entry));
  const bool is_format1 = entry.size() == JournalEntry::encoded_bytes;
  auto followed = is_format1 ? follow_format1(entry) : follow_format3(entry);
  // A founding key may have been admitted again, and then revoked as a key that the audit takes for another.
  if (!followed && is_of_type(entry, EntryType::expiry) &&
      state_.version >= 4 && state_.totals.operator_orders > 0 &&
      !(std::ranges::all_of(std::views::values(state_.hold_signers), has_key) &&
        std::ranges::all_of(state_.gateways, has_key)))
    return tl::unexpected(lacks_founding_keys(position(), "ends a hold that may be a revoked key's"));
  if (!followed)
    return failure("the journal entry at position {} is wrong: {}", position(), followed.error().message);
  if (const FirstSide& side = followed->first; !is_format1 && side.is_of_call() && side.index == 0)
    KEELHOLD_TRY(state_.keys.add(side.book, side.key, position()));
  state_.time = followed->time;
  ++state_.entries;
  ++state_.position;
  return followed;
}

void Replay::prefetch(ByteView entry) const {
  // Of the debit account, which the credit account follows.
  const std::size_t offset = entry.size() == JournalEntry::encoded_bytes ? 14 : 22;
  std::array<AccountId, 2> accounts{};
  std::memcpy(accounts.data(), &entry[offset], sizeof accounts);
  for (const AccountId account : accounts) {
    if (state_.accounts.has(account)) __builtin_prefetch(&state_.accounts[account]);
  }
}

Expected<> Replay::check_read(AccountId account, Position position, const ReadResult& read) const {
  const replay::Account& replayed = state_.accounts[account];
  const BalanceReading right{replayed.balance, replayed.reserved, replayed.state, replayed.newest_entry};
  const auto* given = std::get_if<BalanceReading>(&read);
  if (given != nullptr && *given == right && position == state_.position) return {};
  const auto words_for = [](const BalanceReading& reading) {
    return fmt::format("balance {}, reserved {}, {}, newest entry {}", reading.balance, reading.reserved,
                       to_string(reading.state), reading.newest_entry);
  };
  return failure("the cluster read account {} at position {} as {}; the journal gives {} at position {}",
                 account, position, given != nullptr ? words_for(*given) : "declined", words_for(right),
                 state_.position);
}

Expected<> Replay::check_end() {
  if (state_.call || state_.stop || state_.window_entries > 0)
    return failure("the journal ends within a call or a stop, or within the closing of a window");
  if (const auto ended = end_expiries(state_.time); !ended)
    return failure("at the end of the journal, {}", ended.error().message);
  KEELHOLD_TRY(state_.keys.compare());
  Sum sum;
  for (const replay::Account& account : state_.accounts.rows) sum += account.balance;
  if (sum.value() != state_.money)
    return failure("the balances add up to {}, and should to {}", sum.value(), state_.money);
  return {};
}

Expected<Entry> Replay::follow_format1(ByteView bytes) {
  const auto old = decode<JournalEntry>(bytes);
  if (!old) return failure("it is malformed");
  if (state_.version >= first_ledger_version) return failure("it is in format 1, which has ended");
  KEELHOLD_TRY(replay::follow_format1(state_, *old));
  Entry entry = restate(*old);
  if (!entry.moves_money()) return entry;
  entry.first_member = state_.accounts[entry.first_is_payee ? entry.credit : entry.debit].member;
  if (!entry.first_is_payee) entry.second_member = state_.accounts[entry.credit].member;
  return entry;
}

Expected<Entry> Replay::follow_format3(ByteView bytes) {
  auto given = decode_entry(bytes);
  KEELHOLD_TRY(given);
  if (state_.version < first_ledger_version) KEELHOLD_TRY(begin_format3());
  if (given->needs_version_3() && state_.version < 3) return failure("only version 3 writes such an entry");
  KEELHOLD_TRY(check_order(*given));
  if (given->first.is_of_call() || given->type() == EntryType::defunding)
    KEELHOLD_TRY(check_none_is_due(state_, given->time));
  Entry right{.time = given->time, .seed = given->seed, .tail = given->tail};
  if (given->first.is_of_call()) {
    KEELHOLD_TRY(replay::follow_call(state_, *given, right));
  } else if (given->type() == EntryType::expiry) {
    KEELHOLD_TRY(replay::follow_expiry(state_, right));
  } else {
    KEELHOLD_TRY(replay::follow_command(state_, *given, right));
  }
  complete_sides(right);
  KEELHOLD_TRY(compare(*given, right));
  state_.seed = right.seed;
  return given;
}

Expected<> Replay::begin_format3() {
  state_.version = opening_version_;
  const auto founders = std::min<MemberId>(state_.opening_institutions, limits::members);
  std::set<MemberId> others;
  for (const replay::Account& account : state_.accounts.rows) {
    if (account.member >= founders) others.insert(account.member);
  }
  for (replay::Gateway& gateway : state_.gateways) {
    if (!gateway.decided_above.empty())
      return failure("format 1 has ended, and left id {} undecided", gateway.lowest_undecided);
    gateway.is_book_closed = !gateway.admitted;
    if (gateway.member >= founders) others.insert(gateway.member);
  }
  for (MemberId member = 0; member < founders; ++member) state_.add_member(member);
  for (const MemberId member : others) state_.add_member(member);
  return {};
}

// A block's entries are those that share its seed. A recovery's keep the seed of the last block.
Expected<> Replay::check_order(const Entry& entry) {
  const EntryType type = entry.type();
  const bool sets_time = type == EntryType::set_time && entry.verdict == Verdict::ok;
  const bool begins_block = entry.seed != state_.seed;
  if (!is_date(entry.time)) return failure("its time is no date");
  if (entry.time < state_.time && !sets_time) return failure("its time is earlier than the last entry's");
  if (state_.call && (begins_block || !entry.first.is_of_call()))
    return failure("the call before it is cut short");
  if (state_.window_entries > 0 &&
      (begins_block || (type != EntryType::window && type != EntryType::window_closed)))
    return failure("the closing of a window before it is cut short");
  if (state_.stop && (begins_block || type != EntryType::revocation || entry.first.id != 0))
    return failure("the stop before it is cut short");
  if (type == EntryType::recovery || type == EntryType::void_ids) return end_expiries(state_.time);
  if (begins_block) {
    KEELHOLD_TRY(end_expiries(state_.time));
    state_.expiries = 0;
  } else if (entry.time != state_.time && !sets_time) {
    return failure("its time is not its block's");
  }
  // An entry that sets the time hides the time at which its block began.
  if (type != EntryType::expiry) return end_expiries(sets_time ? state_.time : entry.time);
  if (!state_.expiries || ++*state_.expiries > limits::expiries_per_block)
    return failure("it is not among the expiries with which its block begins");
  return {};
}

Expected<> Replay::end_expiries(Time time) {
  const std::optional<u64> written = std::exchange(state_.expiries, std::nullopt);
  if (!written || *written == limits::expiries_per_block) return {};
  return check_none_is_due(state_, time);
}

void Replay::complete_sides(Entry& right) {
  if (right.first_member) right.first.sequence = ++state_.member(*right.first_member).sequence;
  if (right.second_member && right.second_member != right.first_member)
    right.second.sequence = ++state_.member(*right.second_member).sequence;
  if (!right.moves_money()) return;
  const auto link = [&](bool is_credit) {
    return std::exchange(state_.accounts[is_credit ? right.credit : right.debit].newest_entry, entries());
  };
  right.first.previous = link(right.first_is_payee);
  if (right.second_member) right.second.previous = link(!right.first_is_payee);
}

}  // namespace keelhold
