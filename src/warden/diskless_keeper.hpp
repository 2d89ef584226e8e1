#pragma once

#include "warden/keeper.hpp"

namespace keelhold {

// What the keepers of doors and of the vault have in common. Such a process has no disk, so it is replaced by
// starting a successor, and killing it once that serves. Each `processes` is the oldest first, and has none
// that is being wiped.
class DisklessKeeper : protected Keeper {
 public:
  using Keeper::Keeper;

 protected:
  // Of one door, or of the vault. It need not survive a restart of the warden.
  struct Health {
    Time served;  // when the newest process last did, was started, or could not be expected to serve
    Time started;
    u32 failures = 0;  // in a row
    std::string trouble;
    std::string last_variant;
  };

  struct Failure {
    HostId host = 0;
    bool was_running = false;
  };

  // Wipes those that have ended or never came to serve. Returns something if the newest was one.
  std::optional<Failure> drop_failed(std::string_view name, const std::vector<Disk*>& processes,
                                     bool newest_serves, Health& health);
  bool may_retry(const Health& health) const;
  // `turn` is when the schedule replaces it.
  bool is_due(const Disk& process, Time turn) const;
  // At its turn, a process gives up to half of the slack to a host that has just fallen silent, rather than
  // be followed on its own host, where an intruder may be waiting.
  bool awaits_silent_host(const Disk& process, Time turn, Place next) const;
  // Gives the successor its incarnation, and another variant than its predecessor's, which is empty if none
  // runs.
  void start_successor(std::string_view name, Disk& successor, const std::string& predecessors_variant,
                       Incarnation& last, Health& health);
  // The detail of an alarm, if the oldest of so many is about to lose its lease.
  std::optional<std::string> lateness(const Disk& oldest, std::size_t count) const;

 private:
  std::optional<std::string> fault_of(const Disk& process, bool is_successor, bool is_overdue) const;
};

}  // namespace keelhold
