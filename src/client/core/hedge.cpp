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
  return copies_ && std::ranges::any_of(copies_->asked, [&](const Asked& asked) {
           if (asked.door != door) return false;
           return is_for(request) ? !asked.has_answered
                                  : asked.sample == request && !asked.has_carried_sample;
         });
}

void Hedge::on_answered(DoorId door, const Digest& request) {
  if (is_for(request)) {
    if (copies_->verdict_due == never) on_first_answer();
    if (door == copies_->asked.front().door) {
      last_needless_ = runtime_.now();
      if (!copies_->was_prompt) return cancel();
    }
  }
  if (!awaits(door, request)) return;
  Asked& asked = *std::ranges::find(copies_->asked, door, &Asked::door);
  (is_for(request) ? asked.has_answered : asked.has_carried_sample) = true;
  const Verdict so_far = verdict();
  const Duration grace = copies_->verdict_due - runtime_.now();
  for (const DoorId silent : so_far.silent) doors_.step_aside(silent, grace);
  for (const DoorId free_rider : so_far.free_riders) doors_.step_aside(free_rider, grace);
}

void Hedge::on_first_answer() {
  const Time now = runtime_.now();
  // The longer a stall was, the longer an honest door may need for its backlog.
  copies_->verdict_due = now + (now - copies_->sent) / 2;
  copies_->was_prompt = now < copies_->prompt_until;
  if (!copies_->was_prompt) return;
  for (Asked& asked : std::span(copies_->asked).subspan(1)) asked.sample = send_sample_(asked.door);
}

// A door is judged only against those that got the request later, and so have had less time.
Hedge::Verdict Hedge::verdict() const {
  Verdict verdict;
  for (auto asked = copies_->asked.begin(); asked != copies_->asked.end(); ++asked) {
    const std::span later(std::next(asked), copies_->asked.end());
    if (!asked->has_answered && std::ranges::any_of(later, &Asked::has_answered)) {
      verdict.silent.push_back(asked->door);
    } else if (!asked->has_carried_sample && std::ranges::any_of(later, &Asked::has_carried_sample)) {
      verdict.free_riders.push_back(asked->door);
    }
  }
  return verdict;
}

void Hedge::on_answer_in_time() {
  savings_ = std::min(savings_ + 1, most_savings);
}

Hedge::Verdict Hedge::poll(WakeTime& wake) {
  if (!copies_) return {};
  wake.offer(copies_->verdict_due);
  if (runtime_.now() < copies_->verdict_due) return {};
  Verdict last = verdict();
  if (!last.silent.empty()) savings_ = std::min(savings_ + answers_per_hedge, most_savings);
  copies_.reset();
  return last;
}

}  // namespace keelhold
