#pragma once

#include "warden/keeper.hpp"

namespace keelhold {

// What a new warden finds on its hosts, with no record of how it got there.
//
// A vault's disk holds only what can be checked, so it is taken over as it is. A replica's holds votes that
// nobody can vouch for, so nothing is ever started on it. It is kept until the seat is whole without it.
class Inheritance : Keeper {
 public:
  using Keeper::Keeper;

  void decide();
  void describe(WardenStatus& status) const;
  bool is_whole_without_them() const;

 private:
  bool is_gone(const Disk& disk) const;
  bool survey(HostId host);

  std::map<HostId, u64> reads_;  // of the ledger, each begun after that host's processes had ended
};

}  // namespace keelhold
