#include "door/door.hpp"

#include <bitset>

namespace keelhold {

Door::Door(const Cluster& cluster, Identity identity, Runtime& runtime, PeerLinks& peers,
           CallerLinks& callers)
    : identity_(std::move(identity)),
      runtime_(runtime),
      callers_(callers),
      verifier_(cluster),
      registry_(cluster, identity_.seat(), runtime, peers),
      ingress_(
          identity_.lease, verifier_, runtime, peers, callers,
          [this](GatewayId gateway) { return registry_.find(gateway); },
          [this](const PublicKey& key) { return registry_.find(key); }),
      invitations_([this](CallerId caller) { return ingress_.wait(caller); },
                   [this](CallerId caller, const Probe& question) {
                     callers_.send(caller, bare_standing(caller, question));
                   }) {
  verifier_.learn(identity_.lease.terms.wardens);
}

void Door::on_peer_up(PeerId peer, const Lease& lease) {
  if (lease.terms.role == Role::replica && verifier_.learn(lease.terms.wardens))
    ingress_.on_replica_up(peer, lease);
}

void Door::on_peer_down(PeerId peer) {
  ingress_.on_replica_down(peer);
  registry_.on_link_down(peer);
  heard_from_.erase(peer);
  note_fullness(peer, false);
}

void Door::on_peer_message(PeerId peer, PeerMessage message) {
  const auto found = ingress_.replicas().all().find(peer);
  if (found == ingress_.replicas().all().end()) return;
  const Lease& lease = found->second;
  if (verifier_.has_ended(lease, runtime_.now())) return on_peer_down(peer);
  heard_from_.insert(peer);
  auto* own_family = std::get_if<DoorLinkMessage>(&message);
  if (auto* index = std::get_if<RegistryIndex>(own_family))
    return registry_.on_index(peer, lease.terms.seat, std::move(*index));
  if (auto* page = std::get_if<RegistryPage>(own_family)) return registry_.on_page(peer, std::move(*page));
  if (auto* news = std::get_if<ClusterNews>(own_family)) return on_news(peer, std::move(*news));
  ingress_.on_replica_message(peer, std::move(message));
}

// A door must hear of a replaced warden, or a thief with one of that warden's leases could get its signature
// into every answer, and spoil them all for the gateways that know better.
void Door::on_news(PeerId from, ClusterNews news) {
  // A false list costs signature checks, so a link gets one try.
  if (!verifier_.learn(news.wardens)) return on_peer_down(from);
  note_fullness(from, news.is_full);
  if (from != ingress_.replicas().own_replica()) return;
  ingress_.set_quorum_delay(std::clamp<Duration>(news.quorum_delay, 0s, 1s));
  doors_ = std::move(news.doors);
}

// It takes f + 1 seats, or a faulty replica could shut an honest door.
void Door::note_fullness(PeerId replica, bool is_full) {
  full_replicas_.erase(replica);
  if (is_full) full_replicas_.insert(replica);
  std::bitset<limits::seats> seats;
  for (const auto& [peer, lease] : ingress_.replicas().all()) {
    if (full_replicas_.contains(peer)) seats.set(lease.terms.seat);
  }
  ingress_.set_full(seats.count() >= verifier_.cluster().weak_quorum());
}

void Door::on_caller_down(CallerId caller) {
  invitations_.forget(caller);
  ingress_.on_caller_down(caller);
}

void Door::on_caller_message(CallerId caller, ToDoor message) {
  if (const auto* probe = std::get_if<Probe>(&message);
      probe != nullptr && ingress_.clients().contains(caller)) {
    const bool may_answer = ingress_.clients().may_answer_probe(caller);
    if (age_in(*probe)) {
      invitations_.on_question(caller, *probe, may_answer, runtime_.now());
    } else if (may_answer) {
      on_probe(caller, *probe);
    }
  }
  ingress_.on_caller_message(caller, std::move(message));
}

DoorStanding Door::bare_standing(CallerId caller, const Probe& probe) {
  return {.query = probe.query, .state = ingress_.clients().state_for(caller), .wait = ingress_.wait(caller)};
}

void Door::on_probe(CallerId caller, const Probe& probe) {
  DoorStanding reply = bare_standing(caller, probe);
  if (const auto& newest = ingress_.newest_attested()) reply.attested = *newest;
  for (const auto& [peer, lease] : ingress_.replicas().all()) reply.replicas.push_back(lease);
  // A few at a time, so that a probe stays cheap however many doors there are.
  const std::size_t shown = std::min<std::size_t>(doors_.size(), 2 * verifier_.cluster().seats());
  while (reply.doors.size() < shown) reply.doors.push_back(doors_[next_door_++ % doors_.size()]);
  callers_.send(caller, std::move(reply));
}

// It opens once it could get a batch certified. It stays open through the loss of some links, which more
// often means trouble in the cluster than at this door: sending its gateways away would then gain them
// nothing.
DoorState Door::state() const {
  const Cluster& cluster = verifier_.cluster();
  std::bitset<limits::seats> linked;
  // A replica that is full says so first.
  for (const auto& [peer, lease] : ingress_.replicas().all()) {
    if (ingress_.is_open() || heard_from_.contains(peer)) linked.set(lease.terms.seat);
  }
  const std::size_t needed = ingress_.is_open() ? cluster.weak_quorum() : cluster.quorum();
  const bool can_serve = linked.count() >= needed && registry_.is_loaded() && ingress_.newest_attested();
  return can_serve ? DoorState::open : DoorState::joining;
}

Time Door::poll() {
  const Time wake = registry_.poll();
  ingress_.clients().follow_ledger(registry_.ledger_version(), registry_.delegation());
  ingress_.set_state(state());
  return std::min({wake, ingress_.write_lane(), ingress_.poll(), invitations_.poll(runtime_.now())});
}

}  // namespace keelhold
