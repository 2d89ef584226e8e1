#include "cluster/deploy.hpp"

#include "cluster/provision.hpp"
#include "cluster/sites.hpp"
#include "host/config.hpp"
#include "ledger/preload.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/random.hpp"
#include "os/spawn.hpp"
#include "protocol/limits.hpp"
#include "warden/schedule.hpp"
#include "warden/shell/office.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr Duration min_handover_gap = 1s;
constexpr u64 checkpoint_blocks = 4096;
constexpr u64 checkpoint_operations = 300'000;
// A door stores nothing.
constexpr ResourceLimits door_limits{.disk = 16 * mib, .files = 100};
constexpr u16 most_operators = 64;

// The seeds of keys that are made here, by the file that will hold them.
using Secrets = std::map<fs::path, std::vector<KeySeed>>;

Time whole_seconds_now() {
  return std::chrono::floor<std::chrono::seconds>(Clock().now());
}

void apply_schedule(const ClusterPlan& plan, Time origin, WardenSettings& settings) {
  settings.period = plan.rebuild_period;
  settings.origin = origin;
  settings.kill_first = plan.kill_first;
  settings.doors = plan.seats[settings.seat].door_hosts.empty() ? 0 : plan.doors;
  settings.shared_store = plan.shared_store || plan.one_machine;
  settings.scrub_bytes_per_second =
      plan.scrub_bytes_per_second.value_or(WardenSettings().scrub_bytes_per_second);
}

Expected<> store_warden_config(WardenConfig config, const ClusterDirectory& directory) {
  const Seat seat = config.settings.seat;
  config.genesis = directory.genesis().lexically_relative(directory.warden_home(seat));
  return store_file(directory.warden_config(seat), bytes_of(to_toml(config)), Readers::everyone);
}

std::string host_name(std::size_t seat, Role role, std::size_t index) {
  return fmt::format("seat{}-{}{}", seat, name_of(role), index);
}

// A recovered cluster keeps its people's keys, and only its machines get new ones.
Expected<PlanKeys> make_keys(const ClusterPlan& plan, const Ancestor* ancestor,
                             const ClusterDirectory& directory, Secrets& secrets) {
  const auto make = [&](const fs::path& file) {
    const SigningKey key = fresh_key();
    secrets[file].push_back(key.seed());
    return key.public_key();
  };
  PlanKeys keys;
  if (ancestor != nullptr) {
    // Any warden's home may be among what was lost, or all of them.
    auto console = load_key(ancestor->directory.console_key()).map(&SigningKey::public_key);
    for (Seat seat = ancestor->cluster.seats(); seat-- > 0;) {
      if (const auto config = load_warden_config(ancestor->directory.warden_config(seat)))
        console = config->console;
    }
    // A backup need not have it, and `up` cannot do without.
    if (!fs::exists(ancestor->directory.console_key()) && (plan.one_machine || !console))
      console = make(directory.console_key());
    KEELHOLD_TRY(console);
    keys = {ancestor->cluster.genesis().operators, ancestor->cluster.genesis().clerk, *console};
  } else {
    keys = {.clerk = make(directory.clerk_key()), .console = make(directory.console_key())};
    while (keys.operators.size() < plan.operators)
      keys.operators.push_back(make(directory.operator_key(keys.operators.size())));
    secrets[directory.gateway_keys()] = {};
    while (keys.gateways.size() < plan.opening.gateways)
      keys.gateways.push_back(make(directory.gateway_keys()));
  }
  for (Seat seat = 0; seat < static_cast<Seat>(plan.seats.size()); ++seat) {
    const auto for_hosts = [&](Role role, std::size_t count) {
      std::vector<PublicKey> made;
      while (made.size() < count)
        made.push_back(make(directory.host_home(host_name(seat, role, made.size())) / "key"));
      return made;
    };
    keys.seats.push_back({make(directory.warden_home(seat) / unused_key_name),
                          for_hosts(Role::replica, plan.seats[seat].replica_hosts.size()),
                          for_hosts(Role::vault, plan.seats[seat].vault_hosts.size()),
                          for_hosts(Role::door, plan.seats[seat].door_hosts.size())});
  }
  return keys;
}

