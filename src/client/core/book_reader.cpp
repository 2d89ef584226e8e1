#include "client/core/book_reader.hpp"

namespace keelhold {
namespace {

// Well above the time by which results overtake each other, and well below the time that the ring lasts.
constexpr Duration gap_timeout = 100ms;
// In each direction: half of a gateway's queries in flight.
constexpr u64 max_pages_in_flight = 8;
constexpr u64 max_ids_in_flight = max_pages_in_flight * PageQuery::max_entries;
// Reading back starts small, since old pages are dear, and a dated key may need only one entry's time.
constexpr u64 first_ids_back = 16;
constexpr u64 growth_back = 8;
// One entry tells a call's key and all its ids. From this length on, a query for each call costs less than
// the entries that it saves.
constexpr u64 long_call = 64;

u16 page_size(u64 ids) {
  return static_cast<u16>(std::min<u64>(ids, PageQuery::max_entries));
}

}  // namespace

std::vector<BookRun> runs_in(const EntryPage& page) {
  std::vector<BookRun> runs;
  for (const PageEntry& entry : page.entries) {
    const EntryHead& head = entry.view.head;
    const FirstSide& side = *entry.view.first_side();
    if (!runs.empty() && side.id <= runs.back().last) continue;
    if (side.is_of_call()) {
      runs.push_back({side.id - side.index, side.id - side.index + side.count - 1, side.key, head.time});
    } else {
      runs.push_back({side.id, side.id + ids_used_by(head, side)->count - 1, std::nullopt, head.time});
    }
  }
  return runs;
}

Time BookReader::read_on(TransferId last_id) {
  const Time now = runtime_.now();
  if (now >= gap_due_) hurry_to(gap_end_);
  if (gap_end_ <= std::max(wanted_, cache_.end())) {
    gap_end_ = last_id;
    gap_due_ = now + gap_timeout;
  }
  // With none in flight, whatever the cache had no room for is asked for again.
  asked_to_ = std::max(pages_on_ > 0 ? asked_to_ : 0, cache_.end());
  while (asked_to_ < wanted_ && asked_to_ - cache_.end() < max_ids_in_flight &&
         pages_on_ < max_pages_in_flight) {
    const TransferId after = asked_to_;
    asked_to_ += page_size(std::max(wanted_, last_id) - after);
    ++pages_on_;
    fetch(after, asked_to_, [this, restarts = restarts_](const Runs& runs) {
      if (restarts == restarts_) --pages_on_;
      for (const BookRun& run : runs) cache_.append(run);
    });
  }
  return gap_end_ > std::max(wanted_, cache_.end()) ? gap_due_ : never;
}

void BookReader::read_back(TransferId floor) {
  const TransferId begin = cache_.begin();
  KEELHOLD_ASSERT(begin > floor && floor >= cache_.floor());
  if (!back_ || back_->begin != begin) back_ = std::make_shared<BackRead>(BackRead{begin, begin, begin});
  const u64 window = std::clamp(growth_back * (back_->top - begin), first_ids_back, max_ids_in_flight);
  TransferId& from = back_->asked_from = std::min(back_->asked_from, begin);
  while (from > floor && begin - from + page_size(window) <= window) {
    const TransferId last = from;
    from -= page_size(std::min(window, last - floor));
    fetch(from, last, [this, last, back = back_](Runs runs) {
      if (back != back_) return;
      // The stretch ends with the first page that it discards, even if the cache's beginning comes back.
      if (back->begin != cache_.begin()) return back_.reset();
      auto& arrived = back->arrived;
      arrived.emplace(last, std::move(runs));
      while (!arrived.empty() && arrived.begin()->first >= cache_.begin()) {
        cache_.prepend(arrived.extract(arrived.begin()).mapped());
      }
      back->begin = cache_.begin();
    });
  }
}

void BookReader::restart() {
  ++restarts_;
  pages_on_ = 0;
  back_.reset();
}

// All of the ids (after, last].
void BookReader::fetch(TransferId after, TransferId last, std::function<void(Runs)> done, Runs so_far) {
  const auto fetch_page = last > cache_.begin() ? &LedgerLink::fetch_urgently : &LedgerLink::fetch;
  (link_.*fetch_page)(
      {book_, after}, are_calls_long_ ? u16{1} : page_size(last - after),
      [this, last, done = std::move(done), runs = std::move(so_far)](const EntryPage& page) mutable {
        std::ranges::copy(runs_in(page), std::back_inserter(runs));
        const TransferId reached = runs.back().last;
        are_calls_long_ = reached - runs.back().first + 1 >= long_call;
        if (reached >= last) return done(std::move(runs));
        fetch(reached, last, std::move(done), std::move(runs));
      });
}

}  // namespace keelhold
