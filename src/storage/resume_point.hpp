#pragma once

#include "base/files.hpp"
#include "base/ids.hpp"

namespace keelhold {

// How far a disk had come when a process last found it and could not read its witnesses. Such a process goes
// on logging its peers' blocks, so the log alone would hide from the next one that the disk is old.
//
// The file exists only from the first such block until the witnesses have been read. Calls block.
class ResumePoint {
 public:
  explicit ResumePoint(Files& files) : files_(files) {}

  // Once, at the start. `logged` is the log's last block, which is the answer unless an earlier one is kept.
  Height read(Height logged);
  // Before a later block reaches the log.
  Expected<> keep();
  // Before the first vote.
  Expected<> forget();

 private:
  Files& files_;
  Height height_;
  bool is_kept_ = false;
};

}  // namespace keelhold
