#pragma once

// Under load the cluster works in slots of the clock. Every door cuts one batch when a slot begins, every
// replica syncs and lists that slot's batches together, and the leader makes one block of them. Nothing ticks
// while there is nothing to order. Clocks that differ cost up to a slot, and nothing else rests on them.
// The same goes for seats that differ on the length of a slot, since each long one begins with a short one.

#include "protocol/genesis.hpp"

namespace keelhold {

// See JournalRate.
enum class ClusterLoad : u8 { light, moderate, busy };

class ClockSlots {
 public:
  // `delay` is a DelayGauge's. From long_delay() on, slots are twice as long.
  explicit ClockSlots(const Cluster& cluster, Duration delay = {});

  // A block takes two syncs in a row. If they outlast a slot, each queues behind another block's, and half as
  // many blocks are quicker. Between distant sites they save more work than they add to the wait.
  static Duration long_delay(const Cluster& cluster);

  // Those in which batches are cut and taken up. They double again under a moderate load if the seats are far
  // apart, and once more in any busy cluster. No timeout for a leader follows them.
  ClockSlots for_batches(ClusterLoad load) const;

  Duration length() const { return length_; }
  // 1, 2, 4 or 8.
  std::size_t short_slots() const { return short_slots_; }
  // An honest leader never proposes two blocks closer together than this.
  Duration min_block_gap() const { return length_ / 2; }

  // These are slots for batches, of a loaded cluster whose seats are far apart.
  bool spans_sites() const { return spans_sites_; }
  // How far into a slot a replica waits for a steady lane's batch. A far door's needs most of it to arrive.
  Duration max_wait() const;
  // A batch that comes this long before a slot begins is taken for that slot's, by a clock that is ahead.
  Duration max_lead() const;

  Time start_of(Time time) const { return time - time.time_since_epoch() % length_; }
  Time next_after(Time time) const { return start_of(time) + length_; }

 private:
  void double_length();

  std::size_t short_slots_;
  Duration length_;
  bool are_seats_far_;
  bool spans_sites_ = false;
};

// Tells a lane that is busy in nearly every slot from one that carries lone requests. The first keeps to the
// slots, and is waited for. The second waits for nothing. A longer slot is busy only with as many more
// requests, so that it takes the same load to be steady in any.
class LaneRhythm {
 public:
  void on_batch(const ClockSlots& slots, Time now, std::size_t requests);
  bool is_steady(const ClockSlots& slots, Time now) const;
  Time last_batch_at() const { return last_batch_at_; }

 private:
  u16 history_at(const ClockSlots& slots, Time now) const;

  Time last_batch_at_;
  std::size_t requests_ = 0;  // in the last batch's slot
  u16 history_ = 0;           // a bit for each slot that was busy; the lowest is the last batch's
};

}  // namespace keelhold
