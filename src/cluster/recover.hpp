#pragma once

// Founds a new cluster on what is left of a lost one. It has another genesis file, so nothing that was ever
// signed for the old one, by whatever key, means anything to it.

#include "cluster/deploy.hpp"
#include "cluster/survivors.hpp"

namespace keelhold {

struct Examination {
  Descent descent;
  std::string left_out;  // as a recovery would write it to ClusterDirectory::left_out()
  std::optional<EndOfStores> end_of_stores;
  std::vector<StoreAhead> stores_ahead;
  RecoveryTerms terms;
  Protections protections;

  Digest left_out_digest() const { return sha256({bytes_of(left_out)}); }
  // Whether the motion founds a cluster on exactly these findings.
  bool is_stated_in(const Motion& motion) const;
};

// Nothing unless the cluster in that directory was recovered from stores alone.
std::optional<EndOfStores> end_of_stores(const ClusterDirectory& recovered);
// Those that its recovery passed over.
std::vector<StoreAhead> stores_ahead(const ClusterDirectory& recovered);

// Nothing if an earlier release made that recovery.
std::optional<Protections> protections(const ClusterDirectory& recovered);

// The same survivors, to be recovered at the date that the motion has chosen.
Survivors at_date_of(const Motion& motion, Survivors survivors);

// Writes nothing.
Expected<Examination> examine(const ClusterDirectory& lost, const Survivors& survivors);

// As deploy() does, but the ledger and the operators are those of `lost`. If the plan names no keys, those in
// `lost` are copied, and sign the founding motion. If `directory` has this recovery already, it is only
// checked.
Expected<Motion> recover_into(const ClusterDirectory& lost, const Survivors& survivors,
                              const ClusterPlan& plan, const std::filesystem::path& images,
                              const ClusterDirectory& directory);

// For a cluster on one machine, which is stopped. What was there is kept in a folder, which it returns. A
// recovery that was cut short is begun again, or finished. One that is finished and unused stays as it is.
Expected<std::filesystem::path> recover_in_place(const ClusterDirectory& directory,
                                                 const Survivors& survivors,
                                                 const std::optional<std::filesystem::path>& images);

}  // namespace keelhold
