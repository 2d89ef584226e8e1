#include "nacha/session.hpp"

namespace keelhold::nacha {

bool Session::wait(const std::function<bool()>& is_done) {
  return acting_.client.run_until(
             acting_.gateway, [&] { return is_done() || is_stopped_(); }, deadline()) &&
         !is_stopped_();
}

Outcome<Readings> Session::read(std::vector<LedgerRead> reads) {
  auto readings = acting_.await<Readings>(
      [&](auto done) { acting_.gateway.read(std::move(reads), deadline(), std::move(done)); });
  if (!readings) return unread(readings.error());
  return std::move(*readings);
}

Outcome<> Session::read_listings() {
  if (now() < listings_due_) return {};
  const Time asked = now();
  const auto all = acting_.await<std::vector<ListingReading>>(
      [&](auto done) { acting_.payments.directory().read_all(deadline(), std::move(done)); });
  if (!all) return unread(all.error());
  members_.clear();
  for (const ListingReading& one : *all) {
    listings_[one.member] = one;
    members_[one.listing.routing] = one.member;
  }
  const std::optional<MemberId> member = acting_.gateway.member();
  if (!member || !listings_.contains(*member)) return unread(ReadError::not_listed);
  listings_due_ = asked + MemberDirectory::refresh_interval;
  return {};
}

const ListingReading* Session::of_member(MemberId member) const {
  const auto found = listings_.find(member);
  return found != listings_.end() ? &found->second : nullptr;
}

const ListingReading* Session::of_routing(RoutingNumber routing) const {
  const auto found = members_.find(routing);
  return found != members_.end() ? of_member(found->second) : nullptr;
}

bool Session::is_incoming(const Entry& entry) const {
  return entry.type() == EntryType::transfer && entry.verdict == Verdict::ok && entry.route() != nullptr &&
         entry.second_member == own().member;
}

Outcome<> Session::read_feed(SequenceNumber after, SequenceNumber last, const OnEvent& on_event) {
  for (FeedCursor cursor{after}; cursor.sequence < last;) {
    const auto limit = static_cast<u16>(std::min<u64>(last - cursor.sequence, PageQuery::max_entries));
    const auto page = acting_.await<FeedEvents>(
        [&](auto done) { acting_.gateway.events(cursor, limit, {}, deadline(), std::move(done)); });
    if (!page) return unread(page.error());
    if (page->entries.empty() || is_stopped_()) return unread(ReadError::unavailable);
    for (const PageEntry& event : page->entries) on_event(++cursor.sequence, event);
    cursor = page->next;
  }
  return {};
}

}  // namespace keelhold::nacha
