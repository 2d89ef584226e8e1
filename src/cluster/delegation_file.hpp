#pragma once

// A directory's note of who is in force. Commands take it as a hint, and the ledger decides. Only `recover`
// acts on it, and checks its signatures first.

#include "cluster/directory.hpp"
#include "protocol/request.hpp"

namespace keelhold {

struct SignedDelegation {
  Delegation delegation;
  std::vector<OperatorSignature> signatures;  // none if the cluster's founding states it
};

// With number 0 if there is no such file.
Expected<SignedDelegation> load_delegation(const ClusterDirectory& directory);
// Unless the directory has a later one.
Expected<> note_delegation(const ClusterDirectory& directory, const SignedDelegation& in_force);

}  // namespace keelhold
