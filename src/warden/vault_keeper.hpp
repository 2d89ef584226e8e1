#pragma once

#include "warden/keeper.hpp"

namespace keelhold {

// Keeps the seat's vault running, and replaces it once a period: a successor starts in another bay, and the
// predecessor is killed as soon as that serves.
//
// A vault has no disk, and no order reaches the store. So nothing is copied, and nothing that a vault says
// can prolong its life.
class VaultKeeper : Keeper {
 public:
  using Keeper::Keeper;

  void decide();
  // For the alarms, also while the warden may not decide.
  void observe();
  void describe(WardenStatus& status) const;

  // A running vault says that each segment below this is safe, or in the store.
  SegmentNumber confirmed_below() const;
  bool holds_all() const { return !reports().empty() && confirmed_below() >= watch_.sealed(); }

 private:
  // Those that are not being wiped, oldest first.
  std::vector<Disk*> processes() const;
  std::vector<const VaultReport*> reports() const;
  bool serves(const Disk& bay) const;
  bool has_hosts() const;

  void drop_failed();
  std::optional<std::string> fault_of(const Disk& bay) const;
  bool is_due(const Disk& bay) const;
  void start();
  std::optional<Place> fresh_place() const;
  void describe_store(const VaultReport& report, WardenStatus& status) const;

  // None of this need survive a restart of the warden.
  Time last_hope_ =
      runtime_.now();  // when the newest process served, was started, or could not be expected to
  Time last_start_;
  Time last_in_service_ = runtime_.now();
  Time last_untroubled_ = runtime_.now();
  Time repair_shown_until_;  // a repair can begin and end between two reports
  u32 failures_ = 0;         // in a row
  std::string trouble_;
  std::string last_variant_;
  std::optional<VaultReport> last_report_;  // of the oldest process that serves
};

}  // namespace keelhold
