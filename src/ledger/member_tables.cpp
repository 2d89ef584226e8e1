#include "ledger/member_tables.hpp"

namespace keelhold {

Expected<ListingTable> ListingTable::restore(u64 rows, UnreadPages& unread, u64 members) {
  ListingTable directory;
  KEELHOLD_TRY(restore_into(directory.rows_, rows, unread));
  for (u32 place = 0; place < rows; ++place) {
    const ListingRow row = directory[place];
    if (row.member >= members || directory.is_listed(row.member) || directory.of_routing(row.routing) ||
        !is_name(listing_in(row).name)) {
      return failure("listing {} is impossible", place);
    }
    directory.index(place, row);
  }
  return directory;
}

std::optional<ListingRow> ListingTable::of_member(MemberIndex member) const {
  if (!is_listed(member)) return std::nullopt;
  return rows_[places_[member]];
}

std::optional<ListingRow> ListingTable::of_routing(RoutingNumber routing) const {
  const auto found = by_routing_.find(routing);
  if (found == by_routing_.end()) return std::nullopt;
  return rows_[found->second];
}

void ListingTable::set(MemberIndex member, const Listing& listing, Position position) {
  ListingRow row{.member = member,
                 .routing = listing.routing,
                 .inbox = listing.inbox,
                 .is_inbox_only = listing.is_inbox_only,
                 .key = listing.envelope_key,
                 .former_key = listing.envelope_key,
                 .position = position};
  std::ranges::copy(bytes_of(listing.name), row.name.begin());
  const auto earlier = of_member(member);
  if (!earlier) {
    rows_.push_back(row);
    return index(static_cast<u32>(size() - 1), row);
  }
  row.former_key = earlier->key != row.key ? earlier->key : earlier->former_key;
  by_routing_.erase(earlier->routing);
  rows_.set(places_[member], row);
  index(places_[member], row);
}

void ListingTable::index(u32 place, const ListingRow& row) {
  if (row.member >= places_.size()) {
    places_.resize(row.member + 1, unlisted);
    only_accounts_.resize(row.member + 1);
  }
  places_[row.member] = place;
  only_accounts_[row.member] = row.is_inbox_only ? std::optional(row.inbox) : std::nullopt;
  by_routing_[row.routing] = place;
  changed_at_ = std::max(changed_at_, row.position);
}

Listing listing_in(const ListingRow& row) {
  return {row.routing, std::string(row.name.begin(), std::ranges::find(row.name, 0)), row.inbox, row.key,
          row.is_inbox_only};
}

Expected<RightsTable> RightsTable::restore(u64 rows, UnreadPages& unread) {
  RightsTable table;
  KEELHOLD_TRY(restore_into(table.rows_, rows, unread));
  for (KeyIndex index = 0; index < rows; ++index) {
    if (!table.by_key_.emplace(table[index].key, index).second) return failure("a key has its rights twice");
  }
  return table;
}

KeyIndex RightsTable::index_of(const PublicKey& key) const {
  const auto found = by_key_.find(key);
  return found != by_key_.end() ? found->second : no_key;
}

void RightsTable::set(const PublicKey& key, const KeyRights& rights) {
  const auto [place, is_new] = by_key_.emplace(key, static_cast<KeyIndex>(size()));
  if (is_new) rows_.push_back({});
  rows_.set(place->second, {key, rights.rights, rights.max_paid.has_value(), rights.max_paid.value_or(0),
                            rows_[place->second].paid});
}

void RightsTable::bind(GatewayId gateway, const PublicKey& key) {
  const KeyIndex index = index_of(key);
  if (index == of_gateway(gateway)) return;
  if (gateway >= by_gateway_.size()) by_gateway_.resize(gateway + 1, no_key);
  by_gateway_[gateway] = index;
}

void RightsTable::begin_window() {
  for (KeyIndex index = 0; index < size(); ++index) {
    KeyRow row = rows_[index];
    if (std::exchange(row.paid, {}) != Sum{}) rows_.set(index, row);
  }
}

void RightsTable::add_paid(KeyIndex index, __int128 amount) {
  KeyRow row = rows_[index];
  row.paid += amount;
  rows_.set(index, row);
}

}  // namespace keelhold
