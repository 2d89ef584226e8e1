#pragma once

// What the flaws in the survivors' logs mean for a recovery.

#include "protocol/genesis.hpp"

namespace keelhold {

// A clause, such as "a log of seat 2 is damaged".
std::string to_string(const LogFlaw& flaw);

// The survivors whose logs show no flaw. Only they can vouch that nothing more was saved.
std::vector<Seat> intact_logs(const std::vector<Seat>& survivors, const std::vector<LogFlaw>& flaws);
// Those of them whose witnesses have been read too, so that they lack no vote even if they were rolled back.
std::vector<Seat> witnessed_logs(const std::vector<Seat>& survivors, const std::vector<LogFlaw>& flaws);

}  // namespace keelhold
