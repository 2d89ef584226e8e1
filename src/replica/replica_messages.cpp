// Hands each message to the part that it concerns.

#include "base/overloaded.hpp"
#include "protocol/query_source.hpp"
#include "replica/replica.hpp"

namespace keelhold {
namespace {

constexpr std::size_t checkpoints_per_standing = 8;
constexpr Duration longest_echo = 10s;
// Under load a write first waits for the sync before it. The floors of the bounds have room for this much.
constexpr Duration quick_sync = 3ms;
// When two processes dial each other at once, one may close the spare link before the other has the one that
// stays. So the end of a younger link is no sign that its peer has died.
constexpr Duration link_settles_after = 250ms;
// An honest seat asks for a batch again only if the reply was lost, and the thread that votes must send it.
constexpr std::size_t times_dearer_again = 20;
// Finding a batch and framing it is as much work as sending this many bytes.
constexpr std::size_t min_served_bytes = 2 * kib;

// Between a replica and a lane's writer, in either direction.
bool concerns_a_writer(const PeerMessage& message) {
  const auto* ordering = std::get_if<OrderingMessage>(&message);
  return std::holds_alternative<DoorLinkMessage>(message) || std::get_if<SharedBatch>(ordering) != nullptr ||
         std::get_if<LaneQuery>(ordering) != nullptr || std::get_if<LaneReport>(ordering) != nullptr;
}

const NewView* new_view_in(const PeerMessage& message) {
  return std::get_if<NewView>(std::get_if<OrderingMessage>(&message));
}

}  // namespace

void Replica::on_peer_up(PeerId peer, const Lease& lease) {
  if (!verifier_.learn(lease.terms.wardens) || verifier_.is_superseded(lease)) return;
  if (lease.terms.role == Role::door) return door_feed_.on_writer_up(peer, lease, state());
  archive_.on_peer_up(peer, lease);
  checkpoint_source_.on_peer_up(peer, lease);
  if (lease.terms.role != Role::replica) return;
  door_feed_.on_writer_up(peer, lease, state());
  ingress_.on_replica_up(peer, lease);
  peers_.add(peer, lease, process_.now());
  peers_.send(peer, standing());
  for (const Equivocation& proof : evidence_.all()) peers_.send(peer, proof);
  if (!state()) return;
  peers_.send(peer, attestations_.attestation(state()->height()));
}

void Replica::on_peer_down(PeerId peer) {
  archive_.on_peer_down(peer);
  checkpoint_source_.on_peer_down(peer);
  door_feed_.on_writer_down(peer);
  queries_.on_link_down(peer);
  ingress_.on_replica_down(peer);
  const Peer* known = peers_.find(peer);
  if (known != nullptr && process_.now() >= known->linked_at + link_settles_after)
    just_lost_.push_back(known->lease);
  peers_.remove(peer);
}

void Replica::on_peer_message(PeerId from, PeerMessage message) {
  if (const Lease* door = door_feed_.find_door(from)) {
    if (!verifier_.has_ended(*door, process_.now())) on_writer_message(from, *door, std::move(message));
    return;
  }
  if (const auto* about = std::get_if<AboutCheckpoint>(std::get_if<HistoryMessage>(&message))) {
    if (follows_blocks_ && state() != nullptr)
      checkpoint_source_.on_message(from, about->message, state()->chain());
    return;
  }
  if (const auto* history = std::get_if<HistoryMessage>(&message)) return archive_.on_message(from, *history);
  Peer* peer = peers_.find(from);
  if (peer == nullptr || peer->lease.terms.expires <= process_.now()) return;
  if (verifier_.is_superseded(peer->lease)) return peers_.remove(from);
  if (concerns_a_writer(message)) return on_writer_message(from, peer->lease, std::move(message));
  const Seat seat = peer->lease.terms.seat;
  // A proposal that is sent again is paid for, or its proof could be checked without end.
  const auto* proposal = std::get_if<Proposal>(std::get_if<OrderingMessage>(&message));
  const bool is_leaders_next = proposal != nullptr && state() &&
                               seat == epochs().current().views().leader() &&
                               proposal->block.height > epochs().current().agreement().accepted();
  const auto account = CheckBudget::account_for(message, is_leaders_next);
  if (!check_budget_.allows(seat, account, process_.now())) return;
  const u64 checks_before = verifier_.checks();
  const auto* new_view = new_view_in(message);
  const bool was_started = new_view != nullptr && epochs().has_started(*new_view);
  std::visit(Overloaded{
                 [&](const Equivocation& proof) { pipeline_.on_equivocation(proof); },
                 [](const HistoryMessage& /*taken above*/) {},
                 [](const DoorLinkMessage& /*taken above*/) {},
                 [&](const auto& family) { on_message(from, *peer, family); },
             },
             message);
  // Once a view, it is free. Faulty seats can fill it with old locks, which its sender must pass on.
  if (new_view != nullptr && !was_started && epochs().has_started(*new_view)) return;
  check_budget_.charge(seat, account, verifier_.checks() - checks_before, process_.now());
}

// From a door, or from a replica, this one included. Nothing else that a door sends is looked at.
void Replica::on_writer_message(PeerId from, const Lease& writer, PeerMessage message) {
  const auto* ordering = std::get_if<OrderingMessage>(&message);
  if (std::get_if<SharedBatch>(ordering) != nullptr) return pipeline_.on_batch(writer, *ordering);
  if (const auto* query = std::get_if<LaneQuery>(ordering)) return on_lane_query(from, writer, *query);
  const auto* link = std::get_if<DoorLinkMessage>(&message);
  if (const auto* query = std::get_if<ForwardedQuery>(link)) {
    const u64 number = std::visit([](const auto& kind) { return kind.query; }, query->query);
    const Seat seat = writer.terms.seat;
    if (source_in(number).value_or(seat) != identity_.seat()) return;
    if (seat != identity_.seat() && writer.terms.role != Role::door) return;
    queries_.on_query(from, seat != identity_.seat() ? std::optional(seat) : std::nullopt, *query, state());
  } else if (const auto* fetch = std::get_if<FetchRegistryPage>(link)) {
    if (state()) door_feed_.on_fetch(from, *fetch, *state());
  } else {
    ingress_.on_replica_message(from, std::move(message));
  }
}

void Replica::on_message(PeerId from, Peer& peer, const OrderingMessage& message) {
  if (const auto* fetch = std::get_if<FetchBatches>(&message)) on_fetch_batches(from, peer, *fetch);
  // A vote says how far its sender has executed, so a replica cannot both vote and be served as a laggard.
  if (const auto* vote = std::get_if<Prepare>(&message);
      vote != nullptr && vote->ballot.height.value > limits::pipeline_depth)
    peer.executed = std::max(peer.executed.value_or(Height{}), vote->ballot.height - limits::pipeline_depth);
  epochs().on_message(peer.lease, message);
  pipeline_.carry_out_effects();  // now, so that checking an accusation is charged to its sender
}

void Replica::on_message(PeerId from, Peer& peer, const RecoveryMessage& message) {
  std::visit(Overloaded{
                 [&](const Attestation& attestation) { on_attestation(from, peer, attestation); },
                 [&](const Standing& standing) { on_standing(from, peer, standing); },
                 [&](const Echo& echo) { on_echo(peer, echo); },
                 [&](const Blocks& reply) {
                   if (!state() || reply.blocks.size() > CatchUp::blocks_per_reply) return;
                   for (const Block& block : reply.blocks) catch_up_.on_claim(peer.lease, block);
                   joining_.on_blocks(peer.lease.terms.seat, reply.blocks);
                 },
                 [&](const Contents& contents) { catch_up_.on_contents(from, contents); },
                 [&](const Manifest& manifest) { joining_.fetcher().on_manifest(manifest); },
                 [&](const Piece& piece) { joining_.fetcher().on_piece(from, piece); },
                 [&](const CallRoll& call) { roll_answers_.on_call(from, peer.lease, call); },
                 [&](const RollAnswer& answer) { roll_caller_.on_answer(peer.lease, answer); },
                 [&](const auto& fetch) { supplier_.on_fetch(from, peer.lease, fetch); },
             },
             message);
}

void Replica::on_attestation(PeerId from, Peer& peer, const Attestation& attestation) {
  peer.executed = std::max(peer.executed.value_or(Height{}), attestation.header.height);
  if (!state()) return;
  // A peer on the other side of a fork may be unable to execute this side's blocks, and would never compare.
  if (attestations_.on_attestation(peer.lease, attestation))
    peers_.send(from, attestations_.attestation(attestation.header.height));
  // The header of a checkpoint comes with an empty block, of height 0.
  catch_up_.on_claim(peer.lease, attestation.block);
}

void Replica::on_standing(PeerId from, Peer& peer, const Standing& standing) {
  if (standing.checkpoints.size() > checkpoints_per_standing) return;
  peer.executed = std::max(peer.executed, standing.executed);
  peer.checkpoints = standing.checkpoints;
  peer.unfit = standing.unfit;
  if (state()) epochs().current().on_heartbeat(peer.lease.terms, standing.sent);
  peers_.send(from, Echo{standing.sent, std::max(log_.sync_time(), witnesses_.save_time()),
                         std::max(log_.last_sync_time(), witnesses_.last_save_time())});
}

void Replica::on_echo(const Peer& peer, const Echo& echo) {
  const Time now = process_.now();
  const Seat seat = peer.lease.terms.seat;
  if (echo.sent > now || echo.sent < now - longest_echo || seat == identity_.seat()) return;
  // A successor that is busy catching up says nothing about how fast its seat votes. One that is ahead may
  // have been seated since.
  if (state() && !state()->chain().terms.has_member(peer.lease) && peer.executed <= state()->height()) return;
  peer_watch_.on_answer(seat, now - echo.sent, std::clamp<Duration>(echo.last_sync, 0s, longest_echo),
                        peer.executed.value_or(Height{}));
  const Duration sync = std::clamp<Duration>(echo.sync_time, 0s, longest_echo);
  gauge_.on_sample(seat, now - echo.sent + sync + std::max(sync - quick_sync, Duration{}));
}

void Replica::on_lane_query(PeerId from, const Lease& writer, const LaneQuery& query) {
  Ordering* ordering = epochs().find(query.epoch);
  if (ordering == nullptr || !epochs().is_attending()) return;
  if (query.lane == LaneId{writer.terms.seat, writer.terms.slot})
    loopback_.send_to(from, ordering->lanes().on_query(query));
}

void Replica::on_fetch_batches(PeerId from, const Peer& peer, const FetchBatches& fetch) {
  Ordering* ordering = epochs().find(fetch.epoch);
  if (ordering == nullptr || !supplier_.may_serve(peer.lease)) return;
  std::size_t bytes = 0;
  for (const SharedBatch& found : ordering->lanes().on_fetch(fetch)) {
    peers_.send(from, found);
    const bool is_again = ordering->lanes().served().add(found->digest(), peer.lease.terms.seat);
    bytes += std::max(found->bytes(), min_served_bytes) * (is_again ? times_dearer_again : 1);
  }
  supplier_.charge(peer.lease, bytes);
}

void Replica::on_caller_message(CallerId caller, ToDoor message) {
  if (const auto* probe = std::get_if<Probe>(&message)) probes_.on_probe(caller, *probe, follows_blocks_);
  if (auto* shown = std::get_if<ShowWardens>(&message)) warden_news_.on_shown(caller, shown->wardens);
  ingress_.on_caller_message(caller, std::move(message));
}

void Replica::on_caller_down(CallerId caller) {
  ingress_.on_caller_down(caller);
  warden_news_.on_caller_down(caller);
}

}  // namespace keelhold
