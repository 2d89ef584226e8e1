#include "cluster/signs_of_life.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <map>
#include <set>
#include <thread>

#include "cluster/plan.hpp"
#include "net/sockets.hpp"
#include "os/clock.hpp"

namespace keelhold {
namespace {

// Long enough for a lost first packet to be sent again, and for a process that was killed to end.
constexpr Duration patience = 2s;
constexpr Duration beat = 20ms;

// The genesis file has no warden's address, and no host that was added later. The other files may be missing.
std::set<Address> addresses_of(const Cluster& cluster, const ClusterDirectory& directory) {
  std::set<Address> all;
  const auto add_host = [&](const Address& peers) {
    all.insert({peers, {peers.ip, static_cast<u16>(peers.port - 1)}});  // and its agent: see pool_host()
  };
  for (const SeatAddresses& listed : cluster.addresses().list.seats) all.insert(listed.warden);
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const SeatCharter& charter = cluster.hosts_of(seat);
    for (const HostAddresses& host : charter.replica_hosts) add_host(host.peers);
    for (const Address& host : charter.vault_hosts) add_host(host);
    for (const HostAddresses& host : charter.entry_hosts()) all.insert(host.door);
    for (const HostAddresses& host : charter.door_hosts) add_host(host.peers);
    if (const auto config = load_warden_config(directory.warden_config(seat))) {
      all.insert(config->wardens.begin(), config->wardens.end());
      for (const PoolHost& host : config->settings.hosts) add_host(host.addresses.peers);
    }
  }
  if (const auto plan = load_plan(directory.plan())) {
    for (const SeatPlan& seat : plan->seats) all.insert(seat.warden);
  }
  return all;
}

std::set<Address> listening_among(const std::set<Address>& addresses) {
  std::map<Address, Descriptor> dialled;
  for (const Address& address : addresses) {
    if (auto socket = start_connecting(address)) dialled.emplace(address, std::move(*socket));
  }
  std::set<Address> listening;
  Clock clock;
  for (const Time end = clock.now() + patience; !dialled.empty() && clock.now() < end;) {
    std::this_thread::sleep_for(beat);
    std::erase_if(dialled, [&](const auto& dial) {
      pollfd state{.fd = dial.second.get(), .events = POLLOUT};
      if (::poll(&state, 1, 0) != 1) return false;
      // A listener that has hung up on a stranger is there all the same.
      int error = 0;
      socklen_t size = sizeof(error);
      ::getsockopt(state.fd, SOL_SOCKET, SO_ERROR, &error, &size);
      if (error == 0 || error == ECONNRESET || error == EPIPE) listening.insert(dial.first);
      return true;
    });
  }
  return listening;
}

}  // namespace

Expected<> check_silent(const Cluster& cluster, const ClusterDirectory& directory) {
  const std::set<Address> all = addresses_of(cluster, directory);
  if (listening_among(all).empty()) return {};
  std::this_thread::sleep_for(patience);
  const std::set<Address> listening = listening_among(all);
  if (listening.empty()) return {};
  return failure(
      "the old cluster still answers at {} of its addresses, such as {}: stop its wardens, agents and "
      "replicas, "
      "or cut their machines off for good, and copy the disks again",
      listening.size(), to_string(*listening.begin()));
}

}  // namespace keelhold
