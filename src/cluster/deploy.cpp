#include "cluster/deploy.hpp"

#include "host/config.hpp"
#include "io/clock.hpp"
#include "io/cluster_files.hpp"
#include "io/disk_files.hpp"
#include "io/random.hpp"
#include "io/spawn.hpp"
#include "ledger/preload.hpp"
#include "warden/schedule.hpp"
#include "warden/warden.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr Duration min_handover_gap = 1s;
constexpr u64 checkpoint_blocks = 4096;
constexpr u64 checkpoint_operations = 300'000;
constexpr u64 least_default_copy_rate = 50'000'000;
// On one machine, all seats' copies share their cores and their disk with the replicas.
constexpr u64 one_machine_copy_rate = 200'000'000;
constexpr u64 least_one_machine_shard_rate = 5'000'000;
constexpr u64 most_accounts = 1'000'000'000;
constexpr u32 most_gateways = 1'000'000;
constexpr u16 most_operators = 64;

// A seat before it is written.
struct SeatDraft {
  SigningKey warden_key = fresh_key();
  std::vector<SigningKey> agent_keys;
  WardenConfig config;
};

Time whole_seconds_now() {
  return std::chrono::floor<std::chrono::seconds>(Clock().now());
}

u64 default_copy_rate(const ClusterPlan& plan, const WardenSettings& settings) {
  if (plan.one_machine) {
    // Shards take turns, so the machine's rate has to be shared only if the period is too short for that.
    const auto period_s = static_cast<u64>(plan.rebuild_period / 1s);
    if (plan.seats.size() * plan.history_bytes <= one_machine_copy_rate * period_s) return least_default_copy_rate;
    const u64 shards = plan.seats.size() * (plan.history_bytes / std::max<u64>(plan.shard_bytes, 1) + 1);
    return std::clamp(one_machine_copy_rate / std::max<u64>(shards, 1), least_one_machine_shard_rate,
                      least_default_copy_rate);
  }
  const u64 seconds = std::max<Duration>(Schedule(settings, plan.seats.size()).slack() / 2, 1s) / 1s;
  return std::max(plan.shard_bytes / seconds, least_default_copy_rate);
}

void apply_schedule(const ClusterPlan& plan, Time origin, WardenSettings& settings) {
  settings.period = plan.rebuild_period;
  settings.origin = origin;
  settings.kill_first = plan.kill_first;
  settings.copy_bytes_per_second = plan.copy_bytes_per_second.value_or(default_copy_rate(plan, settings));
}

Expected<> store_warden_config(WardenConfig config, const ClusterDirectory& directory) {
  const Seat seat = config.settings.seat;
  config.genesis = directory.genesis().lexically_relative(directory.warden_home(seat));
  return store_file(directory.warden_config(seat), bytes_of(to_toml(config)), Readers::everyone);
}

Expected<> store_key(const fs::path& path, const SigningKey& key) {
  return store_key_seeds(path, {&key.seed(), 1});
}

SeatDraft draft_seat(const ClusterPlan& plan, Seat seat, const PublicKey& console) {
  SeatDraft draft;
  WardenConfig& config = draft.config;
  config = {.listen = plan.seats[seat].warden, .console = console, .settings = {.seat = seat}};
  apply_schedule(plan, plan.created, config.settings);
  const auto add_hosts = [&](const std::vector<Address>& agents, Role role, const char* kind, Bay bays) {
    for (std::size_t index = 0; index < agents.size(); ++index) {
      config.agents.push_back({agents[index], draft.agent_keys.emplace_back(fresh_key()).public_key()});
      config.settings.hosts.push_back(
          pool_host(fmt::format("seat{}-{}{}", seat, kind, index), role, agents[index], bays));
    }
  };
  add_hosts(plan.seats[seat].replica_hosts, Role::replica, "replica", 1);
  add_hosts(plan.seats[seat].vault_hosts, Role::vault, "vault", plan.vault_bays);
  return draft;
}

SeatCharter charter_of(const SeatDraft& draft) {
  SeatCharter charter{.warden = draft.warden_key.public_key()};
  for (const PoolHost& host : draft.config.settings.hosts) {
    if (host.role == Role::replica) {
      charter.replica_hosts.push_back(host.addresses);
    } else {
      charter.vault_hosts.push_back(host.addresses.peers);
    }
  }
  return charter;
}

Expected<> check_addresses(const std::vector<SeatDraft>& seats) {
  std::vector<Address> all;
  for (const SeatDraft& seat : seats) {
    all.push_back(seat.config.listen);
    for (const AgentContact& agent : seat.config.agents) all.push_back(agent.address);
    for (const PoolHost& host : seat.config.settings.hosts) {
      for (Bay bay = 0; bay < host.bays; ++bay) {
        all.push_back(host.addresses_of(bay).peers);
        if (host.role == Role::replica) all.push_back(host.addresses_of(bay).door);
      }
    }
  }
  std::ranges::sort(all);
  const auto twice = std::ranges::adjacent_find(all);
  if (twice == all.end()) return {};
  return failure(
      "{} is used twice: a replica host takes the two ports after its agent's, and a vault host one for each "
      "bay",
      to_string(*twice));
}

