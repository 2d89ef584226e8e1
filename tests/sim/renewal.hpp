#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Promise 4, from one moment on: every replica, door and vault is replaced, and every old disk is wiped.
class Renewal {
 public:
  explicit Renewal(const World& world);

  // One thing that is still to come. Nothing once each seat has been seen with a full set of new processes.
  std::optional<std::string> missing();

 private:
  std::optional<std::string> missing_in(const SeatMachines& seat) const;

  const World& world_;
  std::map<std::pair<Seat, Role>, Incarnation> newest_;  // at that moment
  std::set<Seat> renewed_;
};

}  // namespace keelhold::sim
