#pragma once

// What the audit knows of the ledger after some entries.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "audit/key_uses.hpp"
#include "protocol/entry.hpp"
#include "protocol/numbering.hpp"

namespace keelhold {

struct ReplayTotals {
  u64 settled = 0;   // transfers, captures and returns
  u64 declined = 0;  // operations of any kind
  u64 void_runs = 0;
  u64 operator_orders = 0;  // numbered ones
  u64 stop_orders = 0;
  Sum funded;
  Sum defunded;
};

namespace replay {

// None lies across two cache lines.
struct alignas(32) Account {
  Amount balance = 0;
  Amount reserved = 0;
  Position newest_entry = no_position;
  MemberId member = 0;
  AccountState state = AccountState::active;

  Amount available() const { return balance - reserved; }
};

// By their numbers.
struct Accounts {
  std::vector<Account> rows;
  Numbering numbers;

  u64 size() const { return rows.size(); }
  AccountId next() const { return numbers.number_of(size()); }
  bool has(AccountId account) const { return row_of(account) < size(); }
  Account& operator[](AccountId account) { return rows[row_of(account)]; }
  const Account& operator[](AccountId account) const { return rows[row_of(account)]; }
  void open(u64 count, MemberId member) { rows.insert(rows.end(), count, {.member = member}); }

 private:
  u64 row_of(AccountId account) const { return numbers.index_of(account).value_or(size()); }
};

// And its book.
struct Gateway {
  MemberId member = 0;
  bool admitted = true;
  bool is_book_closed = false;
  std::optional<PublicKey> key;  // nothing if it is a founding key that the audit was not given
  TransferId lowest_undecided = 1;
  std::vector<TransferId> decided_above;  // sorted; only format 1 can skip an id
  std::optional<Position> last_stop;
  bool is_stopped = false;  // by that one, still
};

struct StoppedKey {
  PublicKey key{};
  Position position = 0;
};

struct Member {
  MemberId id = 0;
  SequenceNumber sequence = 0;
  std::optional<Position> suspension;
  MemberLimits limits;
  u64 accounts_opened = 0;
  u64 holds = 0;
  u64 returns = 0;
  Sum debt;
  WindowTotals window;
  std::vector<tail::Window> unsettled;  // oldest first
};

struct ListedMember {
  MemberId member = 0;
  Listing listing;
  PublicKey former_key{};

  bool has_key(const PublicKey& key) const { return key == listing.envelope_key || key == former_key; }
};

// Of a hold that is an offer, or was charged to a key.
struct HoldTerms {
  Position hold = 0;
  bool is_offer = false;
  WindowNumber window = 0;
  std::optional<PublicKey> charged_key;
};

// Of a hold that was placed under version 4.
struct HoldSigner {
  Position hold = 0;
  GatewayId gateway = 0;
  std::optional<PublicKey> key;  // as in Gateway
};

// An entry that set the time back under version 4.
struct SetBack {
  Position position = 0;
  Time from;
};

// One whose rights an order has named.
struct NamedKey {
  PublicKey key{};
  KeyRights rights;
  Sum paid;  // in the open window
};

struct Hold {
  Position position = 0;
  u64 era = 0;
  Time expires_at;
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;

  Position key() const { return position; }
  std::tuple<u64, Time> rank() const { return {era, expires_at}; }
};

struct Returned {
  MemberId member = 0;
  Position original = 0;
  Time deadline;
  Amount sum = 0;

  std::pair<MemberId, Position> key() const { return {member, original}; }
  std::tuple<MemberId, Time> rank() const { return {member, deadline}; }
};

// Rows by their key, and in the order of their rank and then their key.
template <class Row>
class Rows {
 public:
  using Key = decltype(Row{}.key());
  using Rank = decltype(Row{}.rank());

  std::optional<Row> find(const Key& key) const {
    const auto found = rows_.find(key);
    return found == rows_.end() ? std::nullopt : std::optional(found->second);
  }