WardenConfig draft_seat(const ClusterPlan& plan, const PlanKeys& keys, Seat seat) {
  WardenConfig config{.listen = plan.seats[seat].warden, .console = keys.console, .settings = {.seat = seat}};
  apply_schedule(plan, plan.created, config.settings);
  for (const SeatPlan& other : plan.seats) config.wardens.push_back(other.warden);
  const auto add_hosts = [&](const std::vector<Address>& agents, const std::vector<PublicKey>& agent_keys,
                             Role role, Bay bays) {
    for (std::size_t index = 0; index < agents.size(); ++index) {
      config.agents.push_back({agents[index], agent_keys[index]});
      config.settings.hosts.push_back(pool_host(host_name(seat, role, index), role, agents[index], bays));
    }
  };
  add_hosts(plan.seats[seat].replica_hosts, keys.seats[seat].replica_hosts, Role::replica, 1);
  add_hosts(plan.seats[seat].vault_hosts, keys.seats[seat].vault_hosts, Role::vault, limits::vault_bays);
  add_hosts(plan.seats[seat].door_hosts, keys.seats[seat].door_hosts, Role::door, plan.door_bays);
  return config;
}

SeatCharter charter_of(const WardenConfig& config, const PublicKey& warden) {
  SeatCharter charter{.warden = warden};
  for (const AgentContact& agent : config.agents) charter.agents.push_back(agent.key);
  for (const PoolHost& host : config.settings.hosts) {
    if (host.role == Role::replica) charter.replica_hosts.push_back(host.addresses);
    if (host.role == Role::vault) charter.vault_hosts.push_back(host.addresses.peers);
    for (Bay bay = 0; host.role == Role::door && bay < host.bays; ++bay)
      charter.door_hosts.push_back(host.addresses_of(bay));
  }
  return charter;
}

Genesis draft_genesis(const ClusterPlan& plan, const Thresholds& thresholds, const PlanKeys& keys, const std::vector<WardenConfig>& seats,
                      const Ancestor* ancestor) {
  Genesis genesis{.faults = StatedFaults::of(thresholds),
                  .operators = keys.operators,
                  .operator_threshold = plan.operator_threshold,
                  .opening = plan.opening,
                  .max_lease = Schedule::promise,
                  .min_handover_gap = min_handover_gap,
                  .segment_bits = plan.segment_bits,
                  .checkpoint_blocks = checkpoint_blocks,
                  .checkpoint_operations = checkpoint_operations,
                  .gateway_keys = ancestor != nullptr ? ancestor->cluster.genesis().gateway_keys
                                                      : sha256({encode(keys.gateways)}),
                  .clerk = keys.clerk,
                  .version = {plan.ledger_version}};
  if (ancestor != nullptr) {
    genesis.version = ancestor->cluster.genesis().version;
    genesis.descent = ancestor->descent;
    genesis.invented = ancestor->cluster.genesis().invented;
  } else if (plan.history_bytes > 0) {
    // It ends well before now, so that a slow clock cannot date a real entry before an invented one.
    genesis.invented = {random_u64(), segments_for(plan.segment_bits, plan.history_bytes), plan.created - 1h};
  }
  for (const WardenConfig& seat : seats)
    genesis.seats.push_back(charter_of(seat, keys.seats[seat.settings.seat].warden));
  return genesis;
}

// One key in two places would make two faults of one theft.
Expected<> check_keys(const PlanKeys& keys) {
  std::vector<PublicKey> all{keys.clerk, keys.console};
  const auto add = [&](const std::vector<PublicKey>& more) {
    all.insert(all.end(), more.begin(), more.end());
  };
  add(keys.operators);
  add(keys.gateways);
  for (const SeatKeys& seat : keys.seats) {
    all.push_back(seat.warden);
    add(seat.replica_hosts);
    add(seat.vault_hosts);
    add(seat.door_hosts);
  }
  std::ranges::sort(all);
  const auto twice = std::ranges::adjacent_find(all);
  if (twice == all.end()) return {};
  return failure("the plan names key {} twice: have each holder make its own", to_hex(*twice));
}

