#pragma once

// The bytes of a warden's `state`.

#include "format1/seat_files.hpp"

namespace keelhold::format1 {

// A field that has no bytes in the other format.
template <bool is_stored, class T>
using If = std::conditional_t<is_stored, T, std::monostate>;

struct Start {
  std::string variant;
  bool is_unused = false;
};
struct Kill {};
struct Wipe {};

struct VaultDuties {
  struct Node {
    u8 level = 0;
    u64 number = 0;
  };

  u64 scrub_bytes_per_second = 0;
  Duration period{};
  std::vector<Node> recheck;
};

struct WitnessContact {
  u16 host = 0;
  Address address;
  PublicKey key{};
};

template <Format format>
struct Grant {
  struct AddedHost {
    Seat seat = 0;
    HostAddresses addresses;
  };

  Lease lease;
  bool first_start = false;
  If<format == 1, SegmentNumber> first_segment{};
  If<format == 1, SegmentNumber> end_segment{};
  If<format == 1, u64> copy_bytes_per_second{};
  If<format == 1, VoteMark> mark;
  If<format == 1, u32> shards{};
  If<format == 2, VaultDuties> vault;
  If<format == 2, std::vector<u16>> witnesses;
  u64 unsafe_history_bytes = 0;
  std::vector<AddedHost> added_hosts;
  If<format == 2, std::vector<WitnessContact>> witness_contacts;
};

template <Format format>
struct StoredDisk {
  LeasedDisk leases;
  Duration least_lease{};
  u16 order_bay = 0;
  u64 order_serial = 0;
  std::variant<Start, Kill, Wipe> order;
  Time ordered;
  u32 quick_restarts = 0;
  bool reads_slowly = false;
  bool is_unread = false;
  u32 slow_starts = 0;
  std::optional<Grant<format>> grant;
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

template <Format format>
struct StoredWarden {
  using Disk = StoredDisk<format>;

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
    If<format == 1, VoteMark> mark;
    If<format == 2, PublicKey> first_key{};
    std::optional<Epoch> passed_by;
    Time passed_at;
    bool outlived = false;
    bool copied = false;
  };
  struct VaultDisk {
    Disk disk;
    If<format == 1, u32> shard{};
    If<format == 1, bool> inherited{};
  };
  struct DoorBay {
    Disk disk;
    u16 door = 0;
    std::optional<Time> drain_ends;
  };

  Seat seat = 0;
  If<format == 1, SegmentNumber> shard_segments{};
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
  std::vector<VaultDisk> vaults;
  If<format == 1, u32> shard_count{};
  If<format == 1, std::vector<u32>> missing_shards;
  Incarnation last_vault_incarnation;
  If<format == 2, std::optional<u16>> last_vault_host;
  u64 vault_rebuilds = 0;
  If<format == 2, SegmentNumber> owed_below{};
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

}  // namespace keelhold::format1
