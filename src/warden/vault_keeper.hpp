#pragma once

#include "warden/diskless_keeper.hpp"

namespace keelhold {

// Keeps the seat's vault running, and replaces it once a period: a successor starts in another bay, and the
// predecessor is killed as soon as that serves.
//
// A vault has no disk, and no order reaches the store. So nothing is copied, and nothing that a vault says
// can prolong its life.
//
// Where each host has a store of its own, the one on `last_host` is the main store, and the others are spares.
// While the main store is not known to be whole, a second vault serves the spares that hold anything, in turn.
// A spare that proves better becomes the main store. So `last_host` only says where to look first.
class VaultKeeper : DisklessKeeper {
 public:
  using DisklessKeeper::DisklessKeeper;

  void decide();
  // For the alarms, also while the warden may not decide.
  void observe();
  void describe(WardenStatus& status) const;

  // A running vault says that each segment below this is safe, or in the store.
  SegmentNumber confirmed_below() const;
  bool holds_all() const { return !reports().empty() && confirmed_below() >= watch_.sealed(); }
  // The vault may have changed stores, and its present one is not known to have all of history.
  bool is_refilling() const;

 private:
  enum class Store : u8 { main, spare };

  // Those that are not being wiped, oldest first.
  std::vector<Disk*> processes(Store store = Store::main) const;
  std::vector<const VaultReport*> reports() const;
  bool serves(const Disk& bay) const;
  bool has_hosts() const;
  StoreReport store_on(HostId host) const;
  bool is_behind(const VaultReport& report) const;
  bool is_whole(const VaultReport& report) const;

  void choose_main_store();
  void move_to(HostId host);
  bool needs_spares() const;
  void keep_running(Store store, Health& health);
  bool may_take_over(const Disk& bay, const Health& health) const;
  bool needs_successor(const Disk& bay, const Health& health) const;
  std::optional<Place> fresh_place(Store store) const;
  // On the first host from that one on, in a circle, that `suits`.
  std::optional<Place> first_place(std::size_t from, const std::function<bool(HostId)>& suits) const;
  void note_suspects();
  void grant_leases();
  std::optional<SegmentNumber> scrub_from() const;

  void observe_hosts();
  void describe_store(const VaultReport& report, WardenStatus& status) const;

  // None of this need survive a restart of the warden.
  Health health_{.served = runtime_.now()};
  Health spare_health_ = health_;
  HostId last_spare_ = 0;
  Time last_decided_;
  Time last_able_;  // the main store's host could run a vault, and write for it
  Time last_whole_ = runtime_.now();
  Time spare_last_not_whole_ = runtime_.now();
  std::map<HostId, Time> store_troubled_since_;
  // How many segments the watch knew of at two recent moments, the earlier first.
  std::array<SegmentNumber, 2> lately_sealed_{};
  Time sealed_noted_;
  Time last_in_service_ = runtime_.now();
  Time last_untroubled_ = runtime_.now();
  Time last_with_checkpoint_ = runtime_.now();
  Time repair_shown_until_;                 // a repair can begin and end between two reports
  std::optional<VaultReport> last_report_;  // of the oldest process that serves
  // A census has found every object. Vaults have served ever since, and none has missed one.
  bool is_counted_ = false;
  bool is_filled_ = false;  // the store of the latest host
};

}  // namespace keelhold
