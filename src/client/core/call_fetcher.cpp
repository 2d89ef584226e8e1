#include "client/core/call_fetcher.hpp"

namespace keelhold {
namespace {

// Beyond this, calls gather into fuller pages.
constexpr std::size_t max_pages_in_flight = 32;
// A page's header and proof are about as long as this many entries.
constexpr u64 max_ids_between = 8;

void record(const PageEntry& proved, const Numbering& positions, RecordedCall& call) {
  const FirstSide& side = *proved.view.first_side();
  CallResult& result = call.result;
  if (side.index == 0) {
    call.key = side.key;
    call.atomic = side.atomic;
    result = {Disposition::executed, side.id, positions.number_of(proved.position), side.count,
              proved.view.head.time};
  }
  const auto entry = decode_view(proved.view);
  const auto operation = entry ? operation_of(*entry) : std::nullopt;
  if (!operation) return;
  call.operations.push_back(*operation);
  result.verdicts.push_back(entry->verdict);
  result.verdict = result.verdicts.front();
  if (is_filled_in(*entry)) {
    result.filled_in.push_back({side.index, entry->debit, entry->credit, entry->amount});
  }
  if (side.ends_call() && std::ranges::count(result.verdicts, result.verdict) == side.count) {
    result.verdicts.clear();
  }
}

}  // namespace

void CallFetcher::fetch(TransferId id, std::size_t count, OnCall done, LedgerLink::GivesUp gives_up) {
  waiting_.emplace(
      id,
      Wanted{.next = id, .last = id + count - 1, .done = std::move(done), .gives_up = std::move(gives_up)});
}

Time CallFetcher::poll(Time now) {
  while (!in_flight_.empty() && in_flight_.begin()->second <= now) in_flight_.erase(in_flight_.begin());
  while (!waiting_.empty() && in_flight_.size() < max_pages_in_flight) fetch_page(now);
  return waiting_.empty() ? never : in_flight_.begin()->second;
}

void CallFetcher::fetch_page(Time now) {
  auto next = waiting_.lower_bound(sweep_);
  if (next == waiting_.end()) next = waiting_.begin();
  const TransferId after = next->first - 1;
  TransferId last = next->second.last;
  const auto sharing = std::make_shared<std::vector<Wanted>>();
  do {
    last = std::max(last, next->second.last);
    sharing->push_back(std::move(next->second));
    next = waiting_.erase(next);
  } while (next != waiting_.end() && next->first <= last + max_ids_between &&
           next->second.last - after <= PageQuery::max_entries);
  sweep_ = last + 1;
  in_flight_[++pages_] = now + history_timeout;
  link_.fetch_while_wanted(
      {book_, after}, static_cast<u16>(last - after),
      [this, sharing, number = pages_](const EntryPage& page) {
        in_flight_.erase(number);
        for (Wanted& wanted : std::exchange(*sharing, {})) take_from(page, std::move(wanted));
      },
      [this, sharing] {
        if (std::erase_if(*sharing, [](const Wanted& wanted) { return wanted.gives_up(); }) == 0)
          return false;
        // The others' ids may be readable without those.
        for (Wanted& wanted : std::exchange(*sharing, {})) {
          const TransferId id = wanted.next;
          waiting_.emplace(id, std::move(wanted));
        }
        return true;
      });
}

void CallFetcher::take_from(const EntryPage& page, Wanted wanted) {
  const auto last_id_of = [](const PageEntry& entry) {
    const BookIds ids = *ids_used_by(entry.view.head, *entry.view.first_side());
    return ids.first + ids.count - 1;
  };
  auto entry = std::ranges::lower_bound(page.entries, wanted.next, {}, last_id_of);
  for (; entry != page.entries.end(); ++entry, ++wanted.next) {
    const FirstSide& side = *entry->view.first_side();
    const bool is_first = wanted.call.result.count == 0;
    if (!side.is_of_call() || is_first != (side.index == 0)) return wanted.done(std::nullopt);
    record(*entry, link_.positions(), wanted.call);
    if (side.ends_call()) return wanted.done(std::move(wanted.call));
    wanted.last = wanted.call.result.id + side.count - 1;
  }
  const TransferId next = wanted.next;
  waiting_.emplace(next, std::move(wanted));
}

}  // namespace keelhold
