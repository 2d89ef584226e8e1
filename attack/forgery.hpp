#pragma once

// False answers for gateways, and the use of stolen keys.

#include "attack/attack.hpp"

namespace keelhold::attack {

// With every verdict reversed, and every balance too high.
Answer falsified(Answer answer);

// The answer's result as the only one of a made-up block, which these keys endorse.
Answer under_own_header(const Cluster& cluster, Answer answer, std::span<const Identity> signers);

// One live key for each seat that is hostile now, this one's first: never more than the cluster tolerates.
std::vector<Identity> live_keys(const Foothold& foothold);

// Stolen keys whose leases have ended, the freshest first.
std::vector<Identity> ended_keys(const Foothold& foothold);

// Calls every honest replica under an ended lease, and sends it the messages.
void call_replicas_as(Foothold& foothold, const Identity& ended, std::span<const PeerMessage> messages,
                      Duration held);

}  // namespace keelhold::attack
