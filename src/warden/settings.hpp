#pragma once

#include "protocol/agent_messages.hpp"

namespace keelhold {

// One machine of a seat's pool.
struct PoolHost {
  std::string name;
  Role role = Role::replica;
  HostAddresses addresses;  // of bay 0; bay k's ports are k higher
  Bay bays = 1;
  PublicKey key{};  // its agent's, by which the warden's state knows it under another name
  Address witness;  // unused on a door host

  HostAddresses addresses_of(Bay bay) const;
};

struct Place {
  HostId host = 0;
  Bay bay = 0;

  auto operator<=>(const Place&) const = default;
};

struct WardenSettings {
  Seat seat = 0;
  // Hosts may be added at the end, never removed or reordered: the warden's state names them by number.
  std::vector<PoolHost> hosts;

  // All wardens of a cluster share these two, and need no other agreement.
  Duration period = 16min;
  Time origin;  // seat s has its first turn (s + 1) / seats of a period after this

  // Kills a replica before its successor starts. That gets an intruder out a second or two sooner: at peak
  // the successor voted after 1.1 s, against 2.2 s. It is off because the empty seat uses up one of the f
  // faults: with another seat silent, answers stopped for 1,417 ms, against 99 ms. Turn it on only to compare
  // the two orders. See journal/successor-first.md.
  bool kill_first = false;

  // The seat's vault hosts all reach one store, so the vault changes hosts each period, which leaves an
  // intruder less to build on. It is off because that needs a shared mount or a bucket: each vault host then
  // has a store and a vault of its own. Turn it on if there is one. See journal/write-once-history.md.
  bool shared_store = false;
  u64 scrub_bytes_per_second = 20'000'000;  // of journal; 0 is no scrub

  // The seat's doors refuse transfers while its replica keeps more history than this, for want of vaults. The
  // default is five hours at 30,000 transfers a second, and 0 is no limit.
  u64 unsafe_history_bytes = 50'000'000'000;

  u16 doors = 0;  // how many to keep running on the door hosts

  // Each replica and door host is replaced after use, so whoever has escaped a sandbox loses that host too.
  // It is off because only the operators can make machines. Turn it on, with `recycler_key`, wherever a
  // program can. See Recycling, and journal/a-fresh-host-for-every-rebuild.md.
  bool fresh_hosts = false;

  // Where the first incarnation's disk, and the first history, are put before the warden ever runs.
  Place first_replica_place() const;
  HostId first_vault_host() const;

  // The replica bay whose process listens for peers there.
  std::optional<Place> replica_place_at(const Address& peers) const;

  // For a door's or a replica's lease. The door hosts' bays are numbered from 1; all others have 0.
  u8 slot_of(Place place) const;
};

// Refuses settings that cannot keep the promise of a rebuild every 20 minutes, and says why.
Expected<> check_settings(const Cluster& cluster, const WardenSettings& settings);
Expected<> check_period(Duration period, Seat seats);

}  // namespace keelhold
