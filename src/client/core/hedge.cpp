#include "client/core/hedge.hpp"

namespace keelhold {
namespace {

// A copy of a larger request costs the cluster more than an inquiry does.
constexpr std::size_t most_operations = 16;

}  // namespace

bool Hedge::can_start(std::size_t operations) const {
  return !copies_ && savings_ >= answers_per_hedge && operations <= most_operations;
}

void Hedge::start_if_late(const Oldest& oldest, WakeTime& wake) {
  if (!can_start(oldest.operations)) return;
  // When a stall has just ended, the next request is late too, and its answer is on the way.
  const Time due = std::max(oldest.sent, last_needless_) + oldest.bound;
  if (runtime_.now() < due) return wake.offer(due);
  if (!doors_.other_than(oldest.door)) return;
  savings_ -= answers_per_hedge;
  copies_ = Copies{oldest.request, oldest.sent, {oldest.door}, {}, runtime_.now() + oldest.bound};
}

std::optional<DoorId> Hedge::next_copy(const Oldest& oldest, WakeTime& wake) {
  start_if_late(oldest, wake);
  // One copy more than there are warm doors, since one of those may close.
  if (!is_for(oldest.request) || copies_->silent.size() > doors_.wanted()) return std::nullopt;
  wake.offer(copies_->next_due);
  if (runtime_.now() < copies_->next_due) return std::nullopt;
  for (const DoorId door : doors_.warm_beside(oldest.door)) {
    if (awaits(door, oldest.request)) continue;
    copies_->silent.push_back(door);
    copies_->next_due = runtime_.now() + oldest.bound / 2;
    wake.offer(copies_->next_due);
    return door;
  }
  return std::nullopt;
}

bool Hedge::awaits(DoorId door, const Digest& request) const {
  return is_for(request) && std::ranges::count(copies_->silent, door) > 0;
}

void Hedge::on_answered(DoorId door, const Digest& request) {
  if (!is_for(request)) return;
  const Time now = runtime_.now();
  if (door == copies_->silent.front()) {
    if (now < copies_->prompt_until) doors_.on_free_ride(door);
    last_needless_ = now;
    return cancel();
  }
  // Doors that got it later have had less time.
  copies_->silent.erase(std::ranges::find(copies_->silent, door), copies_->silent.end());
  if (copies_->verdict_due != never) return;
  // The longer a stall was, the longer an honest door may need for its backlog.
  const Duration grace = (now - copies_->sent) / 2;
  copies_->verdict_due = now + grace;
  for (const DoorId silent : copies_->silent) doors_.step_aside(silent, grace);
}

void Hedge::on_answer_in_time() {
  savings_ = std::min(savings_ + 1, most_savings);
}

std::vector<DoorId> Hedge::poll(WakeTime& wake) {
  if (!copies_) return {};
  wake.offer(copies_->verdict_due);
  if (runtime_.now() < copies_->verdict_due) return {};
  savings_ = std::min(savings_ + answers_per_hedge, most_savings);
  return std::exchange(copies_, std::nullopt)->silent;
}

}  // namespace keelhold
