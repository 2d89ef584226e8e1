#pragma once

#include "io/descriptor.hpp"

namespace keelhold {

// Writes the seccomp program for an image's process. It forbids new processes, reaching into others, and
// the parts of the kernel that a replica has no use for.
Expected<> write_system_call_filter(const Descriptor& out);

}  // namespace keelhold
