#pragma once

// Bays are used again, so a backup can bring back the disk of an earlier incarnation, which an attacker may
// have held. Nothing that the attacker could foresee tells the two apart. So a replica leaves its lease on
// its disk, with a signature by that lease's key. The lease alone would not do: a predecessor is shown it.

#include "base/files.hpp"
#include "base/runtime.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

inline constexpr const char* disk_claim_name = "lease";

// The incarnation of that seat whose lease is on the disk, if any is.
Expected<std::optional<Incarnation>> claimant_of(Verifier& verifier, Seat seat, Files& files);

// For every start, before anything else reads the disk. If that is neither unused nor this incarnation's, all
// its files are renamed so that no start reads them. If this fails, the disk must not be used.
Expected<> claim_disk(Verifier& verifier, const Identity& own, bool first_start, Runtime& runtime,
                      Files& files);

}  // namespace keelhold
