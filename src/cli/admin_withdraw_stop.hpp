#pragma once

// A stop order has no number to spend. It is good until its target is let in again, or stopped anew.

#include "cli/admin_draft.hpp"

namespace keelhold::cli {

// For a gateway, whose admission is what withdraws its stop orders.
struct NewKey {
  PublicKey key{};
  Narrowing narrowing;  // by default the present key's
};

// If nothing is left to withdraw and the target is not stopped, it fails with the outcome `already`.
Expected<Matter> outbid_stop(const Cluster& cluster, const DraftOptions& options, const Motion& abandoned,
                             const NewKey& new_key, Output& output);

}  // namespace keelhold::cli
