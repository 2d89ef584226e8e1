#pragma once

// Lets only one process at a time play a part, and tells others which. The kernel keeps the record, so it
// is never stale.

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "os/descriptor.hpp"

namespace keelhold {

// Held until the descriptor is closed. Children do not inherit it.
Expected<Descriptor> take_process_lock(const std::filesystem::path& file);

// Not for the holder to call: that would release the lock.
std::optional<pid_t> process_lock_holder(const std::filesystem::path& file);

// Whether any process holds it, also one that has no pid in this namespace. Fails if that cannot be told. Not
// for the holder to call either.
Expected<bool> is_process_lock_held(const std::filesystem::path& file);

}  // namespace keelhold
