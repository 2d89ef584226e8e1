#include "consensus/clock_slots.hpp"

#include <bit>
#include <limits>

namespace keelhold {
namespace {

// A request waits half a slot on average, and a block costs every replica work that grows with the cluster.
// journal/ordering-on-slots.md has the lengths that were tried.
constexpr Duration slot_base = 1ms;
constexpr Duration slot_per_fault = 1ms;
// Of the last 16. A door that is descheduled for a few slots stays steady.
constexpr int min_steady_slots = 12;
// Seats are far apart from a delay of this many short slots. A transfer then takes at least twice as many,
// so slots of four or eight add little to it. See journal/cheap-ordering-between-sites.md.
constexpr int short_slots_in_far_delay = 4;
// Well under the beat, on which a lane or a block that has not moved is taken to be stuck.
constexpr Duration max_length = 32ms;

Duration short_slot(const Cluster& cluster) {
  return slot_base + slot_per_fault * static_cast<int>(cluster.f());
}

}  // namespace

ClockSlots::ClockSlots(const Cluster& cluster, Duration delay)
    : short_slots_(delay < long_delay(cluster) ? 1 : 2),
      length_(short_slot(cluster) * short_slots_),
      are_seats_far_(delay >= short_slots_in_far_delay * short_slot(cluster)) {}

ClockSlots ClockSlots::for_batches(ClusterLoad load) const {
  ClockSlots slots = *this;
  slots.spans_sites_ = are_seats_far_ && load != ClusterLoad::light;
  if (slots.spans_sites_) slots.double_length();
  if (load == ClusterLoad::busy) slots.double_length();
  return slots;
}

Duration ClockSlots::max_wait() const {
  return spans_sites_ ? length_ * 3 / 4 : length_ / 2;
}

Duration ClockSlots::max_lead() const {
  return length_ / (spans_sites_ ? 16 : 4);
}

void ClockSlots::double_length() {
  if (2 * length_ > max_length) return;
  short_slots_ *= 2;
  length_ *= 2;
}

Duration ClockSlots::long_delay(const Cluster& cluster) {
  return short_slot(cluster) * 7 / 10;
}

void LaneRhythm::on_batch(const ClockSlots& slots, Time now, std::size_t requests) {
  requests_ = requests + (last_batch_at_ >= slots.start_of(now) ? requests_ : 0);
  history_ = static_cast<u16>(history_at(slots, now) | (requests_ >= slots.short_slots() ? 1U : 0U));
  last_batch_at_ = now;
}

bool LaneRhythm::is_steady(const ClockSlots& slots, Time now) const {
  return std::popcount(history_at(slots, now)) >= min_steady_slots;
}

u16 LaneRhythm::history_at(const ClockSlots& slots, Time now) const {
  const auto passed = (now - slots.start_of(last_batch_at_)) / slots.length();
  return passed < std::numeric_limits<u16>::digits ? static_cast<u16>(history_ << passed) : u16{0};
}

}  // namespace keelhold
