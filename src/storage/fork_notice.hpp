#pragma once

// A replica whose state differs from what f + 1 other seats attest leaves this file on its disk, and stops.
// That disk may be the only proof of a confirmed transfer. Its agent starts nothing on it again, and sets it
// aside when the warden orders it wiped. The notice is on the disk itself, so that it holds whichever of the
// two is down at the time. An intruder can leave one too: see journal/keeping-the-proof-of-a-fork.md.

#include "base/files.hpp"

namespace keelhold {

inline constexpr const char* fork_notice_name = "fork";

// Only the name counts. `details` are for people.
Expected<> leave_fork_notice(Files& files, std::string_view details);

}  // namespace keelhold
