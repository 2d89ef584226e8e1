#pragma once

#include <filesystem>

#include "os/config_file.hpp"
#include "protocol/agent_messages.hpp"
#include "protocol/thresholds.hpp"

namespace keelhold {

// Where a seat's warden and its hosts' agents listen.
struct SeatPlan {
  Address warden;
  std::vector<Address> replica_hosts;
  std::vector<Address> vault_hosts;
  std::vector<Address> door_hosts;
  std::string site;  // may be empty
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
  u16 doors = 0;      // of each seat that has door hosts; in any other the replica serves gateways itself
  Bay door_bays = 1;  // of each door host
  u64 history_bytes = 0;
  Time created;                // whole seconds
  u32 format = stored_format;  // 1 in a file that names none, such as the plan of a founding by 607c68a6

  // Lets `up` run the whole cluster, and lets a seat's vault hosts share a store. The gain was not measured.
  // It is off because seats on one machine fail together. `up` and `demo` turn it on; do not set it in a
  // deployment's plan. No journal entry is about it.
  bool one_machine = false;
  // Approves images that `keelhold attack` can take over, so that attacks are played with a replica's real
  // keys. That is a means of testing, with no gain to measure. It is off because those images have a back
  // door. Turn it on for a drill, never for real money. See journal/attacks-that-won.md.
  bool drill = false;
  // Goes into every agent's configuration, and lets a trial run where bubblewrap does not work. Off, because
  // an intruder could then outlast a rebuild; turn it on only for such a trial. No gain was measured. See
  // AgentConfig::allow_no_sandbox, and journal/sandbox.md.
  bool allow_no_sandbox = false;

  // These may change in a cluster's life.
  Duration rebuild_period = 16min;
  std::optional<u64> scrub_bytes_per_second;
  // Moves the vault to another host each period. Off, because it needs a shared mount; turn it on if there is
  // one. See WardenSettings::shared_store, and journal/write-once-history.md.
  bool shared_store = false;
  // Gets an intruder out a second or two sooner. Off, because the seat is empty meanwhile; turn it on only to
  // compare. The figures are at WardenSettings::kill_first, and in journal/successor-first.md.
  bool kill_first = false;

  // How many seats may be hostile. Without it, the most that fit. It is fixed for a cluster's life.
  std::optional<u16> faults;

  // Lets members' programs of 0.4.0 and before read a new cluster's genesis file, if it is 2. Off, because older
  // rules have holes; set it only for such members, and raise the version before anybody pays. The genesis
  // file records it, so a stored plan does not. See journal/founding-at-the-newest-version.md.
  LedgerVersion ledger_version = newest_ledger_version;

  Expected<Thresholds> thresholds() const { return Thresholds::of(seats.size(), faults); }
};

// Host names are looked up now, and only their addresses are kept.
Expected<ClusterPlan> load_plan(const std::filesystem::path& file);
// Leaves the keys out: the founding motion has them. The operators sign this text, and each machine makes its
// configuration from it, so a setting that is missing here reaches no machine.
std::string to_toml(const ClusterPlan& plan);
// Without the lines about shards that an earlier release wrote into its plans, which are now ignored.
std::string without_retired_settings(const std::string& text);
Expected<> store_plan(const ClusterPlan& plan, const std::filesystem::path& file);

// For each seat of a cluster on one machine.
inline constexpr u16 default_doors = 1;

// Gives every host its own loopback address, in a block and on a port that are drawn at random.
Expected<std::vector<SeatPlan>> loopback_seats(std::size_t seats, bool has_doors = false);

}  // namespace keelhold
