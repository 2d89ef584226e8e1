#pragma once

#include "cluster/motion.hpp"
#include "cluster/plan.hpp"
#include "host/config.hpp"

namespace keelhold {

// The cluster whose ledger a recovered one carries on.
struct Ancestor {
  const Cluster& cluster;
  const ClusterDirectory& directory;
  Descent descent;
  Digest left_out{};  // these two are as in FoundingSettings
  RecoveryTerms terms;
};

// Writes the founding motion, which it also returns, and the public files that the motion names by their
// digests. Machines make all else from those: see join(). Only for a trial, whose plan names no keys, it
// makes every key and every configuration too. Without `images` it keeps the ancestor's.
Expected<Motion> deploy(ClusterPlan plan, const std::optional<std::filesystem::path>& images,
                        const ClusterDirectory& directory, const Ancestor* ancestor = nullptr);

// Each seat's configuration. Fails unless the plan is sound, and says the same as the genesis file.
Expected<std::vector<WardenConfig>> configure_seats(const Cluster& cluster, const ClusterPlan& plan,
                                                    const PublicKey& console);

// Before the host's owner has changed anything.
AgentConfig first_agent_config(const ClusterPlan& plan, const WardenConfig& config, HostId index,
                               const ClusterDirectory& directory);

// Writes the seat's warden.toml, and any missing agent.toml of its hosts whose keys are in `directory`.
Expected<> write_seat(const ClusterPlan& plan, const WardenConfig& config, const ClusterDirectory& directory);

// systemd hands each home to its unit's user, and leaves the folders above as somebody's umask made them.
Expected<> let_units_reach_homes(const ClusterDirectory& directory);

// Passes on to the wardens' configurations what may change in a plan. Turns are counted from now.
Expected<> reschedule(const ClusterPlan& plan, const ClusterDirectory& directory);

// Where the build puts images, beside this program.
std::filesystem::path built_images(bool drill);
// False too if the plan cannot be read.
bool is_drill(const std::filesystem::path& plan);

}  // namespace keelhold
