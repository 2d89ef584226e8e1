#include "sim/held_seats.hpp"

namespace keelhold::sim {
namespace {

Identity forge_identity(Stage& stage, LeaseTerms terms) {
  const SigningKey key(stage.random().bytes<32>());
  terms.key = key.public_key();
  return {key, grant_lease(stage.cluster(), TestCluster::warden_key(terms.seat), terms)};
}

}  // namespace

HeldSeats::HeldSeats(World& of) : world(of), stage(of.stage), random(stage.random()) {
  for (Seat seat = 0; seat < world.seats.size(); ++seat) honest.set(seat);
  // Seat 0 leads first.
  const std::size_t f = stage.cluster().f();
  seats = random.percent(50) ? draw(honest, f) : draw(SeatBits(honest).reset(0), f - 1).set(0);
  honest &= ~seats;
}

void HeldSeats::overhear(Seat from, const PeerMessage& message) {
  if (!honest[from]) return;
  if (const auto* attestation = as<Attestation>(message)) {
    executed[from] = std::max(executed[from], attestation->header.height);
    if (attestation->header.epoch > epoch) {
      epoch = attestation->header.epoch;
      view = {};
      executed_tips.clear();
      summaries.clear();
    }
    if (attestation->block.epoch == epoch) raise_tips(executed_tips, attestation->block.tips);
  } else if (const auto* summary = as<SharedSummary>(message)) {
    if ((*summary)->summary.epoch == epoch) summaries[from] = *summary;
  } else if (const auto* progress = as<Progress>(message)) {
    if (progress->epoch == epoch) view = std::max(view, progress->view);
  } else if (is<Proposal>(message)) {
    leader = from;
  }
}

std::vector<Process*> HeldSeats::replicas() const {
  std::vector<Process*> held;
  for (const auto& seat : world.seats) {
    const auto room = seats[seat->seat()] ? seat->incumbent() : std::nullopt;
    if (room && room->process() != nullptr && stage.watch.is_stolen(room->process()->lease()))
      held.push_back(room->process());
  }
  return held;
}

SeatBits HeldSeats::draw(SeatBits among, std::size_t count) {
  while (among.count() > count) among.reset(random.below(world.seats.size()));
  return among;
}

SharedSummary HeldSeats::sign_summary(const Identity& author, Epoch of, std::vector<LaneAck> lanes,
                                      Duration clock_ahead) {
  Summary summary{of, ++last_serial_, stage.now() + clock_ahead, std::move(lanes)};
  const Endorsement endorsement = author.endorse(stage.cluster(), digest_of(summary));
  return std::make_shared<const SignedSummary>(std::move(summary), endorsement);
}

void tell(FakeNode& from, SeatBits seats, const PeerMessage& message) {
  std::vector<PeerId> peers = from.peers();
  std::erase_if(peers, [&](PeerId peer) {
    const FakeNode* to = from.peer(peer);
    return to == nullptr || to->lease().terms.role != Role::replica || !seats[to->lease().terms.seat];
  });
  if (!peers.empty()) from.send(peers, message);
}

ForgedProcess::ForgedProcess(Stage& stage, const LeaseTerms& terms)
    : identity(forge_identity(stage, terms)),
      runtime(stage.scheduler),
      node(stage.network, runtime, site_of(terms.seat, 0)) {
  stage.watch.note_stolen(identity.lease);
  node.join_mesh(identity.lease, *this);
}

LaneForger::LaneForger(const Lease& lease)
    : end_{{lease.terms.seat, lease.terms.slot}, {lease.terms.number, 1000}} {}

SharedBatch LaneForger::append(Epoch epoch, const std::vector<Request>& requests) {
  if (std::exchange(epoch_, epoch) != epoch) end_ = {end_.lane, end_.run};
  SharedBatch batch = make_batch(header_after(epoch, end_), requests);
  end_ = batch->tip();
  return batch;
}

u64 LaneForger::unexecuted(const HeldSeats& held) const {
  if (epoch_ != held.epoch) return 0;
  return end_.number - std::min(end_.number, tip_in(held.executed_tips, end_.lane).number_in(end_.run));
}

}  // namespace keelhold::sim
