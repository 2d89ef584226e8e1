#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// In a siege, the k spare seats lose power together until the storm ends, as if their site were lost. Answers
// must keep coming, beside attackers in f others.
class LostSeats {
 public:
  explicit LostSeats(World& world);

  void calm() { storming_ = false; }

 private:
  void lose();

  World& world_;
  bool storming_ = true;
};

}  // namespace keelhold::sim
