#pragma once

#include "sim/hostile_leader.hpp"
#include "sim/lane_flood.hpp"

namespace keelhold::sim {

// Gives half of the sieges a StallingAttacker in place of the other attackers.
void draw_stalling_attacker(u64 seed, Plan& plan);

inline constexpr std::array stalling_attacker_events{
    "views led by the attacker", "rival proposals composed", "summaries withdrawn",
    "faulty leaders deposed in sieges", "requests timed in sieges"};
inline constexpr std::array rare_stalling_attacker_events{"full batches in floods",
                                                          "doors leased by stolen wardens"};

// Holds f seats for a whole siege, and takes each of their successors. It tries to delay requests, to depose
// honest leaders and to leave replicas behind, with valid messages of its own that differ from receiver to
// receiver. The captured replicas run on beneath it, to follow the blocks and to change views.
class StallingAttacker {
 public:
  explicit StallingAttacker(World& world);

  // It takes nothing more, and gives up its doors. Its replicas go on until they are rebuilt.
  void calm();

 private:
  // What the held seats do for a spell. Each chance is in percent.
  struct Tactics {
    bool leads = false;  // by a HostileLeader, if it can
    bool complains = false;
    bool feigns = false;  // a slow disk, and to have decided nothing
    u64 lanes_listed = 100;
    Duration clock_ahead{};
    SeatBits denied_votes;
    SeatBits denied_new_views;
    SeatBits denied_fetches;
    // A batch that is certified only with the held seats' summaries, which only some seats are shown.
    bool baits = false;
    bool baits_leader_only = false;
    bool baits_through_door = false;
    bool baits_fewer = false;        // one honest seat, which makes a proof with the held ones
    bool baits_with_rivals = false;  // for the seats that do not get the bait
    bool leaves_gap = false;  // a batch that can never be listed makes the leader wait after each proposal
    std::optional<Duration> withdraws_after;
    // These two need the wardens.
    bool hands_over = false;         // as often as it can, to end epochs and pass the lead on
    bool has_ending_leases = false;  // for the summaries of the bait, in place of all others
  };

  struct Bait {
    LaneForger lane;
    PublicKey writer{};
    SharedBatch batch;  // null once all have it
    Time laid_at;
    Time shown_at;
    SeatBits shown_to;
  };

  void step();
  void change_tactics();
  void take(const SeatMachines::Room& room);
  void accuse_a_later_incarnation(Process& process);
  void send(Process& process, PeerId peer, const PeerMessage& message);
  bool keeps_back(Seat to, const PeerMessage& message);
  void use_wardens();
  void lead();
  void flood();
  Process* bait_writer();
  void tend_bait();
  void show_bait();
  void give_up_door();

  World& world_;
  Stage& stage_;
  std::optional<HeldSeats> held_;
  Tactics tactics_;
  std::optional<HostileLeader> leader_;
  std::optional<LaneFlood> flood_;
  std::optional<Bait> bait_;
  std::map<Seat, std::unique_ptr<ForgedProcess>> short_lived_;
  std::optional<Seat> door_seat_;  // the honest seat whose door it holds
  Ballot last_proposed_;           // by a captured replica itself
  bool storming_ = true;
};

}  // namespace keelhold::sim
