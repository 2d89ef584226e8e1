#include "cluster/containers.hpp"

#include <fstream>
#include <iterator>
#include <sstream>

#include "cluster/deploy.hpp"
#include "os/spawn.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// One for each PID namespace, from ours inwards.
std::vector<pid_t> pids_of(pid_t process) {
  constexpr std::string_view label = "NSpid:";
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(label)) continue;
    std::istringstream numbers(line.substr(label.size()));
    return {std::istream_iterator<pid_t>(numbers), {}};
  }
  return {};
}

}  // namespace

void add_spare_door_hosts(ClusterPlan& plan) {
  if (plan.doors == 0) return;
  plan.door_bays = 1;
  Address last = plan.seats.back().door_hosts.back();
  for (SeatPlan& seat : plan.seats) {
    while (seat.door_hosts.size() < plan.doors + 2U)
      seat.door_hosts.push_back(last = {last.ip.v4() + 1, last.port});
  }
}

Expected<> configure_recycling(const ClusterPlan& plan, const ClusterDirectory& directory,
                               std::optional<bool> fresh_hosts) {
  auto configs = directory.load_warden_configs();
  KEELHOLD_TRY(configs);
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  // Unlike the key and the configurations, it outlasts a recovery.
  const fs::path mark = directory.recycler_home(0).parent_path();
  std::optional<PublicKey> recycler;
  if (fresh_hosts.value_or(fs::exists(mark))) {
    for (WardenConfig& config : *configs) {
      config.settings.fresh_hosts = true;
      if (const auto fits = check_settings(*cluster, config.settings); !fits)
        return failure("{}. Make a new cluster with --fresh-hosts, in another --dir", fits.error().message);
    }
    fs::create_directories(mark);
    const fs::path file = directory.recycler_key();
    const auto key = fs::exists(file) ? load_single_key(file).map(&SigningKey::public_key) : make_key(file);
    KEELHOLD_TRY(key);
    recycler = *key;
  } else {
    fs::remove_all(mark);
  }
  for (WardenConfig& config : *configs) {
    if (std::exchange(config.recycler, recycler) != recycler)
      KEELHOLD_TRY(write_seat(plan, config, directory));
  }
  return {};
}

std::optional<pid_t> pid_outside(pid_t agent, pid_t inside) {
  const std::size_t depth = pids_of(agent).size();
  std::vector<pid_t> family = depth > 0 ? children_of(agent) : std::vector<pid_t>{};
  for (std::size_t index = 0; index < family.size(); ++index) {
    const pid_t member = family[index];
    if (const std::vector<pid_t> pids = pids_of(member); pids.size() >= depth && pids[depth - 1] == inside)
      return member;
    std::ranges::copy(children_of(member), std::back_inserter(family));
  }
  return {};
}

}  // namespace keelhold
