#pragma once

#include "warden/diskless_keeper.hpp"

namespace keelhold {

// Keeps a vault running on one store, and replaces it once a period: a successor starts in another bay, on
// another of the store's hosts if there is one, and the predecessor is killed as soon as that serves.
//
// A vault has no disk, and no order reaches the store. So nothing is copied, and nothing that a vault says
// can prolong its life.
class StoreKeeper : DisklessKeeper {
 public:
  // All of `hosts` reach the store.
  StoreKeeper(const DisklessKeeper& parts, std::vector<HostId> hosts);

  // Unless `may_overlap`, no successor starts beside a vault that runs.
  void keep_running(bool may_overlap);
  void stop();
  void observe();
  // `is_covered` says that another of the seat's stores is served.
  void describe(bool is_covered, WardenStatus& status) const;

  // Those that are not being wiped, oldest first.
  std::vector<Disk*> processes() const;
  u32 failures() const { return health_.failures; }
  bool is_served() const { return !reports().empty(); }
  // A running vault says that each segment below this is safe, or in the store.
  SegmentNumber confirmed_below() const;
  // A census has once found every segment, and no vault has missed one since.
  bool is_filled() const { return is_filled_; }
  // Of the oldest vault that serves, or else of the last that did.
  const std::optional<VaultReport>& last_report() const { return last_report_; }
  // The word of the agent that runs its vault, or else of its first. It has no contents while that is silent.
  StoreReport agents_report() const;

 private:
  bool is_own(const Disk& bay) const { return std::ranges::count(hosts_, bay.place.host) > 0; }
  std::vector<const VaultReport*> reports() const;
  bool serves(const Disk& bay) const;
  StoreReport store_on(HostId host) const;
  bool is_behind(const VaultReport& report) const;
  bool is_whole(const VaultReport& report) const;

  void replace(bool may_overlap);
  bool may_take_over(const Disk& bay) const;
  bool needs_successor(const Disk& bay) const;
  std::optional<Place> fresh_place() const;
  void grant_leases();
  std::optional<SegmentNumber> scrub_from() const;

  void describe_store(const VaultReport& report, WardenStatus& status) const;

  std::vector<HostId> hosts_;
  std::string name_;  // for alarms and the log
  // None of this need survive a restart of the warden.
  Health health_{.served = runtime_.now()};
  // How many segments the watch knew of at two recent moments, the earlier first.
  std::array<SegmentNumber, 2> lately_sealed_{};
  Time sealed_noted_;
  Time last_in_service_ = runtime_.now();
  Time last_untroubled_ = runtime_.now();
  Time last_with_checkpoint_ = runtime_.now();
  Time repair_shown_until_;  // a repair can begin and end between two reports
  std::optional<VaultReport> last_report_;
  // A census has found every object. Vaults have served ever since, and none has missed one.
  bool is_counted_ = false;
  bool is_filled_ = false;
};

// Longer than it takes to replace a vault that has crashed, or to try a write again.
inline constexpr Duration vault_recovery_time = 5s;

}  // namespace keelhold
