#include "warden/shell/office.hpp"

#include "os/cluster_files.hpp"
#include "warden/warden.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr const char* key_name = "key";

// The file holds the key twice, and the genesis file or the operators' list says which copy is sound.
Expected<SigningKey> load_and_repair_key(const fs::path& file, const PublicKey& appointed) {
  const auto seeds = load_key_seeds(file);
  KEELHOLD_TRY(seeds);
  for (const KeySeed& seed : *seeds) {
    const SigningKey key(seed);
    if (key.public_key() != appointed) continue;
    if (const std::vector twice(2, seed); *seeds != twice)
      KEELHOLD_TRY(store_key_seeds(file, twice, IfExists::replace));
    return key;
  }
  return load_key(file);
}

// One machine under two numbers would get the orders for both, and count as two witnesses.
Expected<> check_hosts_differ(std::span<const PoolHost> hosts) {
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    for (const PoolHost& earlier : hosts.first(index)) {
      if (earlier.name == hosts[index].name || earlier.key == hosts[index].key)
        return failure("hosts {} and {} must differ in name and key", earlier.name, hosts[index].name);
    }
  }
  return {};
}

Expected<> begin_term(const Cluster& cluster, const WardenConfig& config, Term term, Files& files) {
  if (term == 0) KEELHOLD_TRY(check_first_hosts(cluster, config));
  KEELHOLD_TRY(term == 0 ? format_warden(config.settings, files)
                         : format_later_warden(config.settings, term, cluster.wardens(), files));
  KEELHOLD_TRY(files.rename(unused_key_name, key_name));
  return files.sync_names();
}

}  // namespace

Expected<> check_first_hosts(const Cluster& cluster, const WardenConfig& config) {
  KEELHOLD_TRY(check_settings(cluster, config.settings));
  const SeatCharter& charter = cluster.genesis().seats[config.settings.seat];
  const std::vector<PoolHost>& hosts = config.settings.hosts;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const auto founded = std::ranges::find(charter.agents, hosts[index].key);
    const auto place = static_cast<std::size_t>(founded - charter.agents.begin());
    if (founded != charter.agents.end() && place != index)
      return failure("{} must be the configuration's host number {}: put it back", hosts[index].name,
                     place + 1);
  }
  return {};
}

Expected<SigningKey> take_office(const Cluster& cluster, const WardenConfig& config, const fs::path& home,
                                 Files& files) {
  KEELHOLD_TRY(check_settings(cluster, config.settings));
  KEELHOLD_TRY(check_hosts_differ(config.settings.hosts));
  const Seat seat = config.settings.seat;
  const Appointment appointed = warden_of(cluster, cluster.wardens().list, seat);
  auto used = load_and_repair_key(home / key_name, appointed.key);
  if (is_unreadable(used)) return used;
  if (fs::exists(home / unused_key_name) && (!used || used->public_key() != appointed.key)) {
    auto unused = load_key(home / unused_key_name);
    KEELHOLD_TRY(unused);
    if (unused->public_key() == appointed.key) {
      KEELHOLD_TRY(begin_term(cluster, config, appointed.term, files));
      return load_and_repair_key(home / key_name, appointed.key);
    }
    if (!used) {
      return failure(
          "{} is not the key of seat {}'s warden: correct `seat`, or submit here the motion that appoints it",
          (home / unused_key_name).string(), seat);
    }
  }
  if (!used) {
    return failure(
        "{} has lost its key, so the operators must replace this warden: see `keelhold admin replace-warden "
        "--help`",
        home.string());
  }
  return used;
}

}  // namespace keelhold
