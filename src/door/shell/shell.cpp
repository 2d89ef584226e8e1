#include "door/shell/shell.hpp"

#include "consensus/clock_slots.hpp"

namespace keelhold {
namespace {

// A door has one thread for its logic, and more than this many for connections would only wait for that.
constexpr std::size_t connection_threads_max = 4;
constexpr std::size_t cores_per_connection_thread = 4;
// With two connections each, 60,000 gateways fit into three doors.
constexpr std::size_t connections_max = 40'000;

std::size_t threads_for(std::size_t cores, std::size_t doors) {
  return std::clamp<std::size_t>(std::min(cores / cores_per_connection_thread, cores / doors), 1,
                                 connection_threads_max);
}

// Each thread is woken twice in every slot, whatever it carries, so doors that share a machine divide its
// cores. Half of the bays are for successors. See journal/cost-of-a-transfer.md.
std::size_t doors_on_machine(const Cluster& cluster, const Address& own) {
  const auto machine_of = [](const Address& address) {
    return address.ip.is_loopback() ? IpAddress() : address.ip;
  };
  std::size_t bays = 0;
  for (const SeatCharter& seat : cluster.genesis().seats) {
    for (const HostAddresses& bay : seat.door_hosts) bays += machine_of(bay.door) == machine_of(own) ? 1 : 0;
  }
  return std::max<std::size_t>(bays / 2, 1);
}

}  // namespace

DoorShell::DoorShell(int argc, char** argv) : process_(LeasedProcess::start(Role::door, argc, argv)) {
  const Identity& identity = process_->identity();
  // By default the agent keeps one of the host's cores from this process.
  const std::size_t cores = available_cores() + 1;
  const DoorLimits limits{
      .threads =
          threads_for(cores, doors_on_machine(process_->cluster(), identity.lease.terms.addresses.door)),
      .handshake_threads = threads_for(cores, 1),
      .connections = connections_max,
      .slot = ClockSlots(process_->cluster()).length()};
  auto server = DoorServer::open(process_->loop(), identity.lease.terms.addresses.door, identity.key, limits);
  if (!server) process_->loop().halt(server.error());
  server_ = std::move(*server);
}

void DoorShell::run(Door& door, PeerLogic& peer_logic, CallerLogic& caller_logic,
                    const std::function<DoorReport()>& report) {
  door.publish(process_->grant().addresses.value);
  process_->mesh().start(peer_logic);
  server_->start(caller_logic, [&](const PublicKey& key) { return door.member_of(key); });
  process_->run({.poll = [&] { return peer_logic.poll(); },
                 .report = report,
                 .on_drain = [&](const Drain& drain) { door.drain(drain); }});
}

}  // namespace keelhold
