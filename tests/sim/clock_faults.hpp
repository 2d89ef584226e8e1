#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Steps clocks by any amount in either direction: one machine's, one seat's, a gateway's, or all together.
// Now and then the operators set the ledger's time.
//
// Where an attacker steals keys too, it keeps clear of the threat model's limits, past which a stolen key is
// believed: no gateway's clock is behind, and fewer than a quorum of wardens' clocks are wrong.
class ClockFaults {
 public:
  explicit ClockFaults(World& world);

  // Sets every clock right.
  void calm();
  // Every replica and vault has been rebuilt since, and every window of vulnerability has been of its usual
  // length. As the runbook says, this replaces each warden that raises postdated_lease, one at a time.
  bool has_healed();

 private:
  struct Clock {
    std::function<void(Duration skew)> set;
    Duration usual_skew{};
    std::optional<Seat> seat;  // nothing for a gateway's
    bool is_wardens = false;
    std::optional<Site> host;  // if it ends that host's leases
    Time wrong_until;          // as far as others can tell
    u64 steps = 0;
  };

  struct SeatRecord {
    Time leased_until;                         // by its present warden
    std::array<Incarnation, 2> first_fresh{};  // by role: above every disk that it had when the faults ended
    bool has_healed = false;
  };

  void strike_later();
  void step_clocks();
  std::vector<Clock*> choose_clocks();
  void mend(Clock& clock);
  std::size_t wrong_wardens() const;
  void set_ledger_time();
  void on_lease(const Lease& lease);
  bool has_healed(SeatMachines& seat);

  World& world_;
  Stage& stage_;
  Random& random_;
  FakeRuntime runtime_;
  Caller operators_;
  std::vector<Clock> clocks_;
  std::vector<SeatRecord> seats_;
  SignedWardenList wardens_;
  std::optional<Seat> being_replaced_;
  bool has_attacker_;
  bool storming_ = true;
  bool may_postdate_ = false;  // a quorum of wardens' clocks have been wrong at once
};

}  // namespace keelhold::sim
