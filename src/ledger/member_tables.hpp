// The tables that version 3 adds about members. Each has its rows in pages, and its indexes in none.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "ledger/rows.hpp"

namespace keelhold {

// The listings, in the order in which members first got one.
class ListingTable {
 public:
  // Takes the pages of `rows` rows from the front of `unread`. Both are untrusted.
  static Expected<ListingTable> restore(u64 rows, UnreadPages& unread, u64 members);

  u64 size() const { return rows_.size(); }
  ListingRow operator[](u64 place) const { return rows_[place]; }
  std::optional<ListingRow> of_member(MemberIndex member) const;
  std::optional<ListingRow> of_routing(RoutingNumber routing) const;
  bool is_listed(MemberIndex member) const { return member < places_.size() && places_[member] != unlisted; }
  // Whether other members may name the account, which is that member's.
  bool is_reachable(MemberIndex member, AccountId account) const {
    return member >= only_accounts_.size() || only_accounts_[member].value_or(account) == account;
  }
  Position changed_at() const { return changed_at_; }

  // No other member has the routing number.
  void set(MemberIndex member, const Listing& listing, Position position);
  void share_into(Snapshot& snapshot) { rows_.share_into(snapshot); }

 private:
  static constexpr u32 unlisted = ~u32{0};

  void index(u32 place, const ListingRow& row);

  TableOf<ListingRow> rows_;
  std::vector<u32> places_;                              // by member
  std::vector<std::optional<AccountId>> only_accounts_;  // by member: its inbox, if it takes nothing else
  boost::unordered_flat_map<RoutingNumber, u32> by_routing_;
  Position changed_at_ = 0;
};

Listing listing_in(const ListingRow& row);

// The keys whose rights an order has named. Any other key has them all.
class RightsTable {
 public:
  // Takes the pages of `rows` rows from the front of `unread`. Both are untrusted. No gateway is bound yet.
  static Expected<RightsTable> restore(u64 rows, UnreadPages& unread);

  u64 size() const { return rows_.size(); }
  KeyRow operator[](KeyIndex index) const { return rows_[index]; }
  // Each may give no_key.
  KeyIndex index_of(const PublicKey& key) const;
  KeyIndex of_gateway(GatewayId gateway) const {
    return gateway < by_gateway_.size() ? by_gateway_[gateway] : no_key;
  }

  // It keeps what the key has paid.
  void set(const PublicKey& key, const KeyRights& rights);
  // Whenever the gateway gets a key, or its key gets a row.
  void bind(GatewayId gateway, const PublicKey& key);
  // Does nothing with no_key.
  void charge(KeyIndex index, __int128 amount) {
    if (index != no_key) add_paid(index, amount);
  }
  void begin_window();
  void share_into(Snapshot& snapshot) { rows_.share_into(snapshot); }

 private:
  void add_paid(KeyIndex index, __int128 amount);

  TableOf<KeyRow> rows_;
  std::map<PublicKey, KeyIndex> by_key_;
  std::vector<KeyIndex> by_gateway_;
};

}  // namespace keelhold
