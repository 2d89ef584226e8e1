#include "cluster/directory.hpp"

#include "os/cluster_files.hpp"

namespace keelhold {

Expected<> ClusterDirectory::check_vacant() const {
  if (std::filesystem::exists(recovery_mark()))
    return failure("a recovery in {} was cut short: run `keelhold recover` again", root_.string());
  for (const Path& part : parts()) {
    if (std::filesystem::exists(part)) return failure("{} is in the way of a new cluster", part.string());
  }
  return {};
}

void ClusterDirectory::remove_parts() const {
  for (const Path& part : parts()) std::filesystem::remove_all(part);
}

Expected<Cluster> ClusterDirectory::load_cluster_with_hosts() const {
  auto cluster = load_cluster(genesis());
  KEELHOLD_TRY(cluster);
  for (Seat seat = 0; seat < cluster->seats(); ++seat) {
    const auto config = load_warden_config(warden_config(seat));
    if (!config) continue;
    for (const PoolHost& host : config->settings.hosts) {
      for (Bay bay = 0; host.role != Role::vault && bay < host.bays; ++bay)
        cluster = std::move(*cluster).with_host(seat, host.addresses_of(bay), host.role == Role::door);
    }
  }
  return cluster;
}

Expected<std::vector<WardenConfig>> ClusterDirectory::load_warden_configs() const {
  if (!std::filesystem::exists(genesis())) return failure("there is no cluster in {}", root_.string());
  const auto cluster = load_cluster(genesis());
  KEELHOLD_TRY(cluster);
  std::vector<WardenConfig> configs;
  for (Seat seat = 0; seat < cluster->seats(); ++seat) {
    auto config = load_warden_config(warden_config(seat));
    KEELHOLD_TRY(config);
    configs.push_back(std::move(*config));
  }
  return configs;
}

}  // namespace keelhold
