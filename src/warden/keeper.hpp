#pragma once

#include "warden/pool.hpp"
#include "warden/roster_watch.hpp"

namespace keelhold {

// What the parts of a warden that decide have in common. Each looks after one kind of disk: it changes the
// state, from what the pool and the watch know, and sends nothing.
class Keeper {
 public:
  Keeper(const Cluster& cluster, const WardenSettings& settings, Runtime& runtime, WardenState& state,
         Pool& pool, RosterWatch& watch)
      : settings_(settings),
        runtime_(runtime),
        state_(state),
        pool_(pool),
        watch_(watch),
        schedule_(settings, cluster.seats()),
        thresholds_(cluster.thresholds()),
        charter_(cluster.genesis().seats.at(settings.seat)) {}

 protected:
  // A replica's disk is wiped on the word of the seat's own vault, which may lie: see window.hpp.
  void wipe_on_vaults_word(Disk& disk) {
    state_.vault.owed_below = std::max(state_.vault.owed_below, watch_.sealed());
    pool_.wipe(disk);
  }

  // The bays of such hosts that hold something, although the state has no use for them.
  std::vector<Place> leftovers(Role role) const {
    std::vector<Place> places;
    for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
      const AgentReport* report = pool_.report(host);
      if (settings_.hosts[host].role != role || report == nullptr) continue;
      for (const BayReport& bay : report->bays) {
        const Place place{host, bay.bay};
        if (bay.empty || bay.busy || bay.bay >= settings_.hosts[host].bays || pool_.is_used(place)) continue;
        if (std::ranges::count(places, place) == 0) places.push_back(place);
      }
    }
    return places;
  }

  // A gateway that knows no lease looks for the seat there: by the list of addresses, or else the genesis
  // file.
  bool is_published(Place place) const {
    const Address door = settings_.hosts[place.host].addresses_of(place.bay).door;
    const SeatAddresses* listed = pool_.listed();
    return std::ranges::count(listed != nullptr ? listed->entry_hosts() : charter_.entry_hosts(), door,
                              &HostAddresses::door) > 0;
  }

  const WardenSettings& settings_;
  Runtime& runtime_;
  WardenState& state_;
  Pool& pool_;
  RosterWatch& watch_;
  const Schedule schedule_;
  const Thresholds thresholds_;
  const SeatCharter& charter_;
};

}  // namespace keelhold
