#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "ledger/account_table.hpp"
#include "ledger/call_ring.hpp"
#include "ledger/format1_state.hpp"
#include "ledger/indexed_table.hpp"
#include "ledger/member_tables.hpp"
#include "protocol/command_result.hpp"
#include "protocol/entry.hpp"
#include "protocol/operator_command.hpp"

namespace keelhold {

// What the state holds besides its tables.
struct LedgerCounters {
  LedgerVersion version = first_ledger_version;
  u64 journal_size = 0;
  Amount money = 0;  // all balances together; at most limits::money, so no credit can overflow
  u64 next_serial = 1;
  u64 era = 0;
  u64 settled_windows = 0;
  Time last_time;  // of the last format 3 entry
  // Before version 4: the last entry that set the time back, and the latest time that any such entry left.
  Position set_back_at = 0;
  Time set_back_from;
  Time format1_ended;
  // As `set_back_from`, but blocks with no entry count too, since gateways have seen their times.
  Time block_set_back_from;
  // Of the last `recovery` entry. That may have lost whole books too, so a new book's ids leap as well.
  std::optional<Time> recovery_date;
};

// Accounts, members, listings, books, keys, holds, returns and windows: a pure function of the entries
// applied. It decides nothing: see judge.hpp. Movable.
class LedgerState {
 public:
  // A return first drops up to this many of its member's lapsed rows. More than one, so that the table
  // shrinks.
  static constexpr std::size_t drops_per_return = 2;

  // Makes a member of each institution, and opens window 1.
  static Expected<LedgerState> from(const Format1State& old, const CallRing::Shape& ring,
                                    LedgerVersion version = first_ledger_version);
  // Takes its pages from the front of `unread`. They are untrusted.
  static Expected<LedgerState> restore(UnreadPages& unread, const IndexSeed& seed);

  // The entry takes the next position. It must be one that was judged in this state: LedgerReplay takes
  // entries that may not be.
  void apply(const Entry& entry);
  // Undoes the last entry, which is an `ok` transfer or hold that did not end its call.
  void take_back(const Entry& entry);

  // Copies no full page. See PagedTable.
  void share_into(Snapshot& snapshot);

  const LedgerCounters& counters() const { return counters_; }
  const Numbering& positions() const { return positions_; }
  const AccountTable& accounts() const { return accounts_; }
  const std::vector<MemberRow>& members() const { return members_; }
  const TableOf<BookRow>& books() const { return books_; }
  const IndexedTable<HoldRow>& holds() const { return holds_; }
  const IndexedTable<ReturnRow>& returns() const { return returns_; }
  const TableOf<WindowRow>& closed_windows() const { return windows_; }  // window n is row n - 1
  const CallRing& ring() const { return ring_; }
  const ListingTable& directory() const { return directory_; }
  const RightsTable& keys() const { return keys_; }
  const IndexedTable<HoldTermsRow>& hold_terms() const { return hold_terms_; }
  const IndexedTable<HoldSignerRow>& hold_signers() const { return hold_signers_; }
  const Delegation& delegation() const { return delegation_; }

  bool is_offer(Position hold) const { return hold_terms_.find(hold).value_or(HoldTermsRow{}).is_offer; }
  u64 open_offers(MemberIndex payer, MemberIndex payee) const;

  Position next_position() const { return positions_.number_of(counters_.journal_size); }
  // The first to expire, if it is due.
  std::optional<HoldRow> due_hold(Time now) const;
  // The latest time that the journal has reached since that entry, and has been set back from.
  Time set_back_since(Position position) const;
  WindowNumber open_window() const { return windows_.size() + 1; }
  std::optional<MemberIndex> index_of(MemberId member) const;
  // The highest that the member's debt will be, now or as its windows are settled in turn. With
  // `after_open_window`, also once the open one has been closed and settled, which leaves only its holds.
  __int128 highest_debt(MemberIndex member, bool after_open_window) const;
  // Null if unknown. Valid until the next apply().
  const MemberRow* find_member(MemberId member) const;
  // For an account that exists.
  const MemberRow& owner_of(AccountId account) const { return members_[accounts_[account].member]; }
  // Nothing if unknown or revoked.
  std::optional<AdmittedGateway> gateway(GatewayId gateway) const;
  // Those that have it, or had it, lowest first.
  std::vector<GatewayId> holders_of(const PublicKey& key) const;
  // The last entry in which a stop command revoked a gateway that had this key.
  std::optional<Position> last_stop_of(const PublicKey& key) const;
  std::optional<GatewayId> find_key(const FindKey& query) const;
  // The member's lapsed row that a return would drop after `skip` others.
  std::optional<ReturnRow> lapsed_return(MemberIndex member, Time now, std::size_t skip = 0) const;

 private:
  class Applier;

  LedgerState() = default;

  void add_member(MemberId member);
  // False if it is one already.
  bool list_member(const MemberRow& row);
  void add_book(const BookRow& row);
  void index_key(const PublicKey& key, GatewayId gateway);
  Expected<> index_keys();
  // What a closed, unsettled window adds to a member's debt is in this row of `nets_`.
  static u64 net_row(MemberIndex member, WindowNumber window) {
    return member * limits::unsettled_windows + window % limits::unsettled_windows;
  }

  // For restore(). Once they pass, no entry can break an assertion or overflow.
  Expected<> check_accounts() const;
  Expected<> check_holds() const;
  Expected<> check_members() const;
  Expected<> check_books() const;
  Expected<> index_member_tables();
  Expected<> check_hold_signers() const;
  // By 1 or -1.
  void count_offer(const HoldRow& offer, int direction);

  LedgerCounters counters_;
  Numbering positions_;
  Delegation delegation_;
  AccountTable accounts_;
  // Few, and written by nearly every entry. So they are plain rows, which a snapshot encodes.
  std::vector<MemberRow> members_;
  boost::unordered_flat_map<MemberId, MemberIndex> member_indexes_;
  PagedTable<Sum> nets_;
  TableOf<BookRow> books_;
  TableOf<FormerKeyRow> former_keys_;
  // Over those two tables: each gateway that has the key, or had it.
  std::set<std::pair<PublicKey, GatewayId>> key_holders_;
  TableOf<StoppedKeyRow> stopped_keys_;
  std::map<PublicKey, Position> last_stops_;  // over that table
  IndexedTable<HoldRow> holds_;
  IndexedTable<ReturnRow> returns_;
  TableOf<WindowRow> windows_;
  CallRing ring_;
  ListingTable directory_;
  RightsTable keys_;
  IndexedTable<HoldTermsRow> hold_terms_;
  // Over that table: by payer and payee.
  boost::unordered_flat_map<std::pair<MemberIndex, MemberIndex>, u64> open_offers_;
  IndexedTable<HoldSignerRow> hold_signers_;
  // From version 4 on. Each is from an earlier time than the one before it.
  std::vector<SetBack> set_backs_;
};

}  // namespace keelhold
