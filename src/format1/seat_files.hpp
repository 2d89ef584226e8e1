#pragma once

// What a warden and its agents kept in their homes in formats 1 and 2. Each reader fails if a file cannot be
// read, or is not of that format. It gives nothing for a file that is missing, or whose two copies are both
// damaged.

#include "base/files.hpp"
#include "format1/records.hpp"

namespace keelhold::format1 {

struct Place {
  u16 host = 0;
  u16 bay = 0;
};

struct LeasedDisk {
  Incarnation incarnation;
  Place place;
  Time created;
  bool leased = false;
  std::string variant;
  Time first_leased;
  Time leased_until;
  Duration leases_span{};
};

struct WipedDisk {
  Duration exposure{};
  Time harmless_at;
};

// Of the processes of one role.
struct RoleCounters {
  Incarnation last_incarnation;
  u64 rebuilds = 0;
};

// As much of a warden's state as outlasts an upgrade.
struct WardenState {
  u64 last_serial = 0;
  u64 generation = 0;
  Term term = 0;
  SignedWardenList wardens;
  std::optional<Time> announced;
  bool has_regained_history = false;
  std::vector<Place> own_bays;
  std::vector<LeasedDisk> replicas;
  Incarnation seated;
  Incarnation last_incarnation;
  u64 rebuilds = 0;
  u64 resumes = 0;
  RoleCounters vaults;
  std::optional<u16> last_vault_host;  // whose store the seat used. Format 1 had no stores
  RoleCounters doors;
  std::vector<WipedDisk> wiped;
  u64 crashes = 0;
  Time latest_lease_start;
  std::optional<Time> postdated_until;
};

Expected<std::optional<WardenState>> read_warden_state(Files& home, Format format = 1);

// The term of the warden whose state an agent last witnessed, and the replacements that this knew of.
struct WitnessedWardens {
  Term term = 0;
  SignedWardenList wardens;
};

Expected<std::optional<WitnessedWardens>> read_witnessed_wardens(Files& home);

// From a warden's home, or an agent's copy. Nothing if the home does not say, as when an agent had no room
// for it.
Expected<std::optional<WardenState>> read_known_state(Files& home, const Digest& cluster, Format format);

// The latest incarnation that this state shows to fill the seat, or else zero.
Expected<Incarnation> read_seated(Files& home, const Digest& cluster, Format format = 1);

// How far the replica in one bay had reported its votes to reach.
struct BayMark {
  Place place;
  Incarnation incarnation;
  VoteMark mark;
};

// From a warden's home or an agent's. Format 2 has none.
Expected<std::vector<BayMark>> read_marks(Files& home);

}  // namespace keelhold::format1
