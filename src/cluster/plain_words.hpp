#pragma once

// What an operator reads before signing. It is made from the signed bytes and nothing else.

#include "cluster/motion.hpp"

namespace keelhold {

using Lines = std::vector<std::string>;

Lines describe(const Cluster& cluster);
Lines describe(const Motion& motion);
// What a recovery can and cannot vouch for.
Lines describe(const Descent& descent, std::size_t seats);

}  // namespace keelhold
