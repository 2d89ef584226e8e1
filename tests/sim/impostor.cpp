#include "sim/impostor.hpp"

#include "consensus/ordering.hpp"

namespace keelhold::sim {
namespace {

CheckpointName name_of(const Manifest& manifest) {
  return {manifest.height, digest_of(manifest)};
}

}  // namespace

Conspiracy::Conspiracy(World& world)
    : loot(world.stage), forger(world.stage, loot), gateway(world, world.plan.shape.opening.gateways - 1) {}

Impostor::Impostor(Stage& stage, Conspiracy& conspiracy, const Identity& identity, Site site,
                   Abilities abilities)
    : stage_(stage),
      random_(stage.random()),
      conspiracy_(conspiracy),
      loot_(conspiracy.loot),
      forger_(conspiracy.forger),
      identity_(identity),
      abilities_(abilities),
      runtime_(stage.scheduler),
      node_(stage.network, runtime_, site) {
  node_.join_mesh(identity_.lease, *this);
}

bool Impostor::speaks_for(const Lease& sender, const PeerMessage& message) const {
  const auto* ordering = std::get_if<OrderingMessage>(&message);
  if (!abilities_.changes_views || ordering == nullptr || sender.terms.key != lease().terms.key) return false;
  return std::holds_alternative<NewView>(*ordering) || epoch_of(*ordering) < stage_.watch.newest()->epoch;
}

void Impostor::on_peer_up(PeerId peer, const Lease& lease) {
  if (lease.terms.role == Role::replica) replicas_[peer] = lease;
}

void Impostor::on_peer_message(PeerId peer, PeerMessage message) {
  if (const auto* change = as<SignedViewChange>(message); change != nullptr && abilities_.changes_views)
    on_view_change(change->change);
  // It serves its forgeries to whoever falls for them.
  if (const auto* fetch = as<FetchBatches>(message)) {
    const auto found = loot_.batches.find(fetch->tip.digest);
    if (found != loot_.batches.end()) node_.send_to(peer, OrderingMessage(found->second));
  }
  const std::optional<FalseState>& state = conspiracy_.false_state;
  if (!state) return;
  const CheckpointName name = name_of(state->manifest);
  if (const auto* fetch = as<FetchManifest>(message); fetch != nullptr && fetch->checkpoint == name)
    node_.send_to(peer, RecoveryMessage(state->manifest));
  // Under a true checkpoint's name too.
  if (const auto* fetch = as<FetchPiece>(message); fetch != nullptr && abilities_.claims)
    node_.send_to(peer, RecoveryMessage(Piece{fetch->checkpoint, fetch->index, encode(state->pages)}));
}

void Impostor::step(const Audience& audience) {
  for (const auto& [peer, replica] : replicas_) {
    if (stage_.watch.is_stolen(replica)) continue;
    if (const auto& state = conspiracy_.false_state; state && abilities_.claims) {
      node_.send_to(
          peer, RecoveryMessage(Standing{stage_.now(), state->header.height, {name_of(state->manifest)}}));
      stage_.count("false checkpoints offered");
    }
    for (const Progress& position : loot_.positions_of(replica)) {
      const EpochTerms& terms = loot_.epochs.at(position.epoch).terms;
      if (abilities_.changes_views) change_view(peer, terms, position);
      if (abilities_.claims) claim(peer, position);
      if (position.epoch == stage_.watch.newest()->epoch && !audience(replica)) continue;
      if (abilities_.proposes && position.in_view && terms.leader_of(position.view) == identity_.seat())
        propose(peer, position);
      for (const Ballot& ballot : loot_.fresh_ballots) {
        if (abilities_.votes && ballot.epoch == position.epoch) vote(peer, ballot);
      }
    }
  }
  if (abilities_.forks_its_lane && random_.percent(30)) fork_lane();
}

void Impostor::change_view(PeerId peer, const EpochTerms& terms, const Progress& position) {
  View view = position.view + (position.in_view ? 1 : 0);
  while (terms.leader_of(view) != identity_.seat()) ++view;
  node_.send_to(peer,
                OrderingMessage(Progress{terms.epoch, position.view, false, view + 1, position.decided}));
  // A replica checks only so many signatures a second for each seat.
  if (random_.percent(15)) start_view({&peer, 1}, terms.epoch, view, position.decided);
}

// Replicas wait only milliseconds for a NewView, so this cannot be left to the next step.
void Impostor::on_view_change(const ViewChange& change) {
  std::vector<PeerId> waiting;
  Height lowest{~u64{0}};
  for (const auto& [peer, replica] : replicas_) {
    for (const Progress& position : loot_.positions_of(replica)) {
      if (position.epoch != change.epoch || (position.view == change.view && position.in_view)) continue;
      waiting.push_back(peer);
      lowest = std::min(lowest, position.decided);
    }
  }
  if (!waiting.empty()) start_view(waiting, change.epoch, change.view, lowest);
}

// Only the first that is accepted counts, so a counterfeiter sends several, and no sound one.
void Impostor::start_view(std::span<const PeerId> peers, Epoch epoch, View view, Height decided) {
  for (int tries = abilities_.counterfeits ? 5 : 2; tries > 0; --tries) {
    const auto new_view = forger_.new_view(epoch, view, decided, draw_flaw());
    if (!new_view) continue;
    node_.send(peers, OrderingMessage(*new_view));
    stage_.count(epoch < stage_.watch.newest()->epoch ? "NewViews forged for closed epochs"
                                                      : "NewViews forged");
  }
}

Counterfeit Impostor::draw_flaw() {
  return abilities_.counterfeits ? draw_counterfeit(random_) : Counterfeit::none;
}

void Impostor::propose(PeerId peer, const Progress& position) {
  const Height height =
      position.decided + random_.one_of<u64>({1, 1, 2, 3}) - random_.one_of<u64>({0, 0, 0, 2});
  const std::tuple place(position.epoch, position.view, height);
  if (!proposals_.contains(place) || random_.percent(abilities_.counterfeits ? 70 : 20)) {
    auto made = forger_.proposal(identity_, position.epoch, position.view, height, draw_flaw());
    if (!made) return;
    proposals_.insert_or_assign(place, std::move(*made));
    stage_.count("rivals proposed");
  }
  node_.send_to(peer, OrderingMessage(proposals_.at(place)));
}

void Impostor::vote(PeerId peer, const Ballot& ballot) {
  const bool signs = !abilities_.counterfeits || random_.percent(70);
  const Signature signature = signs ? stage_.cluster().sign(identity_.key, digest_of(ballot)) : Signature{};
  node_.send_to(peer, OrderingMessage(Prepare{ballot, signature}));
  node_.send_to(peer, OrderingMessage(Commit{ballot}));
  stage_.count("votes forged");
}

void Impostor::claim(PeerId peer, const Progress& position) {
  const Height height = position.decided + random_.below(2);
  const Block& rival = forger_.rival(position.epoch, height);
  const EpochTerms& terms = loot_.epochs.at(position.epoch).terms;
  const BlockHeader header{
      .height = height, .block = digest_of(rival), .epoch = terms.epoch, .roster = terms.roster};
  node_.send_to(peer, RecoveryMessage(Attestation{header, rival,
                                                  stage_.cluster().sign(identity_.key, digest_of(header))}));
  stage_.count("attestations forged");
}

// Extends the lane as one honest replica has it, perhaps with different batches for different replicas, and
// vouches for the result.
void Impostor::fork_lane() {
  const Loot::OfEpoch& epoch = loot_.epochs.rbegin()->second;
  if (!epoch.terms.has_member(lease()) || epoch.summaries.empty()) return;
  const Seat lane = identity_.seat();
  Summary summary = random_.pick(epoch.summaries).second->summary;
  LaneAck& ack = ack_in(summary, {lane});
  if (ack.digests.size() >= limits::lane_batches) return;
  Tip end = Forger::continuation(identity_, ack.digests.empty() ? tip_in(epoch.executed, {lane}) : ack.end());
  if (random_.percent(30))
    end = {end.lane, {end.run.lease, end.run.attempt + random_.one_of<u32>({1, 1, 40})}};
  if (end != ack.end() || ack.digests.empty()) ack = {end.lane, end.run, end.number + 1};
  const auto draw_batch = [&] {
    std::vector<Request> requests;
    if (random_.percent(30)) requests.emplace_back(forger_.theft());
    if (requests.empty() || random_.percent(60))
      requests.emplace_back(conspiracy_.gateway.request(epoch.members));
    return forger_.batch(epoch.terms.epoch, end, requests);
  };
  const SharedBatch batch = draw_batch();
  const SharedBatch fork = random_.percent(25) ? draw_batch() : batch;
  stage_.count(fork == batch ? "batches forged" : "lanes forked");

  ack.digests.push_back(batch->digest());
  const auto own = epoch.summaries.find(lane);
  summary.serial = own == epoch.summaries.end() ? 1 : own->second->summary.serial + 1;
  const auto vouching = std::make_shared<const SignedSummary>(
      SignedSummary{summary, identity_.endorse(stage_.cluster(), digest_of(summary))});
  for (const auto& [peer, replica] : replicas_) {
    node_.send_to(peer, OrderingMessage(random_.percent(35) ? fork : batch));
    node_.send_to(peer, OrderingMessage(vouching));
  }
}

}  // namespace keelhold::sim
