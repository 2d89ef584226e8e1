#pragma once

#include "recovery/catch_up.hpp"
#include "recovery/log.hpp"

namespace keelhold {

// Executes a replica's own logged blocks again, when its state has fallen behind its log because a checkpoint
// or an earlier block was damaged. Peers fill the gaps, but they may lack the rest: this replica may have
// been the first to execute it.
class LogReplay {
 public:
  LogReplay(Runtime& runtime, Log& log, CatchUp& catch_up)
      : runtime_(runtime), log_(log), catch_up_(catch_up) {}

  // Offers the block after `executed`, and reads its batches.
  void poll(Height executed);
  SharedBatch find(const Tip& tip) const;

 private:
  Runtime& runtime_;
  Log& log_;
  CatchUp& catch_up_;
  ExecutedBlock read_;
  bool reading_ = false;
  Height tried_;
  Time retry_at_;
};

}  // namespace keelhold
