#pragma once

#include <chrono>
#include <set>

namespace keelhold {

// Marks a call that writes to a disk, for as long as this lives. Any thread may use it.
class DiskCall {
 public:
  DiskCall();
  ~DiskCall();
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;

  // For a long job, after each step: a disk that is slow does not hang.
  void on_progress();

  // Some call in this process has made no progress for that long.
  static bool hangs(std::chrono::steady_clock::duration patience = std::chrono::seconds(10));

 private:
  std::multiset<std::chrono::steady_clock::time_point>::iterator since_;
};

}  // namespace keelhold
