#pragma once

// What a disaster leaves of a cluster's disks, and what the simulator knows about them that `recover` cannot.

#include <set>

#include "disaster/salvage.hpp"
#include "sim/world.hpp"

namespace keelhold::sim {

struct DiskCopy {
  LeaseTerms lease;
  bool is_spoiled = false;  // see BayDisk
  std::shared_ptr<MemoryFiles> files;
};

using DiskCopies = std::vector<DiskCopy>;

// Every replica's disk and every store, as a power cut or a kill at this moment would leave it. The cluster
// is not disturbed.
DiskCopies copy_disks(const World& world, Random& random);

// What every witness has synced.
DiskCopies copy_witnesses(const World& world);

struct Wreck {
  DiskCopies disks;
  DiskCopies witnesses;
  std::set<Seat> liars;    // at most f
  std::set<Seat> tainted;  // the liars, and seats with a forged old disk that `recover` promises to ignore
  std::set<Seat> rolled_back;  // may lack votes, without a trace

  std::vector<SurvivingDisk> survivors() const;
};

// Loses, damages and forges some of `present`, and adds some of `earlier`. Changes neither.
Wreck draw_wreck(Stage& stage, Random& random, const DiskCopies& present, const DiskCopies& earlier);

// Runs `recover`, and appends all that it keeps to `journal`.
Expected<Salvaged> salvage_journal(const Stage& stage, const SalvageOrders& orders,
                                   std::vector<Entry>& journal);

}  // namespace keelhold::sim
