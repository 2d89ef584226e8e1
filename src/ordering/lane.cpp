#include "ordering/lane.hpp"

#include <ranges>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// The owner's credit runs from what the owner has executed, which may be ahead of this replica.
constexpr u64 accepted_batches = 2 * limits::lane_batches;
constexpr std::size_t accepted_bytes = 2 * limits::lane_bytes + limits::batch_bytes;
// A replica that is further behind fetches whole blocks instead.
constexpr u64 fetched_batches = 4 * limits::lane_batches;

}  // namespace

Tip Lane::end() const {
  return held_.empty() ? executed_ : Tip{held_.rbegin()->first, held_.rbegin()->second.batch->digest()};
}

bool Lane::could_use(u64 number, bool from_owner) const {
  if (gaps_.contains(number)) return true;
  return from_owner && number > executed_.number && number - executed_.number <= accepted_batches &&
         held_bytes_ < accepted_bytes && !held_.contains(number);
}

void Lane::offer(const SharedBatch& batch, bool from_owner, Time now) {
  const u64 number = batch->number;
  if (!could_use(number, from_owner) || batch->bytes() > limits::batch_bytes) return;
  if (batch->operations() > limits::batch_operations) return;
  const auto gap = gaps_.find(number);
  if (gap == gaps_.end()) {
    store(batch, now);
  } else if (gap->second.digest == batch->digest()) {
    const Time ask_at = gap->second.ask_at;
    gaps_.erase(gap);
    store(batch, now);
    on_decided({number, batch->digest()}, ask_at);
  }
}

void Lane::restore(const SharedBatch& batch, Time now) {
  if (batch->number > executed_.number) store(batch, now);
}

Lane::Held& Lane::store(const SharedBatch& batch, Time now) {
  Held& held = held_[batch->number];
  held_bytes_ += batch->bytes() - (held.batch ? held.batch->bytes() : 0);
  held = Held{batch, now};
  Withdrawals withdrawals;
  for (auto& [number, one] : held_ | std::views::reverse) one.withdrawn = withdrawals.covers(*one.batch);
  return held;
}

void Lane::on_decided(Tip tip, Time ask_at) {
  if (tip.number > executed_.number + fetched_batches) return;
  while (tip.number > executed_.number) {
    const auto found = held_.find(tip.number);
    if (found == held_.end() || found->second.batch->digest() != tip.digest) {
      gaps_.try_emplace(tip.number, Gap{tip.digest, ask_at});
      return;
    }
    Held& held = found->second;
    if (held.decided) return;
    held.decided = true;
    held.trust = std::make_shared<Trust>(Trust::authentic);
    tip = {tip.number - 1, held.batch->parent};
  }
}

void Lane::on_executed(const Tip& tip) {
  if (tip.number <= executed_.number) return;
  executed_ = tip;
  gaps_.erase(gaps_.begin(), gaps_.upper_bound(tip.number));
  while (!held_.empty() && held_.begin()->first <= tip.number) {
    const SharedBatch& batch = held_.begin()->second.batch;
    held_bytes_ -= batch->bytes();
    recent_bytes_ += batch->bytes();
    recent_.push_back(batch);
    held_.erase(held_.begin());
  }
  while (recent_.size() > accepted_batches || recent_bytes_ > accepted_bytes) {
    recent_bytes_ -= recent_.front()->bytes();
    recent_.pop_front();
  }
}

SharedBatch Lane::find(const Tip& tip) const {
  if (const auto found = held_.find(tip.number); found != held_.end()) {
    return found->second.batch->digest() == tip.digest ? found->second.batch : nullptr;
  }
  const auto found = std::ranges::find(recent_, tip.digest, &Batch::digest);
  return found != recent_.end() ? *found : nullptr;
}

}  // namespace keelhold
