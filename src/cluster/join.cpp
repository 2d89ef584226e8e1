#include "cluster/join.hpp"

#include <map>

#include "cluster/delegation_file.hpp"
#include "cluster/deploy.hpp"
#include "cluster/provision.hpp"
#include "cluster/upgraded_state.hpp"
#include "os/disk_files.hpp"
#include "warden/shell/office.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// All that is in the directory, apart from the keys of people, the stores, which may be mounted there, and
// what an empty file system has.
std::set<fs::path> contents_of(const ClusterDirectory& directory) {
  std::set<fs::path> found;
  for (fs::recursive_directory_iterator entry(directory.root()), end; entry != end; ++entry) {
    if (entry->path() == directory.keys() || entry->path() == directory.stores() ||
        entry->path().filename() == "lost+found") {
      entry.disable_recursion_pending();
    } else {
      found.insert(entry->path());
    }
  }
  return found;
}

// The files of wardens' and hosts' keys. Any other file was not made by this machine's own `make-key`. A
// folder in a home may be a volume, which must be there before its first files are written.
Expected<std::set<fs::path>> only_keys_among(const std::set<fs::path>& contents,
                                             const ClusterDirectory& directory) {
  std::set<fs::path> keys;
  for (const fs::path& path : contents) {
    const fs::path parent = path.parent_path();
    const auto is_homes = [&](const fs::path& folder) {
      return folder == directory.wardens() || folder == directory.hosts();
    };
    const fs::file_status status = fs::symlink_status(path);
    if (fs::is_directory(status) && is_homes(directory.root() / *path.lexically_relative(directory.root()).begin())) continue;
    const char* key_name = parent.parent_path() == directory.wardens() ? unused_key_name : "key";
    if (!fs::is_regular_file(status) || !is_homes(parent.parent_path()) || path.filename() != key_name) {
      return failure(
          "{} is in the way: a machine joins once, with nothing but its own keys. If it has never run, "
          "remove "
          "all else",
          path.string());
    }
    keys.insert(path);
  }
  return keys;
}

Expected<Motion> load_founding(const Digest& cluster, const ClusterDirectory& handout) {
  auto motion = load_motion(handout.founding_motion());
  KEELHOLD_TRY(motion);
  const std::string file = handout.founding_motion();
  if (!motion->is_founding() || digest_of(motion->genesis) != cluster)
    return failure("{} does not found the cluster that --cluster names: ask the operators for theirs", file);
  if (motion->missing() > 0) return failure("{} more of the operators must sign {}", motion->missing(), file);
  KEELHOLD_TRY(check_not_withdrawn(handout.root(), cluster));
  return motion;
}

// The operators read the plan as text. In its one proper form, no comment or quoting can have misled them.
Expected<ClusterPlan> store_signed_plan(const std::string& text, const ClusterDirectory& directory) {
  KEELHOLD_TRY(store_file(directory.plan(), bytes_of(text), Readers::everyone));
  auto plan = load_plan(directory.plan());
  if (plan && to_toml(*plan) != without_retired_settings(text))
    return failure("the plan in the founding motion is not as `deploy` writes it: found the cluster again");
  return plan;
}

// What this machine's keys make it.
struct Duties {
  std::vector<fs::path> homes;
  std::vector<std::string> hosts;  // that get first disks
  std::set<Role> roles;
  std::map<Seat, fs::path> first_replica_homes;
};

// The handout has the upgrade's images only if it has been upgraded itself. It may then have later ones.
Expected<> join_upgraded(const Cluster& cluster, ClusterPlan plan, const Duties& duties,
                         const ClusterDirectory& handout, const ClusterDirectory& upgrade,
                         const ClusterDirectory& directory) {
  const auto motion = load_signed_upgrade(cluster.id(), upgrade.upgrade_motion());
  KEELHOLD_TRY(motion);
  const auto state = load_upgraded_state(std::get<Upgrade>(motion->matter).terms, upgrade);
  KEELHOLD_TRY(state);
  // The seat may still wait for this host, which was lost before the upgrade. No witness gets a first copy:
  // that would say that the replica has never voted.
  for (const auto& [seat, home] : duties.first_replica_homes)
    KEELHOLD_TRY(write_upgraded_disk(cluster, *motion, *state, seat, home));
  const Approval approval = motion->approval();
  const bool is_current =
      list_in_force(cluster, handout.images()).value_or(ImageList{}).version >= approval.list.version;
  KEELHOLD_TRY(
      import_images(cluster, approval, duties.roles, (is_current ? handout : upgrade).images(), directory.images()));
  KEELHOLD_TRY(store_motion(*motion, directory.applied_upgrade()));
  plan.format = stored_format;
  return store_plan(plan, directory.plan());
}

