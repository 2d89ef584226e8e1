#include "history/feed_waiters.hpp"

namespace keelhold {
namespace {

// About 150 bytes each, and a microsecond of every second.
constexpr std::size_t max_waiters = 32'768;
// One payer leaves this many times as much room as it takes.
constexpr std::size_t room_left_per_waiter = 15;

}  // namespace

u64 FeedWaiters::news_for(const ReadPage& read, const Ledger& ledger) {
  const auto member = ledger.book_owner(read.page.gateway);
  const SequenceNumber last = member ? ledger.state().find_member(*member)->sequence : 0;
  return last - std::min(last, std::get<FeedAfter>(read.page.start).sequence);
}

bool FeedWaiters::add(CallerId caller, InstitutionId payer, const ReadPage& read, Time now) {
  const auto own = by_payer_.find(payer);
  if ((own != by_payer_.end() ? own->second : 0) * room_left_per_waiter >= max_waiters - waiters_.size())
    return false;
  ++by_payer_[payer];
  waiters_.push_back({caller, payer, read, now, now + PageQuery::wait_interval});
  return true;
}

std::optional<FeedWaiters::Waiter> FeedWaiters::look(const Ledger& ledger, Time now) {
  Waiter waiter = waiters_.front();
  waiters_.pop_front();
  if (news_for(waiter.read, ledger) == 0 && now < waiter.since + PageQuery::max_wait) {
    waiter.due = now + PageQuery::wait_interval;
    waiters_.push_back(waiter);
    return std::nullopt;
  }
  if (--by_payer_.at(waiter.payer) == 0) by_payer_.erase(waiter.payer);
  return waiter;
}

}  // namespace keelhold
