#pragma once

#include <optional>
#include <vector>

#include "storage/log_format.hpp"

namespace keelhold {

// What one file of the log holds.
struct LogScan {
  LogEnd end = LogEnd::whole;
  GoodFrame last_frame;
  // Its `carried` says how many of the votes that it announced did not follow.
  std::optional<LogStart> start;
  std::vector<LoggedBlock> blocks;
  // Of the last two epochs, and without the batches that those blocks have executed.
  std::vector<OrderingRecord> votes;
};

// Only the newest file's votes matter.
enum class ScanVotes : bool { no, yes };

// It only reads, so any thread may call it.
LogScan scan_log_file(File& file, ScanVotes wanted);

}  // namespace keelhold
