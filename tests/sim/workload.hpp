#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// Has every gateway pay, read and ask again, at random. Accounts are few and poor, so that order matters.
class Workload {
 public:
  explicit Workload(World& world);

  // From here on only a trickle.
  void ease_off() { eased_ = true; }
  // Stops, and has each gateway pay once more and ask for whole statements.
  void finish();

 private:
  void act_later(Member& member);
  void act(Member& member);
  void ask_again(Member& member);
  Payment draw_payment(const Member& member);
  AccountId draw_account(std::optional<InstitutionId> owner);

  World& world_;
  Random& random_;
  bool eased_ = false;
  bool finished_ = false;
};

}  // namespace keelhold::sim
