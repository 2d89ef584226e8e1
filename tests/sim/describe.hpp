#pragma once

// Messages and reports as one line each, for reading a replay.

#include "protocol/control_messages.hpp"
#include "protocol/links.hpp"

namespace keelhold::sim {

std::string describe(const PeerMessage& message);
std::string describe(const ToDoor& message);
std::string describe(const FromDoor& message);
std::string describe(const ReplicaReport& report);
std::string describe(const VaultReport& report);

}  // namespace keelhold::sim
