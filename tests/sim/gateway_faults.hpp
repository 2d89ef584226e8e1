#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// A careless member, whose book follows the honest gateways'. Three machines pay in it, and its callers send
// each attempt to any of them. It kills them and cuts them off, and it empties, damages, copies and restores
// their files. It repeats keys with other contents, cancels them, and dates some in the future. Most of its
// payments are equal, so only their keys tell them apart.
//
// check_record() then shows that each key paid once, and that every answer was that payment's.
class GatewayFaults {
 public:
  // Does nothing unless the plan asks for it.
  explicit GatewayFaults(World& world);
  GatewayFaults(const GatewayFaults&) = delete;
  ~GatewayFaults();

  // After the storm, with nothing repaired, each machine must give a final answer for each key and a new one.
  bool has_healed() const { return has_healed_; }

 private:
  struct Machine {
    MemoryFiles disk;
    std::unique_ptr<GatewayProcess> process;
  };

  void act_later();
  void add_key();
  CallContents draw_contents(Amount amount);
  void attempt(const KeyedCall& call);
  void strike(Machine& machine);
  void damage(MemoryFiles& disk);
  void cut_off(const Machine& machine);
  void start(Machine& machine);
  void heal();
  void insist(Machine& machine, const KeyedCall& call);
  Site site_of(const Machine& machine) const;

  World& world_;
  Stage& stage_;
  Random& random_;
  BookId book_;
  std::array<Machine, 3> machines_;
  std::deque<MemoryFiles> backups_;
  std::deque<KeyedCall> calls_;
  u64 answers_missing_ = 0;
  bool has_healed_ = true;
};

}  // namespace keelhold::sim
