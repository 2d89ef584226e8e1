#pragma once

#include <list>

#include "sim/attacker.hpp"
#include "sim/blockade.hpp"
#include "sim/impostor.hpp"
#include "sim/window_watch.hpp"

namespace keelhold::sim {

// What a range of seeds must bring about.
inline constexpr std::array moving_attacker_events{
    "break-ins at the end of a window",
    "break-ins behind a blockade",
    "NewViews forged for closed epochs",
    "view changes signed with ended keys",
    "locks forged",
    "rivals proposed",
    "votes forged",
    "attestations forged",
    "counterfeit quorums",
    "false checkpoints offered",
    "false headers shown to a gateway",
    "checkpoints forged",
    "logs forged",
    "replicas resumed on forged disks",
    "batches forged",
    "lanes forked",
    "requests of faulty gateways",
};

// Turns some plans into ones for a MovingAttacker.
void draw_moving_attacker(u64 seed, Plan& plan);

// An attacker who breaks into another seat as soon as the wardens' window of vulnerability allows, and keeps
// all that it has taken and seen. It follows no script. For each break-in it draws the abilities of an
// Impostor, whether to forge the disk, some Blockades, and the moment at which each of those begins.
class MovingAttacker {
 public:
  // Does nothing unless the plan has break-ins for it. Comes after the Nemesis, whose hooks it extends.
  explicit MovingAttacker(World& world);

  // Lifts the blockades, and ends the attacker's own processes.
  void withdraw();

 private:
  // When something that the attacker has prepared is set off. Those of a rebuild are of the seat that it
  // holds.
  enum class Moment : u8 {
    any_time,
    successor_starts,
    handover_submitted,
    handover_executed,
    view_changes,
    disk_forged,
  };

  struct Trap {
    Seat seat = 0;
    Moment moment = Moment::any_time;
    std::function<void(Epoch)> spring;
  };

  struct Hold {
    std::unique_ptr<Impostor> impostor;
    Impostor::Audience audience;
  };

  struct RaisedBlockade {
    std::unique_ptr<Blockade> blockade;
    Time until;
    bool awaits_move = false;  // it is to last a little beyond the next break-in
  };

  void step();
  void try_to_move();
  bool is_worth_taking(Seat seat) const;
  void on_break_in(Seat seat);
  Impostor::Audience draw_audience();
  void plan_blockade(Seat seat, Moment moment, bool lasts_until_move);
  void forge_disk_and_crash(Seat seat, const PublicKey& key);
  void show_false_header();

  void lay(Trap trap);
  void spring(Seat seat, Moment moment, Epoch epoch);
  void overhear(const FakeNode& from, const PeerMessage& message);
  bool lets_through(const FakeNode& from, const FakeNode& to, const PeerMessage& message) const;
  bool is_laggard(const Lease& lease) const;

  World& world_;
  Stage& stage_;
  Random& random_;
  Attacker attacker_;
  WindowWatch window_watch_;
  std::optional<Conspiracy> conspiracy_;  // until it withdraws
  std::vector<Hold> holds_;
  std::list<Trap> traps_;
  std::vector<RaisedBlockade> blockades_;
  u64 break_ins_ = 0;
  Seat first_target_ = 0;
  bool uses_gateway_ = false;
};

}  // namespace keelhold::sim