Expected<> check_plan(const ClusterPlan& plan) {
  const Opening& opening = plan.opening;
  if (opening.accounts > most_accounts)
    return failure("a cluster opens with at most {} accounts", most_accounts);
  if (opening.gateways > most_gateways)
    return failure("a cluster opens with at most {} gateways", most_gateways);
  if (plan.operators > most_operators) return failure("a cluster has at most {} operators", most_operators);
  const auto lacks_vault = [](const SeatPlan& seat) { return seat.vault_hosts.empty(); };
  if (std::ranges::any_of(plan.seats, lacks_vault)) return failure("every seat needs vault hosts");
  return {};
}

Expected<> write_seat(const SeatDraft& draft, u64 history_segments, const ClusterDirectory& directory) {
  const WardenSettings& settings = draft.config.settings;
  const fs::path warden_home = directory.warden_home(settings.seat);
  KEELHOLD_TRY(store_key(warden_home / "key", draft.warden_key));
  KEELHOLD_TRY(store_warden_config(draft.config, directory));
  const auto files = open_disk_files(warden_home);
  KEELHOLD_TRY(files);
  KEELHOLD_TRY(format_warden(settings, history_segments / settings.shard_segments + 1, **files));
  for (std::size_t index = 0; index < settings.hosts.size(); ++index) {
    const PoolHost& host = settings.hosts[index];
    const fs::path home = directory.host_home(host.name);
    const AgentConfig agent{host.name,
                            settings.seat,
                            host.role,
                            host.bays,
                            draft.config.agents[index].address,
                            directory.genesis().lexically_relative(home),
                            directory.images().lexically_relative(home)};
    KEELHOLD_TRY(store_key(home / "key", draft.agent_keys[index]));
    KEELHOLD_TRY(store_file(directory.agent_config(host.name), bytes_of(to_toml(agent)), Readers::everyone));
    fs::permissions(home, fs::perms::owner_all);
  }
  return {};
}

Expected<> write_gateway_keys(u32 gateways, const ClusterDirectory& directory) {
  std::vector<KeySeed> seeds;
  std::vector<PublicKey> keys;
  for (u32 gateway = 0; gateway < gateways; ++gateway) {
    const SigningKey key = fresh_key();
    seeds.push_back(key.seed());
    keys.push_back(key.public_key());
  }
  KEELHOLD_TRY(store_key_seeds(directory.gateway_keys(), seeds));
  return store_file(directory.gateway_public_keys(), encode(keys), Readers::everyone);
}

}  // namespace

Expected<> deploy(ClusterPlan plan, const fs::path& images, const ClusterDirectory& directory) {
  KEELHOLD_TRY(check_plan(plan));
  plan.created = whole_seconds_now();
  const SigningKey console = fresh_key();
  Genesis genesis{.salt = random_bytes<Digest>(),
                  .operator_threshold = plan.operator_threshold,
                  .opening = plan.opening,
                  .max_lease = Schedule::promise,
                  .min_handover_gap = min_handover_gap,
                  .segment_bits = plan.segment_bits,
                  .checkpoint_blocks = checkpoint_blocks,
                  .checkpoint_operations = checkpoint_operations};
  std::vector<SeatDraft> seats;
  for (Seat seat = 0; seat < static_cast<Seat>(plan.seats.size()); ++seat) {
    genesis.seats.push_back(charter_of(seats.emplace_back(draft_seat(plan, seat, console.public_key()))));
  }
  std::vector<SigningKey> operators;
  while (operators.size() < plan.operators)
    genesis.operators.push_back(operators.emplace_back(fresh_key()).public_key());
  const auto cluster = Cluster::from(genesis);
  KEELHOLD_TRY(cluster);
  for (SeatDraft& seat : seats) {
    seat.config.settings.shard_segments = segments_for(*cluster, plan.shard_bytes);
    KEELHOLD_TRY(check_settings(*cluster, seat.config.settings));
  }
  KEELHOLD_TRY(check_addresses(seats));

  KEELHOLD_TRY(approve_images(*cluster, operators, images, directory.images()));
  KEELHOLD_TRY(write_gateway_keys(plan.opening.gateways, directory));
  KEELHOLD_TRY(store_key(directory.console_key(), console));
  for (std::size_t index = 0; index < operators.size(); ++index) {
    KEELHOLD_TRY(store_key(directory.operator_key(index), operators[index]));
  }
  for (const SeatDraft& seat : seats)
    KEELHOLD_TRY(write_seat(seat, segments_for(*cluster, plan.history_bytes), directory));
  KEELHOLD_TRY(store_plan(plan, directory.plan()));
  return store_file(directory.genesis(), encode(genesis), Readers::everyone);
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

Expected<ImageList> approve(const fs::path& images, std::vector<fs::path> key_files,
                            const ClusterDirectory& directory) {
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  if (key_files.empty()) {
    for (std::size_t index = 0; index < cluster->genesis().operators.size(); ++index) {
      if (fs::exists(directory.operator_key(index))) key_files.push_back(directory.operator_key(index));
    }
  }
  std::vector<SigningKey> keys;
  for (const fs::path& file : key_files) {
    const auto key = load_key(file);
    KEELHOLD_TRY(key);
    keys.push_back(*key);
  }
  return approve_images(*cluster, keys, images, directory.images());
}

fs::path built_images(bool drill) {
  return own_program().parent_path().parent_path() / (drill ? "images-drill" : "images");
}

}  // namespace keelhold
