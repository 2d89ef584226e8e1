#pragma once

#include "warden/diskless_keeper.hpp"

namespace keelhold {

// Keeps the seat's vault running, and replaces it once a period: a successor starts in another bay, and the
// predecessor is killed as soon as that serves.
//
// A vault has no disk, and no order reaches the store. So nothing is copied, and nothing that a vault says
// can prolong its life.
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
  // Those that are not being wiped, oldest first.
  std::vector<Disk*> processes() const;
  std::vector<const VaultReport*> reports() const;
  bool serves(const Disk& bay) const;
  bool has_hosts() const;
  bool may_take_over(const Disk& bay) const;

  void start();
  std::optional<Place> fresh_place() const;
  void describe_store(const VaultReport& report, WardenStatus& status) const;

  // None of this need survive a restart of the warden.
  Health health_{.served = runtime_.now()};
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
