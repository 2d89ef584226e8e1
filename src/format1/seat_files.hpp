#pragma once

// What a warden and its agents kept in their homes in format 1. Each reader fails if a file cannot be read,
// or is not of that format. It gives nothing for a file that is missing, or whose two copies are both
// damaged.

#include "base/files.hpp"
#include "format1/records.hpp"

namespace keelhold::format1 {

struct Place {
  u16 host = 0;
  u16 bay = 0;
};

struct Start {
  std::string variant;
  bool is_unused = false;
};
struct Kill {};
struct Wipe {};

struct Grant {
  struct AddedHost {
    Seat seat = 0;
    HostAddresses addresses;
  };

  Lease lease;
  bool first_start = false;
  SegmentNumber first_segment = 0;
  SegmentNumber end_segment = 0;
  u64 copy_bytes_per_second = 0;
  VoteMark mark;
  u32 shards = 0;
  u64 unsafe_history_bytes = 0;
  std::vector<AddedHost> added_hosts;
};

struct Disk {
  Incarnation incarnation;
  Place place;
  Time created;
  bool leased = false;
  std::string variant;
  Time first_leased;
  Time leased_until;
  Duration leases_span{};
  Duration least_lease{};
  u16 order_bay = 0;
  u64 order_serial = 0;
  std::variant<Start, Kill, Wipe> order;
  Time ordered;
  u32 quick_restarts = 0;
  bool reads_slowly = false;
  bool is_unread = false;
  u32 slow_starts = 0;
  std::optional<Grant> grant;
  u32 pid = 0;
  bool has_crashed = false;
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

struct WardenState {
  struct KnownHost {
    std::string name;
    Role role{};
    PublicKey key{};
  };
  struct ReplicaDisk {
    Disk disk;
    bool offered = false;
    bool seated = false;
    bool heir = false;
    VoteMark mark;
    std::optional<Epoch> passed_by;
    Time passed_at;
    bool outlived = false;
    bool copied = false;
  };
  struct ShardDisk {
    Disk disk;
    u32 shard = 0;
    bool inherited = false;
  };
  struct DoorBay {
    Disk disk;
    u16 door = 0;
    std::optional<Time> drain_ends;
  };
  struct WipedDisk {
    Duration exposure{};
    Time harmless_at;
  };

  Seat seat = 0;
  SegmentNumber shard_segments = 0;
  u64 last_serial = 0;
  u64 generation = 0;
  u16 hosts = 0;
  std::vector<KnownHost> configured;
  Term term = 0;
  SignedWardenList wardens;
  std::vector<u16> unsurveyed;
  std::optional<Time> announced;
  bool has_regained_history = false;
  std::vector<Place> own_bays;
  std::vector<Disk> strays;
  Incarnation vacancy;
  std::vector<ReplicaDisk> replicas;
  Incarnation seated;
  Incarnation last_incarnation;
  u16 last_host = 0;
  std::optional<Rebuild> rebuild;
  u64 rebuilds = 0;
  u64 resumes = 0;
  bool awaits_first_vote = false;
  std::optional<Duration> last_rebuild;
  std::vector<ShardDisk> shards;
  u32 shard_count = 0;
  std::vector<u32> missing_shards;
  Incarnation last_shard_incarnation;
  u64 shard_rebuilds = 0;
  std::vector<DoorBay> doors;
  Incarnation last_door_incarnation;
  Incarnation doors_due_up_to;
  u64 door_rebuilds = 0;
  std::vector<WipedDisk> wiped;
  u64 crashes = 0;
  std::vector<Time> latest_crashes;
  Time latest_lease_start;
  std::optional<Time> postdated_until;
};

Expected<std::optional<WardenState>> read_warden_state(Files& home);

// The term of the warden whose state an agent last witnessed, and the replacements that this knew of.
struct WitnessedWardens {
  Term term = 0;
  SignedWardenList wardens;
};

Expected<std::optional<WitnessedWardens>> read_witnessed_wardens(Files& home);

// The latest incarnation that a warden knew to fill its seat, from its home or an agent's. Zero if the home
// does not say, as when an agent had no room for the state.
Expected<Incarnation> read_seated(Files& home, const Digest& cluster);

// How far the replica in one bay had reported its votes to reach.
struct BayMark {
  Place place;
  Incarnation incarnation;
  VoteMark mark;
};

// From a warden's home or an agent's.
Expected<std::vector<BayMark>> read_marks(Files& home);

}  // namespace keelhold::format1
