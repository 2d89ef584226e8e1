#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// What a range of seeds must bring about.
inline constexpr std::array warden_thief_events{
    "wardens stolen",
    "stolen wardens outlived",
    "orders of stolen wardens",
    "clock readings by replaced wardens",
    "headers forged with replaced wardens' keys",
    "wardens rolled back",
};

// Turns some plans into ones for a WardenThief.
void draw_warden_thief(u64 seed, Plan& plan);

// An attacker who steals wardens' keys, and keeps them for ever. It signs leases, handovers, orders to agents
// and clock readings with them. The operators replace those wardens. Around that, other wardens are down,
// come back on old states, or are replaced by motions that were written too early, and old disks turn up in
// spare bays.
//
// Once a new warden says that its window has passed since the theft, the stolen key is *dead*: every live
// lease of an honest warden must say so, and no verifier may believe it beside the key of any replica. At
// most f keys are stolen in all, since the threat model excepts more.
class WardenThief {
 public:
  // Does nothing unless the plan has thefts for it.
  explicit WardenThief(World& world);

  // The operators put every warden's true state back, and start it.
  void calm();
  // Every stolen or stuck warden has been replaced, and every window has been bounded since.
  bool has_healed();

 private:
  struct StolenKey {
    Seat seat = 0;
    Time stolen;
    bool is_dead = false;
  };

  struct SeatRecord {
    std::vector<std::shared_ptr<MemoryFiles>> old_states;  // of its present warden
    std::shared_ptr<MemoryFiles> true_state;               // while it runs on an old one
    std::shared_ptr<MemoryFiles> old_replica_disk;
    std::set<Host*> used_hosts;
    std::optional<Time> replace_at;
    bool has_healed = false;
  };

  void step();
  void take_snapshots(Seat seat);
  void steal();
  void give_orders(Seat seat);
  void hand_over(Seat seat, Incarnation to);
  void answer_clock_queries(Seat seat);
  void replace(Seat seat, const WardenList& known);

  void strike();
  void cut_power(Seat seat, Duration length);
  void roll_back(Seat seat, Duration length);
  void restore(Seat seat);
  void replace_too_early(Seat seat);

  void check_leases();
  void forge_header();

  SeatMachines& machines(Seat seat) { return *world_.seats[seat]; }
  Term term(Seat seat) const { return warden_of(stage_.cluster(), appointed_, seat).term; }
  // Runs `event` unless the storm is over by then.
  void in_storm(Duration delay, std::function<void()> event);

  World& world_;
  Stage& stage_;
  Random& random_;
  FakeRuntime runtime_;
  std::vector<SeatRecord> seats_;
  std::vector<StolenKey> keys_;  // each of a seat's first warden
  std::map<Seat, Caller> callers_;
  std::vector<Lease> leases_;  // that honest wardens have sent out, until they end
  WardenList appointed_;       // all that the operators have signed
  bool storming_ = true;
};

}  // namespace keelhold::sim
