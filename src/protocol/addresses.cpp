#include "protocol/addresses.hpp"

#include "protocol/request.hpp"

namespace keelhold {

bool is_authentic(const Cluster& cluster, const SignedAddressList& addresses) {
  const auto fits = [](const SeatAddresses& listed, const SeatCharter& founded) {
    return listed.door_hosts.empty() != founded.has_doors();
  };
  return addresses.list.number > 0 && encoded_size(addresses) <= SignedAddressList::max_bytes &&
         std::ranges::equal(addresses.list.seats, cluster.genesis().seats, fits) &&
         is_signed_by_operators(cluster, digest_of(addresses.list), addresses.signatures);
}

bool learn(const Cluster& cluster, SignedAddressList& known, const SignedAddressList& shown) {
  if (shown.list.number <= known.list.number) return true;
  if (!is_authentic(cluster, shown)) return false;
  known = shown;
  return true;
}

}  // namespace keelhold
