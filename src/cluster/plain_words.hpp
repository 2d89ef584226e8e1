#pragma once

// What an operator reads before signing. It is made from the signed bytes and nothing else, and leaves none
// of them out.

#include "cluster/motion.hpp"

namespace keelhold {

using Lines = std::vector<std::string>;

inline constexpr std::string_view effects_of_setting_time =
    "While the ledger is at version 2, THAT ENDS EVERY OPEN HOLD OF EVERY MEMBER at once. From version 3 on, "
    "each hold keeps the time that it has left. Every other deadline in the ledger counts as passed.";

// `terms` are its founding's, if the reader has that.
Lines describe(const Cluster& cluster, const std::optional<RecoveryTerms>& terms = {});
// The genesis file that the motion brings is spelled out too, unless it is that of `known`, the reader's own
// cluster, and the motion does not found it.
Lines describe(const Motion& motion, const Cluster* known = nullptr);
// Who may do what under it.
Lines describe_staff(const Delegation& delegation);
// What a recovery can and cannot vouch for. `cluster` is the lost one, or the new one.
Lines describe(const Descent& descent, const Cluster& cluster, const std::optional<RecoveryTerms>& terms = {});

}  // namespace keelhold
