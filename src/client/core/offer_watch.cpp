#include "client/core/offer_watch.hpp"

namespace keelhold {
namespace {

// A reader that nobody waits for ends after these two.
constexpr Duration poll_wait = 10s;
constexpr Duration poll_timeout = 10s;
// From a mark that is further back, reading the feed could cost more than fetching the offer.
constexpr u64 max_positions_back = 20'000;
constexpr std::size_t max_marks = 256;
// About 3 MB.
constexpr std::size_t max_remembered_offers = 65'536;

// The last that is not after the position, and is near it.
template <class Value>
Value* nearest(std::map<Position, Value>& places, Position position) {
  const auto later = places.upper_bound(position);
  if (later == places.begin() || position - std::prev(later)->first > max_positions_back) return nullptr;
  return &std::prev(later)->second;
}

std::optional<Position> hold_ended_by(const Entry& entry) {
  if (entry.verdict != Verdict::ok) return std::nullopt;
  if (const auto* capture = std::get_if<tail::Capture>(&entry.tail)) return capture->hold;
  if (const auto* voided = std::get_if<tail::Void>(&entry.tail)) return voided->hold;
  if (const auto* expiry = std::get_if<tail::Expiry>(&entry.tail)) return expiry->hold;
  return std::nullopt;
}

}  // namespace

void OfferWatch::await_end(Position offer, Time deadline, OnRead<StatementLine> done) {
  const SharedWaiter waiter = Waiter<ReadReply<StatementLine>>::make(
      gateway_.deadlines(), deadline, tl::unexpected(ReadError::unavailable), std::move(done));
  place(offer, waiter, deadline);
}

void OfferWatch::place(Position offer, const SharedWaiter& waiter, Time deadline) {
  if (!waiter->is_waiting()) return;
  if (const auto read = open_to_.find(offer); read != open_to_.end())
    return read_on(read->second, {{offer, waiter}});
  if (const SequenceNumber* sequence = nearest(marks_, offer)) return read_on(*sequence, {{offer, waiter}});
  if (auto* waiting = nearest(fetches_, offer)) return waiting->push_back({offer, waiter, deadline});
  fetches_[offer];
  gateway_.entry_at(offer, deadline, [this, offer, waiter](const ReadReply<PageEntry>& found) {
    const std::vector<Unplaced> others = std::move(fetches_.extract(offer).mapped());
    if (found) {
      mark(*found);
      read_on(found->view.sequence_of(gateway_.member().value_or(0)), {{offer, waiter}});
    } else {
      waiter->tell(tl::unexpected(found.error()));
    }
    for (const Unplaced& other : others) place(other.offer, other.waiter, other.deadline);
  });
}

void OfferWatch::mark(const PageEntry& event) {
  if (marks_.size() == max_marks) marks_.erase(marks_.begin());
  marks_[event.position] = event.view.sequence_of(gateway_.member().value_or(0));
}

void OfferWatch::read_on(SequenceNumber after, Waiters waiters) {
  // A reader that is a little behind will see all that this one would.
  if (const auto later = readers_.upper_bound(after); later != readers_.begin()) {
    auto& [from, others] = *std::prev(later);
    if (after - from < PageQuery::max_entries) return others.merge(waiters);
  }
  readers_.emplace(after, std::move(waiters));
  const Time wait_until = runtime_.now() + poll_wait;
  gateway_.events({after}, PageQuery::max_entries, wait_until, wait_until + poll_timeout,
                  [this, after](const ReadReply<FeedEvents>& page) { take(after, page); });
}

void OfferWatch::take(SequenceNumber after, const ReadReply<FeedEvents>& page) {
  Waiters waiters = std::move(readers_.extract(after).mapped());
  if (!page && page.error() != ReadError::unavailable) {
    for (const auto& [offer, waiter] : waiters) waiter->tell(tl::unexpected(page.error()));
    return;
  }
  if (page && !page->entries.empty()) mark(page->entries.back());
  for (const PageEntry& event : page ? std::span(page->entries) : std::span<const PageEntry>()) {
    if (event.view.head.type == static_cast<u8>(EntryType::transfer)) continue;
    const auto entry = decode_view(event.view);
    const auto ended = entry ? hold_ended_by(*entry) : std::nullopt;
    if (!ended) continue;
    const auto [first, last] = waiters.equal_range(*ended);
    for (auto next = first; next != last; ++next) next->second->tell(StatementLine{event.position, *entry});
    waiters.erase(first, last);
  }
  // A retry goes on from here, so a long feed is read once, however many requests that takes.
  const SequenceNumber read_to = page ? page->next.sequence : after;
  for (const auto& [offer, waiter] : waiters) open_to_[offer] = std::max(open_to_[offer], read_to);
  while (open_to_.size() > max_remembered_offers) open_to_.erase(open_to_.begin());
  std::erase_if(waiters, [](const auto& one) { return !one.second->is_waiting(); });
  if (!waiters.empty()) read_on(read_to, std::move(waiters));
}

}  // namespace keelhold
