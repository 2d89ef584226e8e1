#pragma once

#include "warden/pool.hpp"
#include "warden/roster_watch.hpp"

namespace keelhold {

// What a new warden finds on its hosts, with no record of how it got there. It changes the state and sends
// nothing.
//
// A vault's disk holds only what can be checked, so it is taken over as it is. A replica's holds votes that
// nobody can vouch for, so nothing is ever started on it. It is kept until the seat is whole without it.
class Inheritance {
 public:
  Inheritance(const Cluster& cluster, const WardenSettings& settings, Runtime& runtime, WardenState& state,
              Pool& pool, const RosterWatch& watch)
      : settings_(settings),
        runtime_(runtime),
        state_(state),
        pool_(pool),
        watch_(watch),
        schedule_(settings, cluster.seats()) {}

  void decide();
  void describe(WardenStatus& status) const;

 private:
  bool survey(HostId host);
  bool is_whole_without_them() const;

  const WardenSettings& settings_;
  Runtime& runtime_;
  WardenState& state_;
  Pool& pool_;
  const RosterWatch& watch_;
  Schedule schedule_;
};

}  // namespace keelhold
