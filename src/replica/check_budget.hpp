#pragma once

#include "base/allowance.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// A false signature takes no time to make, and as long to check as a true one. So each seat's messages may
// cause only so many checks a second on the thread that votes. Honest seats stay far below that.
class CheckBudget {
 public:
  // What a seat passes on may be another's forgery, and must not cost that seat its own voice.
  enum class Account : u8 { none, own_word, hearsay, accusations };

  explicit CheckBudget(const Cluster& cluster)
      : allowances_(cluster.seats(), {Allowance(burst), Allowance(burst), Allowance(burst)}) {}

  // The leader's proposals are free: one that wastes time with them is replaced for being slow.
  static Account account_for(const PeerMessage& message, bool from_leader);

  bool allows(Seat seat, Account account, Time now) const {
    return account == Account::none || allowances_[seat][place_of(account)].allows(now);
  }

  void charge(Seat seat, Account account, u64 checks, Time now) {
    if (account == Account::none || checks == 0) return;
    const Duration cost = account == Account::accusations ? cost_in_an_accusation : cost_of_a_check;
    allowances_[seat][place_of(account)].spend(now, static_cast<Duration::rep>(checks) * cost);
  }

 private:
  static constexpr Duration cost_of_a_check = 4ms;
  // A seat passes on each proof once, and the burst has room for one against each of f seats.
  static constexpr Duration cost_in_an_accusation = 40ms;
  // Enough for the view changes of several failed views in a row.
  static constexpr Duration burst = 1s;

  static std::size_t place_of(Account account) { return static_cast<std::size_t>(account) - 1; }

  std::vector<std::array<Allowance, 3>> allowances_;  // by seat
};

}  // namespace keelhold
