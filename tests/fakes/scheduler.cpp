#include "fakes/scheduler.hpp"

#include <algorithm>
#include <utility>

namespace keelhold::fakes {

void Scheduler::at(Time when, std::function<void()> event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(event);
  heap_.push_back({std::max(when, now_), events_added_++, slot});
  std::ranges::push_heap(heap_, std::greater{});
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_until(const std::function<bool()>& done, Duration limit) {
  const Time deadline = now_ + limit;
  while (!done()) {
    if (!run_next(deadline)) {
      now_ = deadline;
      return false;
    }
  }
  return true;
}

bool Scheduler::run_next(Time deadline) {
  if (heap_.empty() || heap_.front().when > deadline) return false;
  std::ranges::pop_heap(heap_, std::greater{});
  const Entry entry = heap_.back();
  heap_.pop_back();
  const auto event = std::exchange(slots_[entry.slot], nullptr);
  free_slots_.push_back(entry.slot);
  now_ = entry.when;
  event();
  return true;
}

}  // namespace keelhold::fakes
