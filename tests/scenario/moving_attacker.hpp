#pragma once

#include "scenario/scenario.hpp"

namespace keelhold::sim {

// An attacker who takes a second seat as soon as the window of vulnerability allows, and keeps the key of the
// first. The parameter is the rebuild period in seconds.
class MovingAttacker : public Scenario, public testing::WithParamInterface<int> {
 protected:
  // Which messages between peers the network delivers. Empty means all.
  using Filter = std::function<bool(const Lease& from, const Lease& to, const PeerMessage&)>;

  void TearDown() override;

  // Returns once seat 0 has been rebuilt, so that a break-in there has a whole period before it.
  void begin_with_fresh_seat_zero();
  // Runs until `before` seat 0's next turn. Every other seat has been rebuilt by then.
  void run_until_turn_is_near(Duration before);

  // Returns the stolen key.
  Identity break_into(Seat seat);
  // Null once that process has been killed.
  Process* process_of(const Identity& stolen);
  void broadcast(const Identity& stolen, const PeerMessage& message);
  // Until the window that seat 0's warden reports has passed since the first break-in.
  void wait_out_window();

  // Lets the gateway reach only the sites that `may_reach`, and returns the cut.
  u64 confine(GatewayId gateway, std::function<bool(Site)> may_reach);
  u64 confine(GatewayId gateway, Seat seat);
  void pay_all_of_account_zero(GatewayId gateway, AccountId payee);
  bool has_verdict(GatewayId gateway);

  // Unlike eventually(), these go on after the simulator's checks have objected, so that a failure also
  // shows what a gateway was told.
  bool until(const std::function<bool()>& holds, Duration limit);
  void pass(Duration duration) { stage().scheduler.run_for(duration); }

  Duration period() const { return std::chrono::seconds(GetParam()); }

  Filter delivers;

 private:
  std::vector<Identity> stolen_;
  Time first_break_in_;
};

// The shortest that leaves these scripts their time, and the default.
inline const auto moving_attacker_periods = testing::Values(60, 960);

}  // namespace keelhold::sim