Expected<Duties> duties_of(const std::set<fs::path>& key_files, const Cluster& cluster,
                           const std::vector<WardenConfig>& seats, const ClusterDirectory& directory,
                           bool replaces_hosts) {
  Duties duties;
  for (const fs::path& file : key_files) {
    const auto key = load_single_key(file).map(&SigningKey::public_key);
    KEELHOLD_TRY(key);
    const fs::path home = file.parent_path();
    bool is_named = false;
    bool is_added = home.parent_path() == directory.hosts();
    for (const WardenConfig& seat : seats) {
      const Seat number = seat.settings.seat;
      is_named |= home == directory.warden_home(number) &&
                  *key == warden_of(cluster, cluster.wardens().list, number).key;
      for (std::size_t index = 0; index < seat.agents.size(); ++index) {
        const PoolHost& host = seat.settings.hosts[index];
        const bool is_founder = *key == seat.agents[index].key;
        if (home != directory.host_home(host.name)) continue;
        is_added = false;
        if (!is_founder && !replaces_hosts) continue;
        if (is_founder && replaces_hosts)
          return failure("{} is the lost host's own key: make a new one", file.string());
        is_named = true;
        if (is_founder) duties.hosts.push_back(host.name);
        duties.roles.insert(host.role);
        if (index == seat.settings.first_replica_place().host) duties.first_replica_homes[number] = home;
      }
    }
    if (is_added) {
      return failure(
          "the founding has no host named {}. For a host that was added later, or its replacement, join with no key, "
          "and go on as \"Later\" in operator/installing.md says",
          home.filename().string());
    }
    if (!is_named) {
      return failure(
          "the operators have signed another key than {} for {}: tell them, and do not go on. If this "
          "machine takes a lost host's place, add --replacement",
          to_hex(*key), home.filename().string());
    }
    duties.homes.push_back(home);
  }
  // Where tools run, the present images may have to be approved again.
  if (key_files.empty()) duties.roles = {Role::replica, Role::vault, Role::door};
  return duties;
}

Expected<std::vector<fs::path>> write_all(const Motion& motion, const std::set<fs::path>& key_files,
                                          const ClusterDirectory& handout,
                                          const std::optional<ClusterDirectory>& upgrade,
                                          const ClusterDirectory& directory, bool replaces_hosts) {
  auto wardens = load_warden_list(handout.root());
  KEELHOLD_TRY(wardens);
  const auto cluster = Cluster::from(motion.genesis, *wardens);
  KEELHOLD_TRY(cluster);
  const auto addresses = load_address_list(handout.root());
  KEELHOLD_TRY(addresses);
  if (addresses->list.number > 0 && !is_authentic(*cluster, *addresses))
    return failure("{} is not signed by this cluster's operators", handout.address_list().string());
  const auto delegation = load_delegation(handout);
  KEELHOLD_TRY(delegation);
  const FoundingSettings& settings = std::get<Founding>(motion.matter).settings;
  const auto plan = store_signed_plan(settings.plan, directory);
  KEELHOLD_TRY(plan);
  if (plan->format > stored_format) return failure("a later release founded this cluster: install that");
  if (plan->format < stored_format && !upgrade) {
    return failure(
        "an earlier release founded this cluster: add --upgrade, with the directory that `keelhold upgrade "
        "--into` wrote");
  }
  const auto seats = configure_seats(*cluster, *plan, settings.console);
  KEELHOLD_TRY(seats);
  const auto duties = duties_of(key_files, *cluster, *seats, directory, replaces_hosts);
  KEELHOLD_TRY(duties);

  const auto gateway_keys = load_gateway_keys(*cluster, handout);
  KEELHOLD_TRY(gateway_keys);
  KEELHOLD_TRY(store_file(directory.gateway_public_keys(), encode(*gateway_keys), Readers::everyone));
  KEELHOLD_TRY(upgrade ? join_upgraded(*cluster, *plan, *duties, handout, *upgrade, directory)
                       : import_images(*cluster, motion.approval(), duties->roles, handout.images(),
                                       directory.images()));
  KEELHOLD_TRY(store_motion(motion, directory.founding_motion()));
  if (const auto terms = motion.recovery_terms()) KEELHOLD_TRY(note_delegation(directory, {terms->delegation}));
  if (is_authentic(*cluster, DelegationRequest{delegation->delegation, delegation->signatures}))
    KEELHOLD_TRY(note_delegation(directory, *delegation));
  if (!wardens->list.appointments.empty())
    KEELHOLD_TRY(store_file(directory.warden_list(), encode(*wardens), Readers::everyone));
  if (addresses->list.number > 0)
    KEELHOLD_TRY(store_file(directory.address_list(), encode(*addresses), Readers::everyone));
  for (const WardenConfig& seat : *seats) KEELHOLD_TRY(write_seat(*plan, seat, directory));
  if (!duties->hosts.empty() && !upgrade)
    KEELHOLD_TRY(provision(*cluster, *seats, directory, duties->hosts, handout.recovered()));
  KEELHOLD_TRY(let_units_reach_homes(directory));
  // Last, since nothing starts without it.
  KEELHOLD_TRY(store_file(directory.genesis(), encode(cluster->genesis()), Readers::everyone));
  return duties->homes;
}

}  // namespace

Expected<std::vector<fs::path>> join(const Digest& cluster, const ClusterDirectory& handout,
                                     const ClusterDirectory& directory,
                                     const std::optional<ClusterDirectory>& upgrade, bool replaces_hosts) {
  const auto motion = load_founding(cluster, handout);
  KEELHOLD_TRY(motion);
  KEELHOLD_TRY(open_disk_files(directory.root()));  // makes it, and syncs its name
  const std::set<fs::path> before = contents_of(directory);
  const auto key_files = only_keys_among(before, directory);
  KEELHOLD_TRY(key_files);
  const bool had_stores = fs::exists(fs::symlink_status(directory.stores()));
  auto homes = write_all(*motion, *key_files, handout, upgrade, directory, replaces_hosts);
  if (homes) return homes;
  // Stores that were there have gained only objects of the signed journal.
  if (!had_stores) fs::remove_all(directory.stores());
  for (const fs::path& path : contents_of(directory)) {
    if (!before.contains(path)) fs::remove_all(path);
  }
  return homes;
}

}  // namespace keelhold
