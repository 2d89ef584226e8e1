#pragma once

#include "os/descriptor.hpp"

namespace keelhold {

// Writes the seccomp program for an image's process: a list of the calls that it may make. Any other fails
// with ENOSYS. The list includes what loading a program takes, which the image gives up with seal_code().
Expected<> write_system_call_filter(const Descriptor& out, bool reads_store);

}  // namespace keelhold
