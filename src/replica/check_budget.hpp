#pragma once

#include "base/allowance.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// A false signature takes no time to make, and as long to check as a true one. So each seat's messages may
// cause only so many checks a second on the thread that votes. Honest seats stay far below that.
class CheckBudget {
 public:
  // What a seat passes on may be another's forgery, and must not cost that seat its own voice.
  enum class Account : u8 { none, own_word, hearsay };

  explicit CheckBudget(const Cluster& cluster)
      : allowances_(cluster.seats(), {Allowance(burst), Allowance(burst)}) {}

  // The leader's proposals are free: one that wastes time with them is replaced for being slow.
  static Account account_for(const PeerMessage& message, bool from_leader);

  bool allows(Seat seat, Account account, Time now) const {
    return account == Account::none || allowances_[seat][account == Account::hearsay].allows(now);
  }

  void charge(Seat seat, Account account, u64 checks, Time now) {
    if (account == Account::none || checks == 0) return;
    allowances_[seat][account == Account::hearsay].spend(
        now, static_cast<Duration::rep>(checks) * cost_of_a_check);
  }

 private:
  static constexpr Duration cost_of_a_check = 4ms;
  // Enough for the view changes of several failed views in a row.
  static constexpr Duration burst = 1s;

  std::vector<std::array<Allowance, 2>> allowances_;  // by seat
};

}  // namespace keelhold
