#pragma once

// Delegations and lists of addresses for a TestCluster, with every key behind them.

#include "fakes/test_cluster.hpp"

namespace keelhold::fakes {

inline SigningKey officer_key(u64 number) {
  return test_key("officer", number);
}

// Any two of the officers `number` to `number` + 2, so each dismisses one and appoints one.
inline Delegation delegation(u64 number, const SigningKey& clerk = test_key("later clerk")) {
  Delegation made{number, {}, 2, clerk.public_key()};
  for (u64 officer = number; officer < number + 3; ++officer)
    made.officers.push_back(officer_key(officer).public_key());
  return made;
}

inline std::vector<OperatorSignature> root_signs(const Cluster& cluster, const Digest& subject) {
  std::vector<OperatorSignature> signatures;
  for (u16 index = 0; index < cluster.genesis().operator_threshold; ++index)
    signatures.push_back({index, cluster.sign(TestCluster::operator_key(index), subject)});
  return signatures;
}

inline DelegationRequest request_for(const Cluster& cluster, const Delegation& next) {
  return {next, root_signs(cluster, digest_of(next))};
}

// A numbered or a stop command. `under` is none, or one that delegation() made.
template <class Command>
Request request_under(const TestCluster& keys, const Delegation& under, const Command& command) {
  if (under.number == 0) return keys.request(command);
  DelegatedRequest request{{under, command}};
  for (u16 index = 0; index < under.threshold; ++index)
    request.signatures.push_back(
        {index, keys.cluster().sign(officer_key(under.number + index), digest_of(request.command))});
  return request;
}

// Every host of the genesis file, with ports that are `number` times 100 higher.
inline SignedAddressList address_list(const Cluster& cluster, u64 number) {
  const auto moved = [&](std::vector<HostAddresses> hosts) {
    for (HostAddresses& host : hosts) {
      host.peers.port += static_cast<u16>(100 * number);
      host.door.port += static_cast<u16>(100 * number);
    }
    return hosts;
  };
  AddressList list{number};
  for (const SeatCharter& seat : cluster.genesis().seats)
    list.seats.push_back({{}, moved(seat.replica_hosts), seat.vault_hosts, moved(seat.door_hosts)});
  return {list, root_signs(cluster, digest_of(list))};
}

}  // namespace keelhold::fakes
