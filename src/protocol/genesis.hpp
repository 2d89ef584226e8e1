#pragma once

#include "base/hash.hpp"
#include "base/ids.hpp"
#include "base/signature.hpp"
#include "base/time.hpp"
#include "protocol/wardens.hpp"

namespace keelhold {

struct Address {
  u32 ip = 0;  // IPv4, in host byte order
  u16 port = 0;

  auto operator<=>(const Address&) const = default;
};

std::string ip_to_string(u32 ip);
std::string to_string(const Address& address);

// Where a replica or a vault shard listens when it runs on one host.
struct HostAddresses {
  Address peers;
  Address door;  // unused by a vault

  auto operator<=>(const HostAddresses&) const = default;
};

struct SeatCharter {
  PublicKey warden{};
  // Enough to find the seat with nothing else in hand. Hosts added later are learned from leases.
  std::vector<HostAddresses> replica_hosts;
  std::vector<Address> vault_hosts;
};

// The ledger before its first journal entry: account k belongs to institution k % institutions and holds
// `balance`; gateway g belongs to g % institutions.
struct Opening {
  u64 accounts = 0;
  u32 gateways = 0;
  u32 institutions = 0;
  Amount balance = 0;
};

// Where the ledger of a recovered cluster comes from. The operators who approve its first images sign this
// too.
struct Descent {
  Digest origin{};  // the id of the cluster in which the ledger began
  Digest parent{};  // the id of the cluster that was lost
  Digest ledger{};  // of the manifest of its pages
  Time time;        // of its last block
  u64 journal_size = 0;
  Digest journal_root{};
  u64 proved_size = 0;          // the entries below this are the parent's, whatever f seats may claim
  std::vector<Seat> survivors;  // whose logs were read
  std::optional<Seat> trusted;  // believed without proof
};

// The root of all trust. The genesis file is this value's canonical encoding.
struct Genesis {
  static constexpr std::string_view domain = "keelhold/genesis/1";

  Digest salt{};
  std::vector<SeatCharter> seats;
  std::vector<PublicKey> operators;
  u16 operator_threshold = 0;
  Opening opening;
  Duration max_lease{};         // a longer lease is void, whoever signed it
  Duration min_handover_gap{};  // between two handovers of one seat
  u8 segment_bits = 0;          // a segment has 2^segment_bits entries
  // A block is a checkpoint once this many blocks, or operations, have been executed since the last.
  u64 checkpoint_blocks = 0;
  u64 checkpoint_operations = 0;
  Digest gateway_keys{};  // SHA-256 of the encoded list of the opening's gateways' keys
  // May bring signed orders to a door and read the journal, so that no operator's key need be online.
  PublicKey clerk{};
  std::optional<Descent> descent;
};

// A genesis that has been checked, and what follows from it. Immutable, so any thread may use it.
class Cluster {
 public:
  static Expected<Cluster> from(Genesis genesis, SignedWardenList wardens = {});

  const Genesis& genesis() const { return genesis_; }
  const Digest& id() const { return id_; }
  // A recovery makes another cluster of the same ledger.
  const Digest& ledger_id() const { return genesis_.descent ? genesis_.descent->origin : id_; }
  // What was known at the start. A Verifier learns of later replacements.
  const SignedWardenList& wardens() const { return wardens_; }

  Seat seats() const { return static_cast<Seat>(genesis_.seats.size()); }
  std::size_t f() const { return (genesis_.seats.size() - 1) / 3; }
  // f + 1 seats include an honest one.
  std::size_t weak_quorum() const { return f() + 1; }
  // Two sets of 2f + 1 seats share an honest one.
  std::size_t quorum() const { return 2 * f() + 1; }
  u64 segment_entries() const { return u64{1} << genesis_.segment_bits; }

  // Every signature covers the cluster's id and a digest_of(), so it means nothing anywhere else.
  Signature sign(const SigningKey& key, const Digest& subject) const;
  bool verify(const PublicKey& key, const Digest& subject, const Signature& signature) const;

 private:
  explicit Cluster(Genesis genesis) : genesis_(std::move(genesis)), id_(digest_of(genesis_)) {}

  std::array<u8, 64> signed_bytes(const Digest& subject) const;

  Genesis genesis_;
  Digest id_;
  SignedWardenList wardens_;
};

}  // namespace keelhold