  std::optional<Row> first_from(const Rank& rank) const {
    const auto found = order_.lower_bound({rank, Key{}});
    return found == order_.end() ? std::nullopt : find(found->second);
  }

  void insert(const Row& row) {
    rows_.emplace(row.key(), row);
    order_.emplace(row.rank(), row.key());
  }

  void erase(const Row& row) {
    order_.erase({row.rank(), row.key()});
    rows_.erase(row.key());
  }

  std::vector<Row> all() const {
    std::vector<Row> rows;
    rows.reserve(rows_.size());
    for (const auto& [key, row] : rows_) rows.push_back(row);
    return rows;
  }

 private:
  std::map<Key, Row> rows_;
  std::set<std::pair<Rank, Key>> order_;
};

// An operation of an atomic call that would have been `ok`, had no other been declined.
struct Trial {
  bool is_hold = false;
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
};

// A call of which some entries are still to come.
struct OpenCall {
  FirstSide last;
  bool has_failed = false;  // it is atomic, and its first entry is a decline
  bool has_reason = false;  // the decline that failed it has been met
  std::vector<Trial> trials;
};

// A stop command whose entry for the gateway that it names is still to come.
struct OpenStop {
  Position began = 0;
  Amount renews = 0;  // as its entries have it
  tail::Revocation last;
};

// The part that the codec can store as it is.
struct PlainState {
  u64 entries = 0;
  Position position = 0;  // of the next
  Numbering positions;
  std::optional<Time> recovery_date;
  Time time = Time::min();
  LedgerVersion version = 1;
  u32 opening_institutions = 0;
  Amount money = 0;
  ReplayTotals totals;
  Accounts accounts;
  std::vector<Gateway> gateways;

  // The rest begins with format 3.
  std::vector<Member> members;  // in the order in which they joined
  std::vector<StoppedKey> stopped_keys;
  KeyUses keys;
  std::optional<OpenCall> call;
  std::optional<OpenStop> stop;
  std::optional<BlockSeed> seed;
  std::optional<u64> expiries;  // so far, while the block has no other entry
  u64 era = 0;
  Position set_back_at = 0;
  Time set_back_from;
  WindowNumber open_window = 1;
  WindowNumber settled_windows = 0;
  u64 window_entries = 0;  // so far, while the open window is being closed
};

struct State : PlainState {
  Rows<Hold> holds;
  Rows<Returned> returns;
  boost::unordered_flat_map<MemberId, std::size_t> member_places;
  Delegation delegation;
  std::map<MemberId, ListedMember> listed;
  std::map<PublicKey, NamedKey> named_keys;
  std::map<Position, HoldTerms> hold_terms;
  std::map<Position, HoldSigner> hold_signers;
  std::vector<SetBack> set_backs;
  boost::unordered_flat_map<RoutingNumber, MemberId> routes;
  std::map<std::pair<MemberId, MemberId>, u64> open_offers;  // by payer and payee

  // Null if the key has every right.
  NamedKey* named_key(const std::optional<PublicKey>& key) {
    const auto found = key ? named_keys.find(*key) : named_keys.end();
    return found != named_keys.end() ? &found->second : nullptr;
  }
  bool is_offer(const Hold& hold) const {
    return hold_terms.contains(hold.position) && hold_terms.at(hold.position).is_offer;
  }
  u64& offers_like(const Hold& hold) {
    return open_offers[{accounts[hold.debit].member, accounts[hold.credit].member}];
  }

  bool has_member(MemberId id) const { return member_places.contains(id); }
  Member& member(MemberId id) { return members[member_places.at(id)]; }
  Member& owner(AccountId account) { return member(accounts[account].member); }

  void add_member(MemberId id) {
    member_places[id] = members.size();
    members.push_back({.id = id});
  }

  // The first to expire, if it is due.
  std::optional<Hold> due_hold(Time now) const {
    const auto hold = holds.first_from({0, Time::min()});
    return hold && (hold->era < era || hold->expires_at <= now) ? hold : std::nullopt;
  }
};

}  // namespace replay
}  // namespace keelhold
