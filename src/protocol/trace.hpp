#pragma once

// Where a sampled request's time went. Clocks differ between machines, so a trace holds only durations, each
// measured by one process. Each process takes what the next one inward claims, and calls the rest of its own
// round trip network. A trace is unsigned advice: nothing may act on it.

#include "protocol/result.hpp"

namespace keelhold {

// Each stage ends where the next begins, except that the two network stages cover both directions.
enum class Stage : u8 {
  gateway_queue,    // from the call until the request is signed and handed to the router
  gateway_retry,    // until it is sent to the door that answers it
  gateway_network,  // between the gateway and that door
  door_queue,       // until its batch is cut
  door_network,     // between the door and the replica whose results make f + 1. The next eight are its own
  acknowledge,      // until a summary lists the batch
  batch_sync,       // until it is on disk
  propose,          // until this replica proposes or prepares a block with it
  lock,             // until a quorum of prepare votes are checked
  lock_sync,        // until the lock is on disk, and the commit vote sent
  decide,           // until a quorum of commit votes have come
  execute_queue,    // until earlier blocks are executed, and all of the block's batches are at hand
  execute,          // until the results are sent
  door_reply,       // until the door has checked the results and answered
  gateway_verify,   // until the gateway has verified the answer and told its caller
};

inline constexpr std::array<std::string_view, 15> stage_names{
    "gateway_queue", "gateway_retry", "gateway_network", "door_queue", "door_network",
    "acknowledge",   "batch_sync",    "propose",         "lock",       "lock_sync",
    "decide",        "execute_queue", "execute",         "door_reply", "gateway_verify"};
inline constexpr std::size_t stage_count = stage_names.size();

constexpr std::size_t index_of(Stage stage) {
  return static_cast<std::size_t>(stage);
}
static_assert(index_of(Stage::gateway_verify) + 1 == stage_count);

struct Trace {
  std::array<Duration, stage_count> stages{};

  Duration& operator[](Stage stage) { return stages[index_of(stage)]; }
  Duration operator[](Stage stage) const { return stages[index_of(stage)]; }
  Duration total() const;

  // Takes the stages from `first` to `last` as another process claims them, cut short where they would add up
  // to more than `round_trip`. Returns what is left of that.
  Duration adopt(const StageTimes& claimed, Stage first, Stage last, Duration round_trip);
  StageTimes to_times() const;
};

// Adds up traces, for metrics. Means over all requests explain the median. For the tail, it also adds up the
// slowest trace of each group.
class StageCounter {
 public:
  static constexpr u64 group_size = 100;

  void add(const Trace& trace);
  const StageTotals& all() const { return all_; }
  const StageTotals& slowest() const { return slowest_; }

 private:
  StageTotals all_;
  StageTotals slowest_;
  Trace slowest_in_group_;
};

}  // namespace keelhold
