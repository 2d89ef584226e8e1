#pragma once

#include <map>

#include "consensus/effects.hpp"
#include "protocol/door_link_messages.hpp"

namespace keelhold {

using LaneTimes = std::map<LaneId, std::vector<BatchTimes>>;

// Times each batch through this replica, for the traces of the lane's writer. It only watches the effects of
// the consensus core, and does nothing for a single request.
class BatchTracer {
 public:
  void on_arrival(const Lease& writer, const Batch& batch, Time now);
  // `mark` is that of the last record in `effects`.
  void on_effects(const Effects& effects, LogMark mark, Time now);
  void on_synced(LogMark mark, Time now);
  void on_executing(Time now) { executing_since_ = now; }
  // The times of the batches that the block has executed.
  LaneTimes on_executed(const Block& block, Time now);

 private:
  struct TimedBatch {
    Epoch epoch;
    BatchId id;
    Time arrived;
    LogMark logged = 0;
    Time synced = never;
    Time acknowledged = never;
  };

  struct TimedBlock {
    std::pair<Epoch, View> view;
    Time proposed = never;
    Time locked = never;
    Time lock_synced = never;
    Time decided = never;
  };

  void on_logged(const Batch& batch, LogMark mark);
  void on_summary(const Summary& summary, Time now);
  void on_sent(const OrderingMessage& message, Time now);
  void note(Epoch epoch, View view, Height height, Time TimedBlock::* step, Time now);
  StageTimes times_of(const TimedBatch& batch, const TimedBlock& block, Time now) const;

  std::map<LaneId, std::vector<TimedBatch>> lanes_;  // unexecuted, in order of arrival
  std::map<Height, TimedBlock> blocks_;              // unexecuted
  Time executing_since_;
};

}  // namespace keelhold
