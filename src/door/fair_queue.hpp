#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/ids.hpp"

namespace keelhold {

// A plain queue, in the shape that FairQueue nests. An Item has a `cost`.
template <class Item>
class FifoQueue {
 public:
  bool empty() const { return items_.empty(); }
  void push(Item item) { items_.push_back(std::move(item)); }

  Item pop() {
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

 private:
  std::deque<Item> items_;
};

// Serves its flows equally by cost (start-time fair queueing). A flow's own queue may be another FairQueue.
template <class Item, class Inner>
class FairQueue {
 public:
  bool empty() const { return flows_.empty(); }
  // Something is queued in a flow that is not held.
  bool can_pop() const { return !turns_.empty(); }
  std::size_t cost() const { return cost_; }
  std::size_t flow_count() const { return flows_.size(); }

  std::size_t cost_of(u32 key) const {
    const auto found = flows_.find(key);
    return found != flows_.end() ? found->second.cost : 0;
  }

  // Nothing if that flow has nothing queued.
  const Inner* find(u32 key) const {
    const auto found = flows_.find(key);
    return found != flows_.end() ? &found->second.inner : nullptr;
  }

  template <class... InnerKeys>
  void push(Item item, u32 key, InnerKeys... inner_keys) {
    const auto [flow, is_new] = flows_.try_emplace(key);
    if (is_new && !held_.contains(key)) turns_.emplace(clock_, ++arrivals_, key);
    cost_ += item.cost;
    flow->second.cost += item.cost;
    flow->second.inner.push(std::move(item), inner_keys...);
  }

  Item pop() {
    const auto [start, arrival, key] = turns_.extract(turns_.begin()).value();
    const auto flow = flows_.find(key);
    Item item = flow->second.inner.pop();
    cost_ -= item.cost;
    flow->second.cost -= item.cost;
    // The clock moves even for a flow that empties, or a stream of newcomers could keep the others waiting.
    clock_ = std::max(clock_, start) + item.cost / flows_.size();
    if (flow->second.inner.empty()) {
      flows_.erase(flow);
    } else {
      turns_.emplace(start + item.cost, arrival, key);
    }
    return item;
  }

  // A held flow still queues, but gets no turn, and saves none up.
  void hold(u32 key) {
    if (held_.insert(key).second)
      std::erase_if(turns_, [&](const auto& turn) { return std::get<2>(turn) == key; });
  }

  void release(u32 key) {
    if (held_.erase(key) > 0 && flows_.contains(key)) turns_.emplace(clock_, ++arrivals_, key);
  }

 private:
  struct Flow {
    Inner inner;
    std::size_t cost = 0;
  };

  std::map<u32, Flow> flows_;
  std::set<std::tuple<u64, u64, u32>> turns_;
  std::set<u32> held_;
  u64 clock_ = 0;
  u64 arrivals_ = 0;
  std::size_t cost_ = 0;
};

}  // namespace keelhold
