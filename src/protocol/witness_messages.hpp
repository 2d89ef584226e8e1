#pragma once

// Between a replica and a witness: a process on another host of its seat, which keeps a copy of the replica's
// votes. The copy is a list of pieces, a whole and then deltas, and the witness reads none of them.

#include "protocol/lease.hpp"

namespace keelhold {

using HostId = u16;  // a host's place in its warden's configuration

struct WitnessLimits {
  // A vote leaves once this many witnesses have synced its record.
  static constexpr std::size_t write_quorum = 2;
  // A replica has at least one more, if its seat has the hosts.
  static constexpr std::size_t max_witnesses = 4;
  // Of a copy's pieces together. The longest whole, of two epochs at 16 seats, has about 700 KiB.
  static constexpr std::size_t copy_bytes = 1 * mib;
  // With this many deltas of a page each, a usual copy fits the room that a witness writes ahead.
  static constexpr std::size_t copy_pieces = 28;
  static constexpr std::size_t message_bytes = copy_bytes + 1 * kib;
  // A witness keeps one copy for each of a seat's replica bays.
  static constexpr std::size_t replica_bays = 128;
};

struct WitnessContact {
  HostId host = 0;
  Address address;
  PublicKey key{};  // the host's own, which its agent has too

  bool operator==(const WitnessContact&) const = default;
};

enum class WitnessReach : u8 {
  awaited,  // the process has only just begun to dial
  reached,
  unreached,  // for some seconds
};
constexpr WitnessReach highest(WitnessReach /*reach*/) {
  return WitnessReach::unreached;
}

// What a replica says of one of its witnesses.
struct WitnessStatus {
  WitnessContact contact;
  WitnessReach reach = WitnessReach::awaited;
};

// One making of an incarnation. A warden with an old state may use a number twice, but no two processes have
// one key.
struct VoterId {
  Incarnation incarnation;
  PublicKey first_key{};  // of its first process; zero for a seat's first incarnation

  bool operator==(const VoterId&) const = default;
};

// What a replica shows in the handshake.
struct WitnessHello {
  Lease lease;
  PublicKey first_key{};
};

// One is under way at a time. A connection's first is a whole.
struct StorePiece {
  u64 serial = 0;
  // For a delta, the serial of the piece that it extends. Nothing for a whole, which replaces the copy.
  std::optional<u64> base;
  Bytes piece;
  Since<3, bool> is_sure;  // its writer knows every vote that its incarnation has cast
};

// A witness's first message. No write of an earlier connection can follow it.
struct ShownCopy {
  std::vector<Bytes> pieces;  // none if it has no copy of this voter's
  // A sure process has written to this copy since the witness started. So it is from no snapshot.
  Since<3, bool> is_marked;
};

// The piece is synced.
struct PieceStored {
  u64 serial = 0;
};

using FromWitness = std::variant<ShownCopy, PieceStored>;

struct CopyOwner {
  VoterId voter;
  Address bay;  // where that bay's replica listens for peers
  // Shows a warden that it has made this incarnation. Nothing in the empty copy of a seat's first.
  std::optional<Lease> lease;
};

// From a witness to its agent, and on to the warden.
struct WitnessReport {
  static constexpr std::size_t max_owners = 16;

  std::string trouble;            // empty while it serves
  std::vector<CopyOwner> owners;  // the latest incarnations first
};

// A replica's connections to its witnesses. Sending never blocks, and no call raises an event before it
// returns.
class WitnessLinks {
 public:
  virtual ~WitnessLinks() = default;

  // The new connection counts only if the contact's key is proved. An earlier one with that index ends at
  // once if it is to another contact, and otherwise no later than when the new one is up.
  virtual void dial(std::size_t index, const WitnessContact& contact, const WitnessHello& hello) = 0;
  virtual void send(std::size_t index, const StorePiece& message) = 0;
};

// Unless the configuration says otherwise, a witness listens on the port before its agent's.
constexpr Address witness_address_beside(const Address& agent) {
  return {agent.ip, static_cast<u16>(agent.port - 1)};
}

// The witnesses of a seat's first incarnation, which runs on host 0. Nobody chooses them, so that `join` can
// write their first copies.
std::vector<HostId> founding_witnesses(const SeatCharter& charter);

}  // namespace keelhold
