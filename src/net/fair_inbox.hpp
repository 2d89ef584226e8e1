#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "base/bytes.hpp"

namespace keelhold {

// An item's cost is the memory that it holds.
struct InboxLimits {
  std::size_t source_cost = 0;  // a source with this much waiting is held back
  std::size_t total_cost = 0;   // with this much waiting in all, it is full
};

// Items that wait for the logic, in one queue for each source. Sources take turns, so one that floods delays
// each of the others by one item at a time.
template <class Item>
class FairInbox {
 public:
  using Source = u64;
  using Account = u32;  // of any number of sources

  struct Round {
    std::vector<std::pair<Source, Item>> items;
    std::vector<Source> released;  // were held back, and may go on
  };

  explicit FairInbox(InboxLimits limits) : limits_(limits) {}

  bool empty() const { return turns_.empty(); }

  bool is_full() const { return total_cost_ >= limits_.total_cost; }

  // It looks at every source that has an item.
  bool has_items_of_more_than(std::size_t accounts) const {
    boost::unordered_flat_set<Account> seen;
    return std::ranges::any_of(queues_, [&](const auto& one) {
      return seen.insert(one.second.account).second && seen.size() > accounts;
    });
  }

  // Makes room in a full inbox: `last` takes the place of all the items of the source that has the most
  // waiting, in the account that has the most. So it gains an account nothing to spread its items thinly.
  Source shed_heaviest(Item last) {
    std::map<Account, std::size_t> cost_of;
    for (const auto& one : queues_) cost_of[one.second.account] += one.second.cost;
    auto& [source, queue] = *std::ranges::max_element(queues_, {}, [&](const auto& one) {
      return std::pair(cost_of[one.second.account], one.second.cost);
    });
    total_cost_ -= std::exchange(queue.cost, 0);
    queue.items.clear();
    queue.items.emplace_back(std::move(last), 0);
    return source;
  }

  // False if the source must now be held back until a round releases it.
  bool push(Source source, Item item, std::size_t cost, Account account = 0) {
    Waiting& queue = queues_[source];
    queue.account = account;
    if (queue.items.empty()) turns_.push_back(source);
    queue.items.emplace_back(std::move(item), cost);
    queue.cost += cost;
    total_cost_ += cost;
    queue.held = queue.held || queue.cost >= limits_.source_cost;
    return !queue.held;
  }

  // One item each from the next sources in turn.
  Round take_round(std::size_t max_items) {
    Round round;
    round.items.reserve(std::min(max_items, turns_.size()));
    for (std::size_t left = std::min(max_items, turns_.size()); left > 0; --left) {
      const Source source = turns_.front();
      turns_.pop_front();
      Waiting& queue = queues_[source];
      auto& [item, cost] = queue.items.front();
      round.items.emplace_back(source, std::move(item));
      queue.cost -= cost;
      total_cost_ -= cost;
      queue.items.pop_front();
      if (queue.held && queue.cost <= limits_.source_cost / 2) {
        queue.held = false;
        round.released.push_back(source);
      }
      if (queue.items.empty()) {
        queues_.erase(source);
      } else {
        turns_.push_back(source);
      }
    }
    return round;
  }

 private:
  struct Waiting {
    std::list<std::pair<Item, std::size_t>> items;
    std::size_t cost = 0;
    Account account = 0;
    bool held = false;
  };

  InboxLimits limits_;
  boost::unordered_flat_map<Source, Waiting> queues_;
  std::deque<Source> turns_;
  std::size_t total_cost_ = 0;
};

}  // namespace keelhold
