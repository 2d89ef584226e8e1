#include "consensus/lane.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// A replica that is further behind fetches whole blocks instead.
constexpr u64 fetched_batches = 4 * limits::lane_batches;
// Each new run can leave a lane's credit in the log that is never executed. An honest writer needs one only
// after a restart or a forgery.
constexpr Duration run_gap = 500ms;
constexpr int run_burst = 8;

}  // namespace

Lane::Lane(const Tip& executed) : executed_(executed), run_(executed.run), new_runs_(run_burst * run_gap) {}

bool Lane::fill_gap(const SharedBatch& batch, Time now) {
  const auto gap = gaps_.find(batch->id());
  if (gap == gaps_.end() || gap->second.digest != batch->digest()) return false;
  const Time ask_at = gap->second.ask_at;
  gaps_.erase(gap);
  store(batch, now);
  on_decided(batch->tip(), ask_at);
  return true;
}

void Lane::append(const SharedBatch& batch, bool seat_has_room, Time now) {
  if (batch->run > run_ && new_runs_.allows(now)) {
    new_runs_.spend(now, run_gap);
    run_ = batch->run;
  }
  if (batch->run != run_ || held_.contains(batch->id()) || gaps_.contains(batch->id())) return;
  const u64 executed = base().number;
  if (batch->number <= executed || batch->number - executed > limits::seat_batches) return;
  const bool is_next = run_ == executed_.run && batch->number == executed + 1;
  if (seat_has_room || is_next) store(batch, now);
}

void Lane::restore(const SharedBatch& batch, Time now) {
  if (batch->id() > executed_.id()) store(batch, now);
}

void Lane::store(const SharedBatch& batch, Time now) {
  KEELHOLD_ASSERT(batch->lane == executed_.lane && batch->id() > executed_.id());
  run_ = std::max(run_, batch->run);
  Held& held = held_[batch->id()];
  held_bytes_ += batch->bytes() - (held.batch ? held.batch->bytes() : 0);
  held = Held{batch, now};
}

void Lane::on_decided(Tip tip, Time ask_at) {
  if (tip.run < executed_.run) return;
  const u64 executed = executed_.number_in(tip.run);
  if (tip.number > executed + fetched_batches) return;
  while (tip.number > executed) {
    const auto found = held_.find(tip.id());
    if (found == held_.end() || found->second.batch->digest() != tip.digest) {
      gaps_.try_emplace(tip.id(), Gap{tip.digest, ask_at});
      return;
    }
    Held& held = found->second;
    if (held.decided) return;
    held.decided = true;
    held.authenticity = Authenticity::authentic;
    tip = held.batch->parent_tip();
  }
}

std::vector<SharedBatch> Lane::on_executed(const Tip& tip) {
  std::vector<SharedBatch> released;
  if (tip.id() <= executed_.id()) return released;
  executed_ = tip;
  run_ = std::max(run_, tip.run);
  gaps_.erase(gaps_.begin(), gaps_.upper_bound(tip.id()));
  for (; !held_.empty() && held_.begin()->first <= tip.id(); held_.erase(held_.begin())) {
    held_bytes_ -= held_.begin()->second.batch->bytes();
    released.push_back(held_.begin()->second.batch);
  }
  return released;
}

SharedBatch Lane::find(const Tip& tip) const {
  const auto found = held_.find(tip.id());
  return found != held_.end() && found->second.batch->digest() == tip.digest ? found->second.batch : nullptr;
}

void RecentBatches::add(SharedBatch batch) {
  bytes_ += batch->bytes();
  batches_.push_back(std::move(batch));
  for (; batches_.size() > 2 * limits::seat_batches || bytes_ > limits::seat_bytes; batches_.pop_front())
    bytes_ -= batches_.front()->bytes();
}

SharedBatch RecentBatches::find(const Tip& tip) const {
  const auto found = std::ranges::find(batches_, tip.digest, &Batch::digest);
  return found != batches_.end() ? *found : nullptr;
}

}  // namespace keelhold
