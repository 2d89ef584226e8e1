#pragma once

// Reads all that is left of a log file. Unlike a replica, which can fetch what it has lost, a recovery may be
// looking at the last copy. So this goes on past damage and failed reads, and looks inside damaged frames
// too.

#include "storage/log_format.hpp"

namespace keelhold {

// `is_intact` says that the record's frame has a good checksum and the salt of the file's first frame. Any
// other record is only as good as its own signatures and hashes. Returning false ends the scan.
using RecordVisitor = std::function<bool(const LogRecord& record, std::size_t bytes, bool is_intact)>;

struct LogScan {
  std::optional<LogFlaw::Kind> flaw;
  bool has_other_records = false;  // they have a good checksum, and do not decode
};

// The work is linear in `size`.
LogScan scan_log(File& file, u64 size, const RecordVisitor& visit);

}  // namespace keelhold