// A plan of format 1 was signed before there were witnesses, so theirs may have been given other ports.
Expected<> check_addresses(const std::vector<WardenConfig>& seats, u32 plan_format) {
  std::vector<Address> all;
  for (const WardenConfig& seat : seats) {
    all.push_back(seat.listen);
    for (const AgentContact& agent : seat.agents) all.push_back(agent.address);
    for (const PoolHost& host : seat.settings.hosts) {
      if (host.role != Role::door && plan_format > 1) all.push_back(host.witness);
      for (Bay bay = 0; bay < host.bays; ++bay) {
        all.push_back(host.addresses_of(bay).peers);
        if (host.role != Role::vault) all.push_back(host.addresses_of(bay).door);
      }
    }
  }
  // A run of ports that wraps round passes through 0.
  if (const auto zero = std::ranges::find(all, 0, &Address::port); zero != all.end()) {
    return failure("{} would need port 0, or one above 65535: a host also uses the ports beside its agent's",
                   ip_to_string(zero->ip));
  }
  std::ranges::sort(all);
  const auto twice = std::ranges::adjacent_find(all);
  if (twice == all.end()) return {};
  return failure(
      "{} is used twice: a replica host takes the two ports after its agent's, a vault host the "
      "same, and a door host two for each bay. A replica or vault host also takes the port before its "
      "agent's",
      to_string(*twice));
}

// Debian's /etc/hosts gives a machine's own name the address 127.0.1.1.
Expected<> check_reachable(const std::vector<WardenConfig>& seats) {
  std::array<std::vector<Address>, 2> by_kind;
  for (const WardenConfig& seat : seats) {
    by_kind[seat.listen.ip.is_loopback()].push_back(seat.listen);
    for (const AgentContact& agent : seat.agents)
      by_kind[agent.address.ip.is_loopback()].push_back(agent.address);
  }
  const auto& [remote, local] = by_kind;
  if (remote.empty() || local.empty()) return {};
  return failure("{} is a loopback address, which {} cannot reach. If a host name gave it, see /etc/hosts",
                 to_string(local.front()), ip_to_string(remote.front().ip));
}

Expected<> check_plan(const ClusterPlan& plan) {
  KEELHOLD_TRY(plan.thresholds().and_then(check_compilations_suffice));
  const Opening& opening = plan.opening;
  if (opening.accounts > limits::accounts)
    return failure("a cluster opens with at most {} accounts", limits::accounts);
  if (opening.gateways > limits::gateways)
    return failure("a cluster opens with at most {} gateways", limits::gateways);
  if (plan.operators > most_operators) return failure("a cluster has at most {} operators", most_operators);
  if (plan.segment_bits < 4 || plan.segment_bits > 18) return failure("segment_bits must be 4 to 18");
  if (plan.ledger_version < first_ledger_version || plan.ledger_version > newest_ledger_version)
    return failure("ledger_version must be {} to {}", first_ledger_version, newest_ledger_version);
  const auto lacks_doors = [](const SeatPlan& seat) { return seat.door_hosts.empty(); };
  if (plan.doors > 0 && std::ranges::all_of(plan.seats, lacks_doors)) return failure("doors need door_hosts");
  const auto lacks_vault = [](const SeatPlan& seat) { return seat.vault_hosts.empty(); };
  if (std::ranges::any_of(plan.seats, lacks_vault)) return failure("every seat needs vault hosts");
  return check_sites(plan.seats);
}

// The keys of the seats' machines, as the genesis file has them.
Expected<PlanKeys> keys_in(const Genesis& genesis, const ClusterPlan& plan, const PublicKey& console) {
  PlanKeys keys{.operators = genesis.operators, .clerk = genesis.clerk, .console = console};
  if (plan.seats.size() != genesis.seats.size()) return failure("they have different seats");
  if (plan.thresholds().map(StatedFaults::of).value_or(StatedFaults{}).f != genesis.faults.f)
    return failure("they have different `faults`");
  for (std::size_t seat = 0; seat < plan.seats.size(); ++seat) {
    const std::vector<PublicKey>& agents = genesis.seats[seat].agents;
    const SeatPlan& hosts = plan.seats[seat];
    if (agents.size() != hosts.replica_hosts.size() + hosts.vault_hosts.size() + hosts.door_hosts.size())
      return failure("seat {} has different hosts", seat);
    const auto vaults = agents.begin() + std::ssize(hosts.replica_hosts);
    const auto doors = vaults + std::ssize(hosts.vault_hosts);
    keys.seats.push_back(
        {genesis.seats[seat].warden, {agents.begin(), vaults}, {vaults, doors}, {doors, agents.end()}});
  }
  return keys;
}

