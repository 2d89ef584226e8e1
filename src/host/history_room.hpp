#pragma once

#include "host/sandbox.hpp"
#include "protocol/tree_shape.hpp"

namespace keelhold {

// The limit on unsafe history for a replica that starts on `disk`. It is the `wanted` one, where 0 is none,
// or less if the disk or its limits would end the replica first. A replica on a full disk halts at each
// start, before it can hear that its segments have become safe.
u64 unsafe_history_that_fits(u64 wanted, TreeShape shape, const std::filesystem::path& disk,
                             const ResourceLimits& limits);

// So little is left that it may be why a process has ended.
bool is_nearly_full(const std::filesystem::path& disk);

}  // namespace keelhold
