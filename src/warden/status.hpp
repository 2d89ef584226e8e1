#pragma once

// What a warden tells operators. Nothing acts on it.

#include "warden/alarms.hpp"
#include "warden/host_life.hpp"
#include "warden/settings.hpp"

namespace keelhold {

struct DiskStatus {
  Incarnation incarnation;
  Place place;
  std::string variant;
  u32 pid = 0;  // 0 unless a process runs on it under a lease
  Time created;
  std::optional<Time> lease_ends;
  // The process's own word.
  std::optional<ReplicaReport> replica;
  std::optional<VaultReport> vault;
  std::optional<DoorReport> door;
  Usage usage;
  // Of the program that runs, by its agent's word.
  Digest image{};
  LayoutSeed layout{};             // zero for a watcher
  std::optional<Release> release;  // the process's own word
};

struct DoorStatus {
  DiskStatus process;
  u16 door = 0;
  bool draining = false;
};

struct HostStatus {
  HostReport report;
  Duration clock_ahead{};  // of the warden's, less the time that the report took to come
};

void add_flood_alarm(std::vector<Alarm>& alarms, IpAddress source, std::string_view victim);

// How long after a break-in a seat may still count as faulty: see window.hpp.
struct Window {
  std::optional<Duration> length;  // nothing if it is unbounded: no break-in is too old to count

  bool has_passed(Duration since_break_in) const { return length && since_break_in > *length; }
};

struct WardenStatus {
  Seat seat = 0;
  Epoch epoch;  // attested, as are the next two
  u64 journal_size = 0;
  Time block_time;

  DiskStatus incumbent;                 // the incarnation in the roster
  std::optional<DiskStatus> successor;  // during a rebuild
  std::vector<DiskStatus> kept;         // replaced or abandoned, and not wiped yet
  std::string rebuild_reason;           // empty unless a rebuild is under way
  std::string rebuild_step;
  Time next_turn;
  u64 rebuilds = 0;
  u64 resumes = 0;
  u64 crashes = 0;                       // of the seat's processes of every role
  std::optional<Duration> last_rebuild;  // from the start of the process to its first vote

  std::vector<DiskStatus> vaults;  // two while it is rebuilt, the older first
  u64 vault_rebuilds = 0;
  u64 history_bytes = 0;
  bool history_complete = false;

  std::vector<DoorStatus> doors;  // by door; two of one while it is rebuilt, the older first
  u64 door_rebuilds = 0;

  Window window_of_vulnerability;
  std::vector<Alarm> alarms;
  std::vector<Equivocation> evidence;  // verified; the newest against each seat

  Time clock;
  std::optional<Duration> clock_ahead;  // of the median of the wardens' clocks, if enough of them answer
  Usage usage;
  std::vector<std::optional<HostStatus>> hosts;  // by HostId; nothing for one that is silent
  Release release;
  Since<5, RecyclingStatus> recycling;
};

}  // namespace keelhold
