#include "cluster/directory.hpp"

#include "io/cluster_files.hpp"

namespace keelhold {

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
