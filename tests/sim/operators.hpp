#pragma once

#include <list>

#include "sim/hostile_doors.hpp"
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
  // Doors go on deceiving the tools.
  void calm();
  // One last order and one last audit, which must not fail for lack of patience.
  void finish();

  OperatorRequest sign(const OperatorOrder& order);
  // Each starts a command, which gives up once it has heard nothing for `patience`.
  void submit(const OperatorRequest& request, Duration patience);
  void audit(Duration patience, bool reads_balances = false);

  bool are_idle() const;
  // Only once the commands have ended.
  const OperatorRecord& record() const { return record_; }

 private:
  void act_later();
  void act();
  OperatorOrder draw_order();
  u64 journal_size() const;
  void start(std::function<void(Tool&)> command);

  World& world_;
  Stage& stage_;
  Random& random_;
  bool acting_ = false;
  u64 next_serial_ = 1;  // as far as they know
  OperatorRecord record_;
  std::optional<HostileDoors> doors_;
  std::list<Tool> tools_;
};

}  // namespace keelhold::sim
