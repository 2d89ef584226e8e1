#pragma once

// A replica's DiskMark on its disk. It has a small file of its own, so that the agent can read it without
// replaying a log that an intruder may have written.

#include "base/files.hpp"
#include "protocol/disk_mark.hpp"

namespace keelhold {

inline constexpr const char* mark_file_name = "journal-mark";

// Nothing if the file is missing or makes no sense. Fails only if it is unreadable.
Expected<std::optional<DiskMark>> read_mark(Files& files);
// `is_there` if this process has written one before.
Expected<> write_mark(Files& files, const DiskMark& mark, bool is_there = false);

}  // namespace keelhold
