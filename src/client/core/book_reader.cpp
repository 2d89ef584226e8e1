#include "client/core/book_reader.hpp"

namespace keelhold {
namespace {

// Well above the time by which results overtake each other, and well below the time that the ring lasts.
constexpr Duration gap_timeout = 100ms;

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
  if (!is_reading_on_ && cache_.end() < wanted_) {
    is_reading_on_ = true;
    const u16 count = page_size(std::max(wanted_, last_id) - cache_.end());
    link_.fetch({book_, cache_.end()}, count, [this](const EntryPage& page) {
      is_reading_on_ = false;
      for (const BookRun& run : runs_in(page)) cache_.append(run);
    });
  }
  return gap_end_ > std::max(wanted_, cache_.end()) ? gap_due_ : never;
}

void BookReader::read_back() {
  if (is_reading_back_) return;
  KEELHOLD_ASSERT(cache_.begin() > cache_.floor());
  if (std::exchange(below_end_, cache_.begin()) != cache_.begin()) below_.clear();
  const TransferId after =
      below_.empty() ? below_end_ - page_size(below_end_ - cache_.floor()) : below_.back().last;
  is_reading_back_ = true;
  link_.fetch({book_, after}, page_size(below_end_ - after), [this](const EntryPage& page) {
    is_reading_back_ = false;
    std::ranges::copy(runs_in(page), std::back_inserter(below_));
    if (below_.back().last >= below_end_) cache_.prepend(std::exchange(below_, {}));
  });
}

}  // namespace keelhold
