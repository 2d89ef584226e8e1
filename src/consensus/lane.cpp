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

Lane::Name name_of(const Tip& tip) {
  return {tip.id(), tip.digest};
}

template <class ByName>
std::ptrdiff_t count_of(BatchId id, const ByName& entries) {
  return std::ranges::count(entries | std::views::keys, id, &Lane::Name::first);
}

}  // namespace

Lane::Lane(const Tip& executed) : executed_(executed), run_(executed.run), new_runs_(run_burst * run_gap) {}

bool Lane::fill_gap(const SharedBatch& batch, Time now) {
  const auto gap = gaps_.extract(name_of(batch->tip()));
  if (gap.empty()) return false;
  store(batch, now);
  vouch_for(batch->tip(), gap.mapped().holders, gap.mapped().ask_at);
  const Tip parent = batch->parent_tip();
  const auto next = gaps_.find(name_of(parent));
  if (next == gaps_.end()) return true;
  // The rest of the same reply is on its way, unless the request stopped at a rival.
  const bool has_rival = count_of(parent.id(), held_) + count_of(parent.id(), gaps_) > 1;
  const bool rival_begins = has_rival && count_of(batch->id(), held_) + count_of(batch->id(), gaps_) == 1;
  next->second = rival_begins ? Gap{now, gap.mapped().holders} : gap.mapped();
  return true;
}

void Lane::append(const SharedBatch& batch, bool seat_has_room, Time now) {
  if (batch->run > run_ && new_runs_.allows(now)) {
    new_runs_.spend(now, run_gap);
    run_ = batch->run;
    relink();
  }
  const auto rival = held_.lower_bound({batch->id(), {}});
  if (batch->run != run_ || (rival != held_.end() && rival->first.first == batch->id())) return;
  const u64 executed = base().number;
  if (batch->number <= executed || batch->number - executed > limits::seat_batches) return;
  const bool is_next = run_ == executed_.run && batch->number == executed + 1;
  if (seat_has_room || is_next) store(batch, now);
}

void Lane::restore(const SharedBatch& batch, Time now) {
  if (batch->id() > executed_.id() && !fill_gap(batch, now)) store(batch, now);
}

void Lane::store(const SharedBatch& batch, Time now) {
  KEELHOLD_ASSERT(batch->lane == executed_.lane && batch->id() > executed_.id());
  const bool extends_chain = batch->parent_tip() == (chain_.empty() ? base() : chain_.back()->batch->tip());
  run_ = std::max(run_, batch->run);
  const auto [stored, is_new] = held_.try_emplace(name_of(batch->tip()), Held{batch, now});
  if (is_new) held_bytes_ += batch->bytes();
  if (!extends_chain || std::next(stored) != held_.end()) return relink();
  chain_.push_back(&stored->second);
}

std::span<Lane::Held* const> Lane::pending() const {
  const auto is_ready = [](const Held& held) {
    return held.logged != 0 && held.authenticity == Authenticity::authentic;
  };
  while (ready_ < chain_.size() && is_ready(*chain_[ready_])) ++ready_;
  return std::span(chain_).subspan(ready_);
}

void Lane::relink() {
  chain_.clear();
  ready_ = 0;
  Tip end = base();
  for (auto next = held_.lower_bound({end.id(), {}}); next != held_.end(); ++next) {
    Held& held = next->second;
    if (held.batch->parent_tip() != end) continue;
    chain_.push_back(&held);
    end = held.batch->tip();
  }
}

void Lane::vouch_for(const Tip& tip, SeatSet holders, Time ask_at) {
  if (tip.id() <= executed_.id() || tip.number > executed_.number_in(tip.run) + fetched_batches) return;
  if (tip.number == 0) vouched_runs_.insert(tip.run);
  mark_vouched_for(tip, ask_at);
  for (auto& [name, gap] : gaps_) {
    if (name.first.run == tip.run && name.first.number <= tip.number) gap.holders |= holders;
  }
}

void Lane::mark_vouched_for(Tip tip, Time ask_at) {
  while (tip.number > executed_.number_in(tip.run)) {
    const auto found = held_.find(name_of(tip));
    if (found == held_.end()) {
      gaps_.try_emplace(name_of(tip), Gap{ask_at});
      return;
    }
    Held& held = found->second;
    if (std::exchange(held.is_vouched_for, true)) return;
    held.authenticity = Authenticity::authentic;
    tip = held.batch->parent_tip();
  }
}

std::optional<std::vector<Lane::Held*>> Lane::batches_through(Tip tip) {
  std::vector<Held*> batches;
  if (tip.id() <= executed_.id()) return batches;
  // A run that the writer never opened would supersede all that it has yet to write.
  if (tip.number == 0 && !vouched_runs_.contains(tip.run)) return std::nullopt;
  for (const u64 executed = executed_.number_in(tip.run); tip.number > executed;) {
    Held* held = find_held(tip);
    if (held == nullptr) return std::nullopt;
    if (held->authenticity != Authenticity::authentic) return std::nullopt;
    batches.push_back(held);
    tip = held->batch->parent_tip();
  }
  return batches;
}

u64 Lane::vouched_below(BatchId id) const {
  u64 number = executed_.number_in(id.run);
  // What is held below a rival may be of the other chain.
  if (count_of(id, held_) + count_of(id, gaps_) > 1) return number;
  const auto note = [&](BatchId other) {
    if (other.run == id.run && other.number < id.number) number = std::max(number, other.number);
  };
  for (const auto& [name, gap] : gaps_) note(name.first);
  for (const auto& [name, held] : held_) {
    if (held.is_vouched_for) note(name.first);
  }
  return number;
}

std::vector<SharedBatch> Lane::on_executed(const Tip& tip) {
  std::vector<SharedBatch> released;
  if (tip.id() <= executed_.id()) return released;
  executed_ = tip;
  run_ = std::max(run_, tip.run);
  vouched_runs_.erase(vouched_runs_.begin(), vouched_runs_.upper_bound(tip.run));
  std::erase_if(gaps_, [&](const auto& entry) { return entry.first.first <= tip.id(); });
  for (; !held_.empty() && held_.begin()->first.first <= tip.id(); held_.erase(held_.begin())) {
    held_bytes_ -= held_.begin()->second.batch->bytes();
    released.push_back(held_.begin()->second.batch);
  }
  relink();
  return released;
}

SharedBatch Lane::find(const Tip& tip) const {
  const auto found = held_.find(name_of(tip));
  return found != held_.end() ? found->second.batch : nullptr;
}

Lane::Held* Lane::find_held(const Tip& tip) {
  const auto found = held_.find(name_of(tip));
  return found != held_.end() ? &found->second : nullptr;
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
