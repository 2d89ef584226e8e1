#include "door/shell/shell.hpp"

namespace keelhold {
namespace {

// A door has one thread for its logic, and more than this many for connections would only wait for that.
constexpr std::size_t connection_threads_max = 4;
constexpr std::size_t cores_per_connection_thread = 4;
// With two connections each, 60,000 gateways fit into three doors.
constexpr std::size_t connections_max = 40'000;

}  // namespace

DoorShell::DoorShell(int argc, char** argv) : process_(LeasedProcess::start(Role::door, argc, argv)) {
  const Identity& identity = process_->identity();
  // By default the agent keeps one of the host's cores from this process.
  const DoorLimits limits{
      .threads = std::clamp<std::size_t>((available_cores() + 1) / cores_per_connection_thread, 1,
                                         connection_threads_max),
      .connections = connections_max};
  auto server = DoorServer::open(process_->loop(), identity.lease.terms.addresses.door, identity.key, limits);
  if (!server) process_->loop().halt(server.error());
  server_ = std::move(*server);
}

void DoorShell::run(Door& door, PeerLogic& peer_logic, CallerLogic& caller_logic,
                    const std::function<DoorReport()>& report) {
  process_->mesh().start(peer_logic);
  server_->start(caller_logic, [&](const PublicKey& key) { return door.member_of(key); });
  process_->run({.poll = [&] { return peer_logic.poll(); },
                 .report = report,
                 .on_drain = [&](const Drain& drain) { door.drain(drain); }});
}

}  // namespace keelhold
