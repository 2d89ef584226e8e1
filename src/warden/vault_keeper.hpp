#pragma once

#include "warden/store_keeper.hpp"

namespace keelhold {

// Gives each of the seat's stores a vault. There is one store if the vault hosts share it, and otherwise one
// for each host. The seat holds whatever any of them holds.
class VaultKeeper : DisklessKeeper {
 public:
  // A peer keeps four links to one seat's vaults, and a successor needs one.
  static constexpr std::size_t max_vaults = 4;
  static constexpr std::size_t max_served_stores = max_vaults - 1;

  VaultKeeper(const Cluster& cluster, const WardenSettings& settings, Runtime& runtime, WardenState& state,
              Pool& pool, RosterWatch& watch);

  void decide();
  // For the alarms, also while the warden may not decide.
  void observe();
  void describe(WardenStatus& status) const;

  // A running vault says that each segment below this is safe, or in its store.
  SegmentNumber confirmed_below() const;
  bool holds_all() const { return is_served() && confirmed_below() >= watch_.sealed(); }
  // The seat has several stores, and none that it goes by is known to have all of history.
  bool is_refilling() const;

 private:
  bool is_served() const { return std::ranges::any_of(stores_, &StoreKeeper::is_served); }
  // Indexes of `stores_`: all of them, unless there are too many.
  std::vector<std::size_t> stores_to_serve() const;
  void note_suspects();

  std::vector<StoreKeeper> stores_;
  std::map<HostId, Time> store_troubled_since_;
};

}  // namespace keelhold
