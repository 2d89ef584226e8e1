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
        faults_(cluster.f()),
        segment_entries_(cluster.segment_entries()),
        charter_(cluster.genesis().seats.at(settings.seat)) {}

 protected:
  // Other seats may have more than this one has found bays for.
  u32 shards_of_a_seat() const {
    return std::max(state_.shard_count, static_cast<u32>(watch_.sealed() / settings_.shard_segments + 1));
  }

  // A gateway that has nothing but the genesis file looks for the seat there.
  bool is_in_genesis(Place place) const {
    const Address door = settings_.hosts[place.host].addresses_of(place.bay).door;
    return std::ranges::count(charter_.entry_hosts(), door, &HostAddresses::door) > 0;
  }

  const WardenSettings& settings_;
  Runtime& runtime_;
  WardenState& state_;
  Pool& pool_;
  RosterWatch& watch_;
  const Schedule schedule_;
  const std::size_t faults_;  // f
  const u64 segment_entries_;
  const SeatCharter& charter_;
};

}  // namespace keelhold
