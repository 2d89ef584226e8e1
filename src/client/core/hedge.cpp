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
  copies_ = Copies{oldest.request, oldest.sent, {{oldest.door}}};
}

std::optional<DoorId> Hedge::next_copy(const Oldest& oldest, WakeTime& wake) {
  start_if_late(oldest, wake);
  // One copy more than there are warm doors, since one of those may close.
  if (!is_for(oldest.request) || copies_->asked.size() > doors_.wanted()) return std::nullopt;
  wake.offer(copies_->next_due);
  if (runtime_.now() < copies_->next_due) return std::nullopt;
  for (const DoorId door : doors_.warm_beside(oldest.door)) {
    if (awaits(door, oldest.request)) continue;
    copies_->asked.push_back({door});
    copies_->prompt_until = runtime_.now() + oldest.bound;
    copies_->next_due = runtime_.now() + oldest.bound / 2;
    wake.offer(copies_->next_due);
    return door;
  }
  return std::nullopt;
}

bool Hedge::awaits(DoorId door, const Digest& request) const {
  const auto is_awaited = [door](const Asked& asked) { return asked.door == door && !asked.has_answered; };
  return is_for(request) && std::ranges::any_of(copies_->asked, is_awaited);
}

// Doors that got it after the last one to have answered have had less time, and are not judged.
std::span<const Hedge::Asked> Hedge::overtaken() const {
  std::size_t last = copies_->asked.size() - 1;
  while (last > 0 && !copies_->asked[last].has_answered) --last;
  return std::span(copies_->asked).first(last);
}

void Hedge::on_answered(DoorId door, const Digest& request) {
  if (!is_for(request)) return;
  const Time now = runtime_.now();
  if (copies_->verdict_due == never) {
    copies_->was_prompt = now < copies_->prompt_until;
    // The longer a stall was, the longer an honest door may need for its backlog.
    copies_->verdict_due = now + (now - copies_->sent) / 2;
  }
  if (door == copies_->asked.front().door) {
    last_needless_ = now;
    if (!copies_->was_prompt) return cancel();
  }
  for (Asked& asked : copies_->asked) asked.has_answered = asked.has_answered || asked.door == door;
  for (const Asked& asked : overtaken()) doors_.step_aside(asked.door, copies_->verdict_due - now);
}

void Hedge::on_answer_in_time() {
  savings_ = std::min(savings_ + 1, most_savings);
}

Hedge::Verdict Hedge::poll(WakeTime& wake) {
  if (!copies_) return {};
  wake.offer(copies_->verdict_due);
  if (runtime_.now() < copies_->verdict_due) return {};
  Verdict verdict;
  for (const Asked& asked : overtaken()) {
    if (!asked.has_answered) {
      verdict.silent.push_back(asked.door);
    } else if (copies_->was_prompt) {
      verdict.free_riders.push_back(asked.door);
    }
  }
  if (!verdict.silent.empty()) savings_ = std::min(savings_ + answers_per_hedge, most_savings);
  copies_.reset();
  return verdict;
}

}  // namespace keelhold
