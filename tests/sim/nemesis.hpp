#pragma once

#include "sim/attacker.hpp"
#include "sim/disk_faults.hpp"

namespace keelhold::sim {

// Deals out the plan's faults. Crashes, pauses and partitions may hit any number of seats; attackers, and
// lost data that nothing can detect, never more than f.
class Nemesis {
 public:
  explicit Nemesis(World& world);

  // Ends every fault that can be ended. An attacker keeps what it holds, and goes on taking successors.
  void calm();
  void end_attacks();
  const DiskFaults& disks() const { return disks_; }

 private:
  using Room = SeatMachines::Room;
  using Trigger = bool (*)(const PeerMessage&);

  void strike_later();
  void strike(Fault fault);

  void bad_weather();
  void lose_kinds();
  void reset_links();
  void partition();
  void isolate(Seat seat, bool hears, bool is_heard);
  void pause(Process& process);
  void crash_process(const Room& room);
  void crash_host(Host& host);
  void crash_while_writing(const Room& room);
  void strike_witness(Fault fault, SeatMachines& seat);
  void crash_seats(u64 percent, Duration down_for);
  void fail_disk(const Room& room);
  void spoil(const Room& room);
  void damage(MemoryFiles& files);
  void roll_back_later(const Room& room);
  void restart_on_spoiled_disk(const Room& room);
  void crash_warden(SeatMachines& seat);
  void crash_gateway(Member& member);
  void force_handover(SeatMachines& seat);
  void lay_ambush();
  void spring_ambush(Site site);
  void attack();
  void keep_attacking(Seat seat);

  // The leader is hit more often than its share.
  SeatMachines& any_seat();
  std::optional<Room> any_room();
  Duration any_duration();
  void cut_for_a_while(Stage::Cut cut);
  void boot_later(Host& host, Duration delay);
  // Runs `event` unless the storm is over by then.
  void in_storm(Duration delay, std::function<void()> event);

  World& world_;
  Stage& stage_;
  Random& random_;
  Attacker attacker_;
  DiskFaults disks_{world_, [this] { crash_seats(100, any_duration()); }};
  bool storming_ = true;
  bool attacking_ = true;
  Time dark_until_;
  std::set<Seat> lost_copies_;  // a witness of these has lost its files
  std::map<u64, std::function<bool(Seat from, Seat to, std::size_t kind)>> losses_;
  Trigger ambush_ = nullptr;
  u64 ambush_countdown_ = 0;
};

}  // namespace keelhold::sim
