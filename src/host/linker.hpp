#pragma once

// The last step of the build, done on a host whenever it starts a process: see journal/variants.md.

#include "base/error.hpp"
#include "os/descriptor.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

// A file that has no name, so nobody else can change it.
Expected<Descriptor> private_file(ByteView contents);

// Makes a program of an object from scripts/prelink and an allocator's archive, with its functions and data
// in the order that `layout` decides. The same arguments give the same bytes. Blocks until the linker ends.
Expected<Bytes> link_program(ByteView object, ByteView allocator, const LayoutSeed& layout);

}  // namespace keelhold
