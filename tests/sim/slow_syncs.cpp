#include "sim/slow_syncs.hpp"

namespace keelhold::sim {

SlowSyncs::SlowSyncs(World& world) : world_(world), next_on_peer_send_(world.stage.network.on_peer_send) {
  world.stage.network.on_peer_send = [this](const FakeNode& from, const PeerMessage& message) {
    if (const auto* attestation = active_ ? as<Attestation>(message) : nullptr)
      on_attested(from.lease(), *attestation);
    next_on_peer_send_(from, message);
  };
}

void SlowSyncs::on_attested(const Lease& sender, const Attestation& attestation) {
  Height& newest = attested_[sender.terms.key];
  if (attestation.header.height <= newest) return;
  newest = attestation.header.height;
  Random& random = world_.stage.random();
  if (!random.per_mille(attestation.header.epoch != attestation.block.epoch ? 300 : 2)) return;
  for (const SeatMachines::Room& room : world_.seats[sender.terms.seat]->rooms()) {
    if (room.process() == nullptr || room.process()->lease() != sender) continue;
    room.process()->runtime().stall_log(random.between(50ms, 1s));
    world_.stage.count("slow syncs");
  }
}

}  // namespace keelhold::sim
