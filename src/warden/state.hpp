#pragma once

// All that a warden must not forget. Whatever it sends follows from this.

#include "base/files.hpp"
#include "base/versioned.hpp"
#include "warden/host_life.hpp"
#include "warden/settings.hpp"

namespace keelhold {

// A disk from the moment its bay is chosen until the agent says that it is wiped.
struct Disk {
  Incarnation incarnation;  // replicas, vaults and doors are numbered apart
  Place place;
  Time created;         // when its first process was ordered
  bool leased = false;  // some process has been granted a lease on it
  std::string variant;

  // Once it is leased: see window.hpp.
  Time first_leased;
  Time leased_until;       // the latest end of any lease on it
  Duration leases_span{};  // the longest that its leases can outlast a break-in
  Duration least_lease{};  // of a resumed replica, if reading the disk has taken much of an earlier one

  // The standing order, repeated until the agent has taken it. Serial 0 is none yet.
  BayOrder order{.action = Kill{}};
  Time ordered;
  u32 quick_restarts = 0;  // in a row
  bool reads_slowly = false;
  bool is_unread = false;  // no process has finished reading it since one first was slow
  u32 slow_starts = 0;     // processes that were given up before their first report

  // For the process that the standing order started. There is never a second.
  std::optional<Grant> grant;
  u32 pid = 0;
  bool has_crashed = false;

  // It had filled the seat when the warden saw the ledger fork, so it may hold the lost side.
  bool is_disputed = false;

  template <class Action>
  bool is_ordered_to() const {
    return order.serial != 0 && std::holds_alternative<Action>(order.action);
  }
};

struct ReplicaDisk {
  Disk disk;
  bool offered = false;   // a handover to it is signed, and may commit at any later time
  bool seated = false;    // it has been in the roster
  bool heir = false;      // an older disk was wiped on the word that this one holds the same
  PublicKey first_key{};  // of its first process, for the handover to name

  // Once a later incarnation fills the seat:
  std::optional<Epoch> passed_by;  // an epoch that is no older than that handover
  Time passed_at;
  bool outlived = false;  // 2f + 1 seats have that handover on disk
  bool copied = false;    // a later incarnation has its state and its segments on disk
};

struct VaultState {
  std::vector<Disk> bays;  // oldest first; as for a door, each stands only for its bay
  Incarnation last_incarnation;
  std::optional<HostId> last_host;
  u64 rebuilds = 0;
  // A replica's disk was wiped on a vault's word for the segments below this. It never falls.
  SegmentNumber owed_below = 0;
  // The vault has once moved to a host with another store.
  bool has_left_a_store = false;
  // What vaults have found damaged or lost, and no later one has found intact.
  std::vector<NodeId> suspects;
};

// One process of one of the seat's doors. A door stores nothing, so `disk` stands only for its bay, which is
// wiped as soon as the process is of no more use.
struct DoorBay {
  Disk disk;
  u16 door = 0;
  std::optional<Time> drain_ends;  // once its successor serves
};

struct DoorsState {
  std::vector<DoorBay> bays;  // oldest first
  Incarnation last_incarnation;
  Incarnation due_up_to;  // an operator has asked for these to be rebuilt
  u64 rebuilds = 0;
};

// What is remembered of a disk from the order to wipe it until its last lease has ended.
struct WipedDisk {
  Duration exposure{};  // its term of the window of vulnerability
  Time harmless_at;
};

// A replica's disk that the warden's predecessor had not given up.
struct InheritedDisk {
  Incarnation incarnation;
  Place place;
};

struct Rebuild {
  std::string reason;
  Time since;
  std::optional<Incarnation> successor;
  u32 failures = 0;
  Time last_start;
  std::string last_variant;
  std::optional<Time> drain_ends;
  std::optional<Time> killed_first_at;
  bool lease_ran_out = false;
};

// Of the seat's processes of every role.
struct Crashes {
  u64 count = 0;
  std::vector<Time> latest;  // oldest first
};

// Which machine a HostId meant.
struct KnownHost {
  std::string name;
  Role role = Role::replica;
  PublicKey key{};
};

std::vector<KnownHost> known_hosts(const WardenSettings& settings);

struct WardenState {
  Seat seat = 0;
  u64 last_serial = 0;

  // See StateStore.
  u64 generation = 1;                 // 0 stands in for a state that is lost
  HostId hosts = 0;                   // in the pool
  std::vector<KnownHost> configured;  // the configuration's hosts when it was written, which may be more

  Term term = 0;
  SignedWardenList wardens;           // for its leases; it names this warden
  std::vector<HostId> unsurveyed;     // hosts that may hold an earlier warden's disks
  std::optional<Time> announced;      // by when 2f other wardens had saved this one's appointment
  bool has_regained_history = false;  // the seat has held the whole journal under this warden

  // See Inheritance.
  std::vector<Place> own_bays;  // it has wiped or inherited them, so whatever turns up there is this seat's
  std::vector<Disk> strays;
  Incarnation vacancy;                   // the last that it has offered the seat to without giving it a disk
  std::vector<InheritedDisk> inherited;  // until no such replica can be needed any more
  Time inherited_leases_end;             // of those that this warden has granted on them

  std::vector<ReplicaDisk> replicas;  // by incarnation
  Incarnation seated;                 // the latest that was attested to fill the seat
  Incarnation last_incarnation;
  HostId last_host = 0;
  std::optional<Rebuild> rebuild;
  u64 rebuilds = 0;
  u64 resumes = 0;
  bool awaits_first_vote = false;
  std::optional<Duration> last_rebuild;

  VaultState vault;
  DoorsState doors;

  std::vector<WipedDisk> wiped;

  Crashes crashes;

  // Of the lease with the latest start. Unlike the times that forget_future() moves, it is never lowered.
  Time latest_lease_start;
  // It has signed a lease that started in the future, when most seats' clocks were ahead together. No such
  // lease is live after this.
  std::optional<Time> postdated_until;

  // By HostId, from when the seat first has fresh hosts. See Recycling.
  Appended<std::vector<HostLife>> lives;

  HostLife life_of(const WardenSettings& settings, HostId host) const;

  ReplicaDisk* replica(Incarnation incarnation);
  const ReplicaDisk* replica(Incarnation incarnation) const;

  void note_own_bay(Place place);

  // Moves to `now` whatever is said to have happened later, by a clock that was ahead.
  void forget_future(Time now);

  // Calls `visit` with every Disk.
  template <class Self, class Visit>
  static void for_each_disk(Self& state, Visit visit) {
    for (auto& door : state.doors.bays) visit(door.disk);
    for (auto& replica : state.replicas) visit(replica.disk);
    for (auto& bay : state.vault.bays) visit(bay);
    for (auto& disk : state.strays) visit(disk);
  }
};

// Leases that carry `own` shut out every warden that `other` replaces.
bool carries_news_of(const WardenList& own, const WardenList& other);

Expected<> save_state(const WardenState& state, Files& files);

// The file holds the state twice. True if one copy was bad, and has been written again.
Expected<bool> repair_state(Files& files);

Expected<> check_belongs(const WardenState& state, const WardenSettings& settings);

// Fails unless the file can be read. False if it is missing, or both copies are damaged.
Expected<bool> has_state(Files& files);

// Also checks that the state belongs with `settings`.
Expected<WardenState> load_state(const WardenSettings& settings, Files& files);

}  // namespace keelhold
