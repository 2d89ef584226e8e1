#pragma once

#include <deque>
#include <map>

#include "ledger/ledger.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// Followers' queries, until there is news for them. Each is looked at once in PageQuery::wait_interval,
// counted from when it came. So the pages are spread over time, and a block costs nothing however many wait.
class FeedWaiters {
 public:
  struct Waiter {
    CallerId caller = 0;
    InstitutionId payer = 0;
    ReadPage read;  // of a feed
    Time since;
    Time due;
  };

  // How many of the member's entries come after the query's sequence number.
  static u64 news_for(const ReadPage& read, const Ledger& ledger);

  // False if too many of that payer's wait.
  bool add(CallerId caller, InstitutionId payer, const ReadPage& read, Time now);
  Time next_due() const { return waiters_.empty() ? never : waiters_.front().due; }
  // Looks at the one that is due. Gives it up if it has news, or has waited long enough.
  std::optional<Waiter> look(const Ledger& ledger, Time now);

 private:
  std::deque<Waiter> waiters_;  // by when they are due
  std::map<InstitutionId, std::size_t> by_payer_;
};

}  // namespace keelhold
