#pragma once

#include "protocol/genesis.hpp"

namespace keelhold {

// How long each seat has kept payments waiting while it led. No change of view or epoch clears that.
//
// A moment in which the leader is overdue by d is charged as d, since that is what a payment then waits, plus
// a fee. The first makes long stalls dear: one of length d costs d * d / 2. The fee makes frequent ones so.
// Debts are repaid at a rate that follows the jitter of the other seats. A leader may thus be about as
// unsteady as they are, and no more.
class LeaderDebts {
 public:
  // A leader without debt may be overdue for this long at once, even if no other seat ever stalls.
  static constexpr Duration min_stall = 110ms;

  // How long a stall takes to repay, if no other seat ever stalls.
  static Duration time_to_repay(Duration stall);

  explicit LeaderDebts(const Cluster& cluster)
      : weak_quorum_(cluster.weak_quorum()), debts_(cluster.seats()) {}

  // Repays all debts up to `now`. The rest concerns the seat that was last named here.
  void update(Time now, Seat leader, Duration jitter);
  // The leader has been overdue for the last `elapsed`, and by now is so by `overdue`.
  void charge(Duration overdue, Duration elapsed);
  // It has spent enough to be worth helping with reminders.
  bool is_in_arrears() const;
  bool has_spent_allowance() const { return debts_[leader_] >= allowance(); }

  // This replica has complained of a leader that spent its allowance. If f others have spent half as much,
  // one of them all is honest, so too much was asked. The debts are then cleared.
  void on_complaint();

 private:
  using Debt = Duration::rep;  // in square microseconds

  Debt allowance() const;

  std::size_t weak_quorum_;
  std::vector<Debt> debts_;  // by seat
  Time now_;
  Duration jitter_{};
  Seat leader_ = 0;
  Time leads_since_;
};

}  // namespace keelhold
