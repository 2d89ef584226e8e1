#pragma once

#include <list>

#include "sim/hostile_doors.hpp"
#include "sim/house_record.hpp"
#include "sim/operator_record.hpp"
#include "sim/world.hpp"

namespace keelhold::sim {

// Operators and an auditor, who run the real OperatorDesk and audit(), several at once, and write down all
// that they are told.
class Operators {
 public:
  explicit Operators(World& world) : world_(world), stage_(world.stage), random_(stage_.random()) {}

  // From now on they act at random, and the doors of f seats deceive them and the wardens.
  void begin();
  // In some runs the root now changes the officers as well. Those who are dismissed keep what they have
  // signed.
  void let_root_delegate();
  // Doors go on deceiving the tools.
  void calm();
  // One last order and one last audit, which must not fail for lack of patience.
  void finish();

  // By the officers that they take to be in force.
  Request sign(const NumberedMotion& order);
  // Each starts a command, which gives up once it has heard nothing for `patience`.
  void submit(const Request& request, Duration patience);
  void audit(Duration patience, bool reads_balances = false);
  void close_window(WindowNumber window, Duration patience);

  bool are_idle() const;
  // Only once the commands have ended.
  const OperatorRecord& record() const { return record_; }
  const HouseRecord& house_record() const { return house_; }

 private:
  void act_later();
  void act();
  void delegate_later();
  NumberedMotion draw_order();
  void start(std::function<void(Tool&)> command);

  // In operators_house.cpp.
  void act_as_house(Duration patience);
  NumberedAction draw_clearing_order();
  ListMember draw_listing(MemberId member);
  MemberId draw_member();
  void sign_stop(OperatorDesk& desk);
  void submit_stop(OperatorDesk& desk, StopAction action);
  void show_window(OperatorDesk& desk, WindowNumber window);
  void start_desk(Duration patience, std::function<void(OperatorDesk&)> command);

  World& world_;
  Stage& stage_;
  Random& random_;
  Random roots_random_ = random_;  // apart, so that a run without delegations draws nothing for them
  bool acting_ = false;
  Delegation in_force_;  // as far as they know
  u64 last_delegation_ = 0;
  u64 next_serial_ = 1;           // as far as they know
  WindowNumber open_window_ = 1;  // likewise
  WindowNumber settled_windows_ = 0;
  std::map<MemberId, Position> suspensions_;  // the last of each member
  Position last_stop_ = no_position;          // of the one gateway that they stop
  OperatorRecord record_;
  HouseRecord house_;
  std::optional<HostileDoors> doors_;
  std::list<Tool> tools_;
};

}  // namespace keelhold::sim
