#pragma once

#include "fakes/fake_network.hpp"
#include "fakes/test_cluster.hpp"
#include "warden/settings.hpp"

namespace keelhold::sim {

enum class Fault : u8 {
  bad_weather,
  lose_kinds,
  reset_links,
  partition,
  pause,
  crash_process,
  crash_host,
  crash_while_writing,
  crash_seats,
  blackout,
  long_blackout,
  failing_disk,
  spoil_disk,
  crash_warden,
  crash_gateway,
  force_handover,
  ambush,
  attack,
  // Beyond highest(): draw_plan() adds these to some runs.
  fail_reads,
  flip_bits,
  old_disks,
};
constexpr Fault highest(Fault /*fault*/) {
  return Fault::attack;
}

// All that a seed decides in advance. Each run leaves out a random part of the faults, as in swarm testing
// (Groce et al., 2012), because one kind of fault can keep another from ever going deep.
struct Plan {
  fakes::ClusterShape shape;
  WardenSettings wardens;
  Duration skew{};
  fakes::Weather weather;  // between faults
  fakes::RuntimeOptions job_times;

  Duration request_gap{};  // on average, between the bursts of one gateway
  u64 burst = 1;
  std::size_t most_transfers_per_gateway = 300;
  bool has_every_operation = false;  // otherwise only transfers

  Duration storm{};      // how long faults go on
  Duration fault_gap{};  // on average
  std::vector<Fault> faults;
  // Nothing but attackers and rebuilds, so never more than f faults: answers must keep coming throughout.
  bool is_siege = false;
  // The attacker stays in this seat, takes each successor, and changes its tactics at every fault.
  std::optional<Seat> held_seat;
  bool has_segment_faults = false;
  bool shares_stores = true;         // otherwise each vault host has its own
  bool has_careless_member = false;  // see GatewayFaults
  bool has_clock_faults = false;
  // For the MovingAttacker: how many seats it takes in all, and how many gateways, which are the last ones.
  u64 break_ins = 0;
  GatewayId faulty_gateways = 0;
  u64 warden_thefts = 0;  // see WardenThief
  // Operators give orders and run audits, and some doors deceive them and the wardens.
  bool has_operators = false;

  // See StallingAttacker.
  struct Stalling {
    bool has_wardens = false;  // of the seats that it holds
    bool floods = false;
    // No attacker can do this. It stands for a way to deceive the quick rule that nobody has found yet, so
    // that the backstop stands alone.
    bool hides_proofs = false;
  };
  std::optional<Stalling> stalling;

  // See Outages.
  struct Outages {
    u64 lost_hosts = 0;  // at most
    bool has_absent_vaults = false;
    bool has_slow_disks = false;
    bool has_slow_hosts = false;
    bool has_bad_sectors = false;
  };
  std::optional<Outages> outages;
};

enum class Sizes : u8 { usual, with_spares };

Plan draw_plan(u64 seed, Sizes sizes = Sizes::usual);
// No faults, for a script to deal them. With the default period, no seat's turn comes soon.
Plan calm_plan(const fakes::ClusterShape& shape, Duration period = WardenSettings().period);
// An attacker holds the first leader's seat for a day of the default schedule.
Plan day_plan();

std::string describe(const Plan& plan);

}  // namespace keelhold::sim
