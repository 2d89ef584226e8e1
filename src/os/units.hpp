#pragma once

// Lengths of time and sizes, as people write them in flags and configuration files.

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/time.hpp"

namespace keelhold {

// "500ms", "20s", "16m", "1.5h"
Expected<Duration> parse_duration(std::string_view text);
// "0", "64KB", "1.5GB", "2GiB"
Expected<u64> parse_size(std::string_view text);

// Exact to the millisecond, so it can be parsed again.
std::string format_duration(Duration duration);
// Rounded, for people.
std::string format_size(u64 bytes);

}  // namespace keelhold
