#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace keelhold {

// How many orders of reads an audit may have in flight. Payments wait behind them in lanes and executors. So
// it goes beyond a few only while hardly anybody pays, and then only to make up for the distance between
// seats.
class ReadPace {
 public:
  static constexpr std::size_t min_orders = 16;
  static constexpr std::size_t max_orders = 128;

  bool allows(std::size_t in_flight, std::size_t of_that_gateway) const {
    const auto on_the_way = static_cast<std::size_t>(quickest_answer_ / time_per_order);
    return of_that_gateway < min_orders &&
           in_flight < (is_quiet_ ? std::clamp(on_the_way, min_orders, max_orders) : min_orders);
  }

  // `position` is the journal's end when the order was executed.
  void on_answer(Time sent, Time now, Position position) {
    quickest_answer_ = std::min(quickest_answer_, now - sent);
    if (!sampled_at_) sample(now, position);
    const Duration elapsed = now - *sampled_at_;
    const u64 entries = position - std::min(position, sampled_position_);
    const bool is_quiet = entries <= static_cast<u64>(std::max(elapsed, sample_time) / quiet_gap);
    if (is_quiet && elapsed < sample_time) return;
    is_quiet_ = is_quiet;
    sample(now, position);
  }

 private:
  // About what replicas need to take one in, execute it and answer it.
  static constexpr Duration time_per_order = 400us;
  // A ledger is quiet while its entries are this far apart, on average over `sample_time`.
  static constexpr Duration quiet_gap = 1ms;
  static constexpr Duration sample_time = 250ms;

  void sample(Time now, Position position) {
    sampled_at_ = now;
    sampled_position_ = std::max(sampled_position_, position);
  }

  Duration quickest_answer_ = Duration::max();
  bool is_quiet_ = false;
  std::optional<Time> sampled_at_;
  Position sampled_position_ = 0;
};

}  // namespace keelhold
