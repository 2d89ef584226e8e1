#pragma once

#include "sim/disk_faults.hpp"
#include "sim/world.hpp"

namespace keelhold::sim {

// Gives some seeds Outages.
void draw_outages(u64 seed, Plan& plan);

inline constexpr std::array outage_events{"replica hosts lost", "vault hosts lost", "door hosts lost",
                                          "long absences of vaults", "bad sectors"};
inline constexpr std::array rare_outage_events{"slow disks", "slow hosts"};

// Runs that meet the open bug G880 count as expected failures, but only up to one, plus this share of the
// seeds. More would be a new stall that looks like it.
inline constexpr u64 max_percent_of_known_stalls = 1;
inline constexpr const char* known_stall_event =
    "KNOWN BUG G880: runs that stayed stopped until the operators' word";

// Faults that last for whole periods, or that the end of the storm does not undo: hosts that never return,
// vaults that stay away, starts that take long, and sectors that can never be read.
class Outages {
 public:
  Outages(World& world, const DiskFaults& disks);

  // The vaults return, and hosts are quick again. What is lost stays lost, and a slow disk stays slow.
  void calm();
  // How much longer than usual the cluster may then take to serve.
  Duration grace() const { return 4 * slowest_reading_; }
  // For a run that has already missed its limit. If the open bug G880 explains that, the run counts as an
  // expected failure, and the operators do as the alarm says, so that all later checks still run.
  bool end_known_stall();

 private:
  void lose_host();
  bool has_witness_without_copy(const SeatMachines& seat) const;
  void send_vaults_away();
  void slow_disks();
  void slow_hosts();
  void spoil_sector();
  // At a random moment of that part of the storm, in percent.
  void during(u64 from, u64 until, void (Outages::*fault)());

  World& world_;
  const DiskFaults& disks_;
  Stage& stage_;
  Random& random_;
  bool storming_ = true;
  std::set<std::pair<Seat, Role>> bereft_;  // each has lost a host
  std::vector<Host*> absent_;
  Duration slowest_reading_{};
};

}  // namespace keelhold::sim
