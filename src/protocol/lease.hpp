#pragma once

#include "protocol/genesis.hpp"

namespace keelhold {

enum class Role : u8 { replica, vault };
constexpr Role highest(Role /*role*/) {
  return Role::vault;
}

struct LeaseTerms {
  static constexpr std::string_view domain = "keelhold/lease";

  Seat seat = 0;
  Role role = Role::replica;
  Incarnation incarnation;  // names the disk; a restart on the same disk keeps it
  u64 number = 0;           // rises with each of the warden's grants, whatever its clock does
  PublicKey key{};          // made at this process's start and never stored
  Digest image{};
  HostAddresses addresses;
  Time starts;  // when it was signed, by the warden's clock
  Time expires;
  SignedWardenList wardens;  // the newest that the warden knew; it names that warden too

  bool operator==(const LeaseTerms&) const = default;
};

// A warden's word that one process speaks for its seat until a set time. It is never renewed.
struct Lease {
  LeaseTerms terms;
  Signature signature{};

  bool operator==(const Lease&) const = default;
};

Lease grant_lease(const Cluster& cluster, const SigningKey& warden, const LeaseTerms& terms);

// Says nothing about the warden, or its signature: Verifier checks those.
bool is_live(const Cluster& cluster, const Lease& lease, Time now);

// Of two leases for one seat and role. Their dates cannot tell, because the warden's clock may have been
// wrong.
bool is_older(const Lease& one, const Lease& other);

// A process's signature, with all that is needed to check it from the genesis file alone.
struct Endorsement {
  Lease lease;
  Signature signature{};

  Seat seat() const { return lease.terms.seat; }
  bool operator==(const Endorsement&) const = default;
};

// A running process's key, and the lease that gives it weight.
struct Identity {
  SigningKey key;
  Lease lease;

  Seat seat() const { return lease.terms.seat; }
  Incarnation incarnation() const { return lease.terms.incarnation; }
  Endorsement endorse(const Cluster& cluster, const Digest& subject) const {
    return {lease, cluster.sign(key, subject)};
  }
};

}  // namespace keelhold
