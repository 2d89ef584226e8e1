#pragma once

// What the lost cluster's directory knows to have been in force, which a recovery restates whatever the disks
// show: the latest delegation, and the highest version.

#include "cluster/delegation_file.hpp"
#include "cluster/motion.hpp"

namespace keelhold {

// Records an order that was carried out, if it has raised the ledger's version.
Expected<> note_version(const ClusterDirectory& directory, const Motion& order);
// The highest that has been recorded for that cluster, or else 0.
Expected<LedgerVersion> noted_version(const Digest& cluster, const ClusterDirectory& directory);

// Nothing unless the directory has the cluster's founding, and that states terms.
Expected<std::optional<RecoveryTerms>> load_recovery_terms(const Cluster& cluster,
                                                           const ClusterDirectory& directory);

struct Restated {
  Delegation delegation;
  LedgerVersion version = 0;
  // Of the directory's `delegation`, which may be later and have nothing to vouch for it.
  u64 noted = 0;
};

// `given` is a delegation whose signatures the caller has checked, or none.
Expected<Restated> load_restated(const Cluster& lost, const ClusterDirectory& directory,
                                 const Delegation& given);

}  // namespace keelhold
