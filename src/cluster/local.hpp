#pragma once

// A whole cluster on this machine.

#include "cluster/plan.hpp"
#include "cluster/signals.hpp"
#include "cluster/survey.hpp"
#include "os/spawn.hpp"

namespace keelhold {

// Keeps a second `up` away while this one makes or starts the cluster. Fails if the cluster runs.
Expected<Descriptor> reserve_local(const ClusterDirectory& directory);

// A cluster whose making was cut short does not count, and create_local() starts it afresh.
bool holds_cluster(const ClusterDirectory& directory);

Expected<> create_local(const ClusterPlan& plan, const std::filesystem::path& images,
                        const ClusterDirectory& directory);

struct StartOptions {
  bool detach = false;         // otherwise the cluster dies with the caller
  bool await_history = false;  // gives the vaults some time to verify what they hold
  std::optional<bool> fresh_hosts;  // otherwise as at the last start
};

// Returns the supervisor once the cluster serves. If it does not, or a signal comes, nothing is left running.
Expected<ProcessHandle> start_local(const ClusterPlan& plan, const ClusterDirectory& directory,
                                    StartOptions options, HeldSignals& interruptions);

// Returns once every process is gone. False if none ran.
Expected<bool> stop_local(const ClusterDirectory& directory);

}  // namespace keelhold
