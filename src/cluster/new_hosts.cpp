#include "cluster/new_hosts.hpp"

#include "cluster/deploy.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

Expected<WardenConfig> present_config(const Cluster& cluster, Seat seat, const ClusterPlan& plan,
                                      const ClusterDirectory& directory) {
  if (fs::exists(directory.warden_config(seat))) return load_warden_config(directory.warden_config(seat));
  const auto motion = load_motion(directory.founding_motion());
  KEELHOLD_TRY(motion);
  if (!motion->is_founding() || digest_of(motion->genesis) != cluster.id())
    return failure("{} does not found this cluster", directory.founding_motion().string());
  return configure_seats(cluster, plan, std::get<Founding>(motion->matter).settings.console)
      .map([&](const std::vector<WardenConfig>& seats) { return seats.at(seat); });
}

Expected<> check_given(const Cluster& cluster, const WardenSettings& settings, const HostKeys& given) {
  std::set<PublicKey> seen;
  for (const SeatCharter& charter : cluster.genesis().seats)
    seen.insert(charter.agents.begin(), charter.agents.end());
  for (const PoolHost& host : settings.hosts) {
    if (!given.contains(host.name)) seen.insert(host.key);
  }
  for (const auto& [name, key] : given) {
    if (std::ranges::count(settings.hosts, name, &PoolHost::name) == 0)
      return failure("seat {} has no host named {}", settings.seat, name);
    if (!seen.insert(key).second)
      return failure("the key for {} is or was another host's: have its machine make a new one", name);
  }
  return {};
}

}  // namespace

Expected<std::vector<HostChange>> take_on_new_hosts(const Cluster& cluster, Seat seat, HostKeys given,
                                                    const ClusterDirectory& directory) {
  const auto plan = load_plan(directory.plan());
  KEELHOLD_TRY(plan);
  auto config = present_config(cluster, seat, *plan, directory);
  KEELHOLD_TRY(config);
  KEELHOLD_TRY(check_given(cluster, config->settings, given));
  std::vector<HostChange> changes;
  for (PoolHost& host : config->settings.hosts) {
    const fs::path file = directory.host_home(host.name) / "key";
    if (!given.contains(host.name) && (plan->one_machine || fs::exists(file.parent_path()))) {
      const auto key = fs::exists(file) ? load_single_key(file).map(&SigningKey::public_key) : make_key(file);
      KEELHOLD_TRY(key);
      given[host.name] = *key;
    }
    const PublicKey key = given.try_emplace(host.name, host.key).first->second;
    config->agents.at(changes.size()).key = key;
    changes.push_back({host.name, key, std::exchange(host.key, key) != key});
  }
  KEELHOLD_TRY(write_seat(*plan, *config, directory));
  return changes;
}

std::vector<std::string> hosts_changed_in(const ClusterDirectory& handout, const ClusterDirectory& joined) {
  std::vector<std::string> lines;
  for (const WardenConfig& founded : joined.load_warden_configs().value_or(std::vector<WardenConfig>())) {
    const auto later = load_warden_config(handout.warden_config(founded.settings.seat));
    for (std::size_t host = 0; later && host < later->agents.size(); ++host) {
      const std::string& name = later->settings.hosts[host].name;
      const auto& [address, key] = later->agents[host];
      if (host >= founded.agents.size()) {
        lines.push_back(fmt::format("{:?} was added at {}", name, to_string(address)));
        continue;
      }
      if (address != founded.agents[host].address)
        lines.push_back(fmt::format("{:?} has moved to {}", name, to_string(address)));
      if (key != founded.agents[host].key) lines.push_back(fmt::format("{:?} has a new key", name));
    }
    WardenConfig rest = later.value_or(founded);
    rest.genesis = founded.genesis;
    rest.agents = founded.agents;
    rest.settings.hosts = founded.settings.hosts;
    if (to_toml(rest) != to_toml(founded))
      lines.push_back(fmt::format("seat {}'s warden.toml has other settings", founded.settings.seat));
  }
  return lines;
}

}  // namespace keelhold
