#pragma once

namespace keelhold {

// The kernel counts epoll watches by user, and a process can have one for each pair of an epoll instance and
// an open file. So a sealed process makes no instances. It keeps this many for the event loops that it
// starts.
inline constexpr int spare_epoll_instances = 24;

// From now on no thread of this process can start another program, map a file or make any memory executable,
// so an attacker has only the code that is already loaded. It cannot be undone. On failure, errno says why.
[[nodiscard]] bool seal_code();

// A new epoll instance, or a spare one if this process is sealed. -1 if there is none.
int open_epoll();

}  // namespace keelhold
