#pragma once

#include <chrono>
#include <set>

namespace keelhold {

// Marks a call to a disk, for as long as this lives. Any thread may use it.
class DiskCall {
 public:
  // A read has this much longer. No vote waits for one, its thread may have the lowest priority, and a disk
  // takes about 30 s to give up on a bad sector, which is then repaired.
  static constexpr std::chrono::seconds grace_for_reads{50};

  explicit DiskCall(std::chrono::seconds grace = {});
  ~DiskCall();
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;

  // For a long job, after each step: a disk that is slow does not hang.
  void on_progress();

  // Some call in this process has made no progress for that long.
  static bool hangs(std::chrono::steady_clock::duration patience = std::chrono::seconds(10));

 private:
  std::chrono::seconds grace_;
  std::multiset<std::chrono::steady_clock::time_point>::iterator since_;
};

}  // namespace keelhold
