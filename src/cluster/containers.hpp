#pragma once

// Fresh hosts for a cluster on one machine, whose replica and door hosts are then containers.

#include <sys/types.h>

#include "cluster/directory.hpp"
#include "cluster/plan.hpp"

namespace keelhold {

// It is installed beside `keelhold`.
inline constexpr const char* container_program = "keelhold-container";

inline bool is_container(const WardenSettings& settings, const PoolHost& host) {
  return settings.fresh_hosts && host.role != Role::vault;
}

// For a plan with loopback_seats(). Gives each door a host of its own, and each seat two more.
void add_spare_door_hosts(ClusterPlan& plan);

// Turns fresh hosts on or off in the wardens' configurations. Unless told, it does as it did last time.
Expected<> configure_recycling(const ClusterPlan& plan, const ClusterDirectory& directory,
                               std::optional<bool> fresh_hosts);

// Of the process that a container's agent knows as `inside`. Nothing if it has ended.
std::optional<pid_t> pid_outside(pid_t agent, pid_t inside);

}  // namespace keelhold