// A recovery that writes the hosts' files itself keeps how often and how fast they store.
Expected<> keep_store_settings(const WardenConfig& seat, const ClusterPlan& plan, const ClusterDirectory& lost,
                               const ClusterDirectory& directory) {
  for (std::size_t index = 0; index < seat.settings.hosts.size(); ++index) {
    const PoolHost& host = seat.settings.hosts[index];
    const auto earlier = load_agent_config(lost.agent_config(host.name));
    if (host.role != Role::vault || !earlier) continue;
    AgentConfig agent = first_agent_config(plan, seat, static_cast<HostId>(index), directory);
    agent.checkpoint_period = earlier->checkpoint_period;
    agent.max_store_rate = earlier->max_store_rate;
    KEELHOLD_TRY(store_file(directory.agent_config(host.name), bytes_of(to_toml(agent)), Readers::everyone));
  }
  return {};
}

}  // namespace

Expected<std::vector<WardenConfig>> configure_seats(const Cluster& cluster, const ClusterPlan& plan,
                                                    const PublicKey& console) {
  const Genesis& genesis = cluster.genesis();
  KEELHOLD_TRY(check_plan(plan));
  if (plan.opening != genesis.opening || plan.segment_bits != genesis.segment_bits ||
      plan.operators != genesis.operators.size() || plan.operator_threshold != genesis.operator_threshold)
    return failure("the plan and the genesis file describe different ledgers");
  const auto keys = keys_in(genesis, plan, console);
  if (!keys) return in_context("the plan does not fit the genesis file", keys.error());
  KEELHOLD_TRY(check_keys(*keys));
  std::vector<WardenConfig> seats;
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    WardenConfig& config = seats.emplace_back(draft_seat(plan, *keys, seat));
    if (encode(charter_of(config, keys->seats[seat].warden)) != encode(genesis.seats[seat]))
      return failure("the plan and the genesis file describe seat {} differently", seat);
    KEELHOLD_TRY(check_settings(cluster, config.settings));
  }
  KEELHOLD_TRY(check_addresses(seats, plan.format));
  return seats;
}

AgentConfig first_agent_config(const ClusterPlan& plan, const WardenConfig& config, HostId index,
                               const ClusterDirectory& directory) {
  const PoolHost& host = config.settings.hosts[index];
  const fs::path home = directory.host_home(host.name);
  AgentConfig agent{host.name,
                    config.settings.seat,
                    host.role,
                    host.bays,
                    config.agents[index].address,
                    directory.genesis().lexically_relative(home),
                    directory.images().lexically_relative(home),
                    plan.allow_no_sandbox,
                    host.role == Role::door ? door_limits : ResourceLimits{},
                    {.drill = plan.drill}};
  if (host.witness != witness_address_beside(agent.listen)) agent.witness_listen = host.witness;
  if (host.role == Role::vault) agent.store = directory.store(agent.seat).lexically_relative(home);
  return agent;
}

Expected<> write_seat(const ClusterPlan& plan, const WardenConfig& config,
                      const ClusterDirectory& directory) {
  const WardenSettings& settings = config.settings;
  KEELHOLD_TRY(store_warden_config(config, directory));
  for (std::size_t index = 0; index < settings.hosts.size(); ++index) {
    const PoolHost& host = settings.hosts[index];
    const fs::path home = directory.host_home(host.name);
    if (!fs::exists(home / "key") || fs::exists(directory.agent_config(host.name))) continue;
    const AgentConfig agent = first_agent_config(plan, config, static_cast<HostId>(index), directory);
    KEELHOLD_TRY(store_file(directory.agent_config(host.name), bytes_of(to_toml(agent)), Readers::everyone));
    fs::permissions(home, fs::perms::owner_all);
  }
  return {};
}

