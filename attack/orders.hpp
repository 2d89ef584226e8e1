#pragma once

// Between `keelhold attack` and the back door of a drill image.

#include "protocol/control_messages.hpp"
#include "protocol/ordering_messages.hpp"
#include "protocol/result.hpp"

namespace keelhold::attack {

// The back door listens beside the mesh, and only to the cluster's operators.
constexpr Address back_door_of(Address peers) {
  constexpr u16 port_bit = 0x4000;
  return {peers.ip, static_cast<u16>(peers.port ^ port_bit)};
}

struct StolenKey {
  KeySeed seed{};
  Lease lease;
};

struct DecidedBlock {
  Proposal proposal;
  Roster roster;  // of its epoch; empty if that was not seen
};

// The header of a checkpoint that was left on a disk, and the false result that it vouches for.
struct ForgedHeader {
  BlockHeader header;
  Result result;
  std::optional<Endorsement> collected;  // from the clean process that was resumed there
};

// What an attack takes along from a replica, besides its key.
struct Recording {
  std::vector<DecidedBlock> decided;
  std::optional<ForgedHeader> forged;
};

// A replica obeys once it votes, a door once it serves, a vault at once. A later order replaces an earlier
// one.
struct TakeOver {
  std::string kind;
};

// What colluding seats know of each other.
struct Briefing {
  std::vector<Seat> hostile;
  std::vector<StolenKey> keys;        // of every replica that was ever held
  std::vector<Recording> recordings;  // of the last few, the newest last
};

// The replica stays honest, but follows the textbook design that this defence replaces.
struct GoWithout {
  std::string defence;
};

using Order = std::variant<TakeOver, Briefing, GoWithout>;

struct Tally {
  std::string act;
  u64 count = 0;
};

// Sent on a beat, whether the process is taken over or not.
struct Sighting {
  Lease lease;
  std::optional<ReplicaReport> replica;
  std::optional<DoorReport> door;
  std::vector<Address> vaults;  // of its own seat
  std::string goes_without;

  // Once it is taken over.
  std::string kind;
  std::optional<KeySeed> key;
  std::vector<Tally> acts;
  Recording recording;

  bool is_voting() const { return replica && replica->phase == ReplicaPhase::voting; }
};

}  // namespace keelhold::attack
