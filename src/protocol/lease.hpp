#pragma once

#include "protocol/genesis.hpp"

namespace keelhold {

// Only a replica's signature counts as a vote or a reply, and only a vault's as a vault's word. A door's
// lease lets it link to replicas and write one lane, and nothing else. So test for the role that is meant,
// never for "not the other one".
enum class Role : u8 { replica, vault, door };
constexpr Role highest(Role /*role*/) {
  return Role::door;
}

// Whether processes in these roles are linked in the mesh. A door speaks to replicas alone.
constexpr bool may_link(Role one, Role other) {
  return (one != Role::door || other == Role::replica) && (other != Role::door || one == Role::replica);
}

std::string_view name_of(Role role);
std::optional<Role> role_named(std::string_view name);

struct LeaseTerms {
  static constexpr std::string_view domain = "keelhold/lease";

  Seat seat = 0;
  Role role = Role::replica;
  u8 slot = 0;              // the lane that a door writes, from 1; else 0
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

// Whether the slot suits the role. A lease that fails this is void, whoever signed it.
bool has_valid_slot(const LeaseTerms& terms);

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
