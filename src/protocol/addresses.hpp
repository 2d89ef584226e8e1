#pragma once

// Where the cluster is. The genesis file says where it began, and the root signs a list whenever it moves.
//
// Wardens pass the newest list to each other, to their agents and to their doors, and doors pass it to
// gateways. It gives nobody a right: whoever answers at an address must still show a lease. But agents let
// their sandboxed processes connect there, so no single seat may write it.

#include "base/ip_address.hpp"
#include "base/versioned.hpp"
#include "protocol/wardens.hpp"

namespace keelhold {

struct Address {
  IpAddress ip;
  u16 port = 0;

  auto operator<=>(const Address&) const = default;
};

std::string to_string(const Address& address);

// Where a replica, a door or a vault listens when it runs on one host.
struct HostAddresses {
  Address peers;
  Address door;  // unused by a vault

  auto operator<=>(const HostAddresses&) const = default;
};

// The hosts are as in a SeatCharter.
struct SeatAddresses {
  Address warden;
  std::vector<HostAddresses> replica_hosts;
  std::vector<Address> vault_hosts;
  std::vector<HostAddresses> door_hosts;

  bool operator==(const SeatAddresses&) const = default;

  // Where gateways and tools look for this seat.
  const std::vector<HostAddresses>& entry_hosts() const {
    return door_hosts.empty() ? replica_hosts : door_hosts;
  }
};

struct AddressList {
  static constexpr std::string_view domain = "keelhold/address-list";

  u64 number = 0;  // any higher one takes its place; 0 is no list, and has no seats
  std::vector<SeatAddresses> seats;

  bool operator==(const AddressList&) const = default;
};

struct SignedAddressList {
  static constexpr codec::Version since_version = 5;
  // It travels in a grant.
  static constexpr std::size_t max_bytes = 40 * kib;

  AddressList list;
  std::vector<OperatorSignature> signatures;  // the root's, by increasing index

  bool operator==(const SignedAddressList&) const = default;
};

// It has a number and every seat, gives doors to just those that were founded with doors, is short enough,
// and is signed by the root.
bool is_authentic(const Cluster& cluster, const SignedAddressList& addresses);

// Puts `shown` in the place of `known` if it is newer. False if it claims to be, and is not authentic.
bool learn(const Cluster& cluster, SignedAddressList& known, const SignedAddressList& shown);

}  // namespace keelhold
