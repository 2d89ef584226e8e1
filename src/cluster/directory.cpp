#include "cluster/directory.hpp"

#include "io/cluster_files.hpp"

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
