#include "bench/followers.hpp"

namespace keelhold::bench {
namespace {

// The longest that HTTP allows.
constexpr Duration wait_for_events = 30s;

}  // namespace

void Followers::add(std::size_t index) {
  Follower& follower = followers_.emplace_back(Follower{index});
  fleet_.use(index).read({ReadMember{}}, never, [this, &follower](const ReadReply<Readings>& readings) {
    if (!readings) return board_.fail({"a gateway that follows its feed is not admitted"});
    follower.cursor = FeedCursor{std::get<MemberReading>(readings->reads.front()).sequence};
    read_on(follower);
  });
}

bool Followers::finish() {
  if (!std::exchange(is_finishing_, true)) {
    for (Follower& follower : followers_) read_on(follower);
  }
  return stopped_ == followers_.size();
}

void Followers::read_on(Follower& follower) {
  if (!follower.cursor) return;
  auto take = [this, &follower, number = ++follower.reads](const ReadReply<FeedEvents>& events) {
    if (number != follower.reads) return;
    if (!events) return board_.fail({"a gateway that follows its feed was refused, or lost its cursor"});
    measure(*events);
    follower.cursor = events->next;
    if (!is_finishing_ || events->entries.size() == PageQuery::max_entries) return read_on(follower);
    ++stopped_;
  };
  const Time wait_until = runtime_.now() + (is_finishing_ ? 0s : wait_for_events);
  fleet_.use(follower.index)
      .events(*follower.cursor, PageQuery::max_entries, wait_until, never, std::move(take));
}

void Followers::measure(const FeedEvents& events) {
  const u64 now_us = board_.now_us();
  for (const auto& [position, view] : events.entries) {
    // A capture is no row, so its answer has no time.
    if (view.first_side() != nullptr || view.head.type == static_cast<u8>(EntryType::capture)) continue;
    ++delays_[Histogram::bucket_of(now_us - std::min(now_us, board_.answer_times.of(position)))];
  }
}

}  // namespace keelhold::bench
