#include "client/core/entry_finder.hpp"

#include <numeric>

namespace keelhold {
namespace {

struct PositionSearch {
  RouterLink& link;
  Position position = 0;
  std::function<void(const EntryPage*)> done;
  IsWanted is_wanted;
  bool is_bisecting = false;
};

// No door can show that an entry is not the member's without showing whose it is. But two neighbours in the
// feed prove that there is none between them.
void bisect_feed(const std::shared_ptr<PositionSearch>& search, SequenceNumber first, SequenceNumber last) {
  if (first > last) return search->done(nullptr);
  const SequenceNumber middle = std::midpoint(first, last);
  const auto go_on = [=](const EntryPage& page) {
    const Position found = page.entries.front().position;
    if (found == search->position) return search->done(&page);
    if (found < search->position) return bisect_feed(search, middle + 1, last);
    bisect_feed(search, first, middle - 1);
  };
  search->link.fetch({.start = FeedAfter{middle - 1}, .done = go_on, .is_wanted = search->is_wanted});
}

}  // namespace

void find_by_id(RouterLink& link, BookId book, TransferId id, const VerifiedHeader& attested,
                std::function<void(const ProvenEntry&)> done, IsWanted is_wanted) {
  auto examine = [=, done = std::move(done)](const FromDoor& reply) {
    const auto* page = std::get_if<Entries>(&reply);
    if (page == nullptr) return Query::Finding::lie;
    if (page->entries.empty()) return Query::Finding::not_here;
    const ProvenEntry& proven = page->entries.front();
    if (!decides(proven.entry, book, id)) return Query::Finding::lie;
    if (!is_included(proven, attested->header)) return Query::Finding::lie;
    done(proven);
    return Query::Finding::answered;
  };
  const FindVerdict question{
      .gateway = link.id(), .book = book, .id = id, .journal_size = attested->header.journal_size};
  link.router().ask({question, std::move(examine), std::move(is_wanted)});
}

void find_by_position(RouterLink& link, Position position, SequenceNumber entries,
                      std::function<void(const EntryPage*)> done, IsWanted is_wanted) {
  const auto search =
      std::make_shared<PositionSearch>(PositionSearch{link, position, std::move(done), std::move(is_wanted)});
  const auto take = [search](const EntryPage& page) {
    if (!search->is_bisecting) search->done(&page);
  };
  const auto bisect = [search, entries] {
    if (!std::exchange(search->is_bisecting, true)) bisect_feed(search, 1, entries);
  };
  link.fetch({.start = EntriesFrom{position},
              .done = take,
              .is_wanted = [search] { return !search->is_bisecting && search->is_wanted(); },
              .on_empty = bisect});
}

}  // namespace keelhold
