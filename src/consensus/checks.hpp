#pragma once

#include "consensus/context.hpp"

namespace keelhold {

using OnRequestsChecked = std::function<void(Epoch, CheckId, std::optional<u32> forged)>;

// Runs the checks of signatures that `effects` asks for on other threads, and reports each outcome on the
// logic's own. Votes are checked on that one, so no flood of requests can delay them.
void start_checks(const Process& process, Effects& effects, const OnRequestsChecked& on_checked);

}  // namespace keelhold
