#pragma once

#include <sys/types.h>

#include "protocol/agent_messages.hpp"

namespace keelhold {

// By the kernel's word, not the process's. Zeros if there is no such process.
Usage usage_of(pid_t pid);

// 0 if there is no such thread.
pid_t process_of_thread(pid_t thread);

}  // namespace keelhold
