#pragma once

#include <filesystem>

#include "protocol/agent_messages.hpp"

namespace keelhold {

// Where a seat's warden and its hosts' agents listen.
struct SeatPlan {
  Address warden;
  std::vector<Address> replica_hosts;
  std::vector<Address> vault_hosts;
  std::vector<Address> door_hosts;
};

struct SeatKeys {
  PublicKey warden{};
  std::vector<PublicKey> replica_hosts;
  std::vector<PublicKey> vault_hosts;
  std::vector<PublicKey> door_hosts;
};

// The public halves of keys that their holders have made.
struct PlanKeys {
  std::vector<PublicKey> operators;
  PublicKey clerk{};
  PublicKey console{};
  std::vector<PublicKey> gateways;
  std::vector<SeatKeys> seats;
};

// All that has to be decided to make a cluster. It holds no secret.
struct ClusterPlan {
  std::vector<SeatPlan> seats;
  std::optional<PlanKeys> keys;  // without them, every key is made in one place, which is for trials
  Opening opening{.accounts = 10'000, .gateways = 100, .institutions = 4, .balance = 1'000'000};
  u16 operators = 3;
  u16 operator_threshold = 2;
  u8 segment_bits = 16;
  u64 shard_bytes = 2'000'000'000;
  Bay vault_bays = 128;  // of each vault host
  u16 doors = 0;         // of each seat that has door hosts; in any other the replica serves gateways itself
  Bay door_bays = 1;     // of each door host
  u64 history_bytes = 0;
  Time created;  // whole seconds

  bool one_machine = false;  // so `up` may run all of it
  bool drill = false;
  bool allow_no_sandbox = false;  // goes into every agent's configuration

  // These may change in a cluster's life.
  Duration rebuild_period = 16min;
  // By default, enough to copy a shard in half the time there is; on one machine, what transfers can spare.
  std::optional<u64> copy_bytes_per_second;
  bool kill_first = false;
};

Expected<ClusterPlan> load_plan(const std::filesystem::path& file);
// Leaves the keys out: the founding motion has them. The operators sign this text, and each machine makes its
// configuration from it, so a setting that is missing here reaches no machine.
std::string to_toml(const ClusterPlan& plan);
Expected<> store_plan(const ClusterPlan& plan, const std::filesystem::path& file);

// For each seat of a cluster on one machine.
inline constexpr u16 default_doors = 1;

// Gives every host its own loopback address, in a block and on a port that are drawn at random.
Expected<std::vector<SeatPlan>> loopback_seats(std::size_t seats, bool has_doors = false);

}  // namespace keelhold
