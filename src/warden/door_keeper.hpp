#pragma once

#include "warden/diskless_keeper.hpp"

namespace keelhold {

// Keeps the seat's doors running, and rebuilds each once a period: a successor starts in another bay, the
// predecessor sends its gateways there, and is killed.
//
// A door has no state and no vote. So nothing is copied, nothing waits for the ledger, and a process that is
// lost is never restarted: its bay is wiped, and a new incarnation starts wherever there is room.
class DoorKeeper : DisklessKeeper {
 public:
  using DisklessKeeper::DisklessKeeper;

  void decide();
  // Brings forward the turns of all that run now.
  void rebuild_all() { state_.doors.due_up_to = state_.doors.last_incarnation; }
  // Acts on the state, which must be saved.
  void send_drains(WardenLinks& links);
  // For the alarms, also while the warden may not decide.
  void observe();
  void describe(WardenStatus& status) const;

 private:
  // One door's bays that are not being wiped, oldest first.
  using Processes = std::vector<DoorBay*>;

  Processes processes_of(u16 door) const;
  bool serves(const DoorBay& bay) const;
  bool is_found(const DoorBay& bay) const;
  void wipe_leftovers();
  void tend(u16 door);
  Duration drain_for(const Disk& door) const;
  void retire(DoorBay& old, const DoorBay& successor);
  bool is_due(const DoorBay& bay) const;
  std::optional<HostId> host_to_return_to() const;
  bool insists_on_moving(u16 door) const;
  bool awaits_room_elsewhere(u16 door, Place place) const;
  void start(u16 door);
  std::optional<Place> fresh_place(u16 door) const;

  Time opened_ = runtime_.now();
  Time last_unhidden_ = opened_;
  Time last_return_;
  std::vector<Time> failed_to_serve_ = std::vector<Time>(settings_.hosts.size());
  // By door: the hosts on which it has failed since its last rebuild, each once, the latest first.
  std::vector<std::vector<HostId>> failed_on_ = std::vector<std::vector<HostId>>(settings_.doors);
  std::vector<Time> last_failure_ = std::vector<Time>(settings_.doors);
  std::vector<Health> health_ = std::vector<Health>(settings_.doors, Health{.served = opened_});
  std::vector<Time> last_in_service_ = std::vector<Time>(settings_.doors, opened_);
};

}  // namespace keelhold