Expected<> let_units_reach_homes(const ClusterDirectory& directory) {
  for (const fs::path& folder : {directory.root(), directory.wardens(), directory.hosts()}) {
    if (fs::exists(folder)) KEELHOLD_TRY(let_everyone_enter(folder));
  }
  return {};
}

Expected<Motion> deploy(ClusterPlan plan, const std::optional<fs::path>& images,
                        const ClusterDirectory& directory, const Ancestor* ancestor) {
  KEELHOLD_TRY(check_plan(plan));
  plan.created = whole_seconds_now();
  plan.format = stored_format;
  Secrets secrets;
  const auto keys = plan.keys ? *plan.keys : make_keys(plan, ancestor, directory, secrets);
  KEELHOLD_TRY(keys);
  KEELHOLD_TRY(check_keys(*keys));
  std::vector<WardenConfig> seats;
  while (seats.size() < plan.seats.size())
    seats.push_back(draft_seat(plan, *keys, static_cast<Seat>(seats.size())));
  Genesis genesis = draft_genesis(plan, *plan.thresholds(), *keys, seats, ancestor);
  const auto draft = Cluster::from(genesis);
  KEELHOLD_TRY(draft);
  // As every machine will, so that a plan which they would refuse is never signed.
  const auto configs = configure_seats(*draft, plan, keys->console);
  KEELHOLD_TRY(configs);
  KEELHOLD_TRY(check_reachable(*configs));

  KEELHOLD_ASSERT(images || ancestor != nullptr);
  const auto list = images
                        ? file_images(*draft, *images, directory.images())
                        : carry_images(ancestor->cluster, *draft, ancestor->directory.images(), directory.images());
  if (!list && !images) return failure("{}: name the images to run with --images", list.error().message);
  KEELHOLD_TRY(list);
  KEELHOLD_TRY(check_runs_version(*draft, *list, directory.images(),
                                  ancestor != nullptr ? std::max(ancestor->terms.version, first_version_to_keep_closed)
                                                      : plan.ledger_version));
  Founding matter{{to_toml(plan), keys->console}, *list};
  if (ancestor != nullptr) {
    matter.settings.left_out = ancestor->left_out;
    matter.settings.recovery.terms = ancestor->terms;
  }
  genesis.salt = matter.salt();
  for (const auto& [file, seeds] : secrets) KEELHOLD_TRY(store_key_seeds(file, seeds));
  if (ancestor == nullptr)
    KEELHOLD_TRY(store_file(directory.gateway_public_keys(), encode(keys->gateways), Readers::everyone));
  if (!plan.keys) {
    for (const WardenConfig& seat : *configs) {
      KEELHOLD_TRY(write_seat(plan, seat, directory));
      if (ancestor != nullptr) KEELHOLD_TRY(keep_store_settings(seat, plan, ancestor->directory, directory));
    }
    if (!plan.one_machine) KEELHOLD_TRY(let_units_reach_homes(directory));
  }
  KEELHOLD_TRY(store_plan(plan, directory.plan()));
  KEELHOLD_TRY(store_file(directory.genesis(), encode(genesis), Readers::everyone));
  Motion founding{genesis, matter};
  KEELHOLD_TRY(store_motion(founding, directory.founding_motion()));
  return founding;
}

Expected<> reschedule(const ClusterPlan& plan, const ClusterDirectory& directory) {
  auto configs = directory.load_warden_configs();
  KEELHOLD_TRY(configs);
  const Time origin = whole_seconds_now() + 1s;
  for (WardenConfig& config : *configs) {
    apply_schedule(plan, origin, config.settings);
    KEELHOLD_TRY(store_warden_config(config, directory));
  }
  return store_plan(plan, directory.plan());
}

fs::path built_images(bool drill) {
  return own_program().parent_path().parent_path() / (drill ? "images-drill" : "images");
}

bool is_drill(const fs::path& plan) {
  return load_plan(plan).value_or(ClusterPlan()).drill;
}

}  // namespace keelhold
