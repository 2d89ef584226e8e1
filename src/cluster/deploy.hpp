#pragma once

#include "cluster/motion.hpp"
#include "cluster/plan.hpp"

namespace keelhold {

// The cluster whose ledger a recovered one carries on.
struct Ancestor {
  const Cluster& cluster;
  const ClusterDirectory& directory;
  Descent descent;
};

// Writes the genesis file and each warden's and agent's configuration, and makes the keys if the plan names
// none. It writes no host's disk: see provision(). Returns the founding motion, which is the first list of
// images: no host starts anything until the operators have signed that.
Expected<Motion> deploy(ClusterPlan plan, const std::filesystem::path& images,
                        const ClusterDirectory& directory, const Ancestor* ancestor = nullptr);

// Passes on to the wardens' configurations what may change in a plan. Turns are counted from now.
Expected<> reschedule(const ClusterPlan& plan, const ClusterDirectory& directory);

// Where the build puts images, beside this program.
std::filesystem::path built_images(bool drill);

}  // namespace keelhold
