#include "net/mesh.hpp"

#include "net/bulk_links.hpp"
#include "net/link_watch.hpp"
#include "net/mesh_directory.hpp"
#include "net/mesh_news.hpp"
#include "protocol/entry_format.hpp"
#include "protocol/limits.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_frame_bytes = limits::peer_message_bytes + 1;

// For each carrier.
constexpr CarrierRules peer_rules(ReadingPace pace) {
  return {.frames = {.frame_bytes = max_frame_bytes, .send_queue_bytes = limits::peer_queue_bytes},
          .when_send_queue_is_full = WhenFull::drop_message,
          .inbox = {.source_cost = 1 * mib, .total_cost = 128 * mib},
          .buffered_bytes = 192 * mib,
          .silence_limit = 3s,
          .pace = pace};
}

// For votes, batches and results. A short read lets the other links have their turn soon.
constexpr CarrierRules urgent_rules(ReadingPace pace) {
  CarrierRules rules = peer_rules(pace);
  rules.frames.read_step_bytes = 16 * kib;
  rules.has_own_thread = false;
  return rules;
}

CarrierRules vote_rules(const Cluster& cluster) {
  CarrierRules rules = urgent_rules(pace_of_replicas(cluster));
  rules.faulty_accounts = cluster.f();
  return rules;
}

// A replica's links to doors carry nearly all of its bytes, and most of its packets. No vote waits for those.
constexpr CarrierRules lane_rules() {
  CarrierRules rules = urgent_rules(pace_of_doors);
  rules.has_own_thread = true;
  rules.priority = Priority::prompt;
  return rules;
}

constexpr CarrierRules bulk_rules(ReadingPace pace) {
  CarrierRules rules = peer_rules(pace);
  rules.priority = Priority::lowered;
  return rules;
}

// A door sends nothing longer than a batch, so a longer frame is refused before it is read.
constexpr CarrierRules from_doors(CarrierRules rules) {
  rules.frames.frame_bytes = limits::batch_bytes + 2 * kib;
  return rules;
}

// One machine runs many vaults, and a hostile seat reaches them all. They are sent nothing longer than news.
constexpr CarrierRules vault_rules() {
  CarrierRules rules = peer_rules(pace_of_history);
  rules.frames.frame_bytes = 1 * mib;
  rules.inbox.total_cost = 16 * mib;
  rules.buffered_bytes = 64 * mib;
  return rules;
}
static_assert(MeshNews::most_leases * Credentials::max_hello_bytes < vault_rules().frames.frame_bytes);
// A reply may go one chunk beyond its limit.
static_assert(limits::chunks_reply_bytes + 260 * max_entry_bytes < vault_rules().frames.frame_bytes);

// Each lease has been a hello.
std::size_t most_bytes(const Cluster& /*cluster*/, const LinkedLeases& news) {
  if (news.leases.size() > MeshNews::most_leases) return 0;
  return sizeof(u32) + news.leases.size() * Credentials::max_hello_bytes;
}

// The encoding of MeshFrame{message}, without a copy of the message.
SharedBytes frame_of(const PeerMessage& message, codec::Version version) {
  auto frame = std::make_shared<Bytes>(1, u8{0});
  append_encoded(*frame, message, version);
  return frame;
}

std::optional<Lease> lease_in(ByteView hello) {
  if (auto lease = decode<Lease>(hello)) return std::move(*lease);
  if (auto bulk = decode<BulkHello>(hello)) return std::move(bulk->lease);
  return std::nullopt;
}

// The hello is the lease. Checking it during the handshake keeps strangers from the logic's thread.
Credentials credentials_of(const Cluster& cluster, const Identity& identity, EventLoop& loop) {
  return {identity.key, encode(identity.lease),
          [&cluster, &loop, role = identity.lease.terms.role](const PublicKey& key, ByteView hello) {
            const auto lease = lease_in(hello);
            return lease && lease->terms.key == key && may_link(role, lease->terms.role) &&
                   Verifier(cluster).is_live(*lease, loop.now());
          },
          PeerAt{identity.seat(), identity.lease.terms.addresses.peers}};
}

}  // namespace

struct Mesh::State {
  State(LogicLoop& logic_loop, const Cluster& cluster, const Identity& identity,
        std::span<const AddedHost> added_hosts)
      : loop(logic_loop),
        verifier(cluster),
        own(identity.lease.terms),
        credentials(credentials_of(cluster, identity, loop)),
        directory(cluster, identity.lease, added_hosts),
        bulk(loop, handshaker, {.key = identity.key, .hello = encode(BulkHello{identity.lease})},
             handlers()) {
    verifier.learn(identity.lease.terms.wardens);
    const auto add_carriers = [&](const CarrierRules& for_links,
                                  const std::optional<CarrierRules>& for_bulk) {
      Carriers& added = carriers.emplace_back();
      const char* name = for_links.priority == Priority::prompt ? "mesh-lanes" : "mesh-history";
      added.links = std::make_unique<PeerCarrier>(name, loop, for_links, handlers());
      if (for_bulk) added.bulk = std::make_unique<PeerCarrier>("mesh-bulk", loop, *for_bulk, bulk.handlers());
    };
    if (own.role == Role::vault) add_carriers(vault_rules(), std::nullopt);
    if (own.role == Role::door) add_carriers(urgent_rules(pace_of_results), bulk_rules(pace_of_history));
    if (own.role != Role::replica) return;
    add_carriers(bulk_rules(pace_of_history), std::nullopt);
    add_carriers(vote_rules(cluster), bulk_rules(pace_of_bulk));
    add_carriers(from_doors(lane_rules()), from_doors(bulk_rules(pace_of_queries)));
  }

  PeerCarrier::Handlers handlers() {
    return {[this](PeerId peer, MeshFrame frame) { on_frame(peer, std::move(frame)); },
            [this](PeerId peer, const Error& reason) {
              drop(peer, reason.message);
              timer.set(directory.next_due());
            },
            [&cluster = verifier.cluster()](const MeshFrame& frame) {
              return std::visit([&](const auto& kind) { return most_bytes(cluster, kind); }, frame) + 1;
            },
            [this](PeerId peer) { on_overflow(peer); }};
  }

  // A replica has other carriers for vaults and for doors than for replicas, so that neither history nor
  // requests use up the memory or the pace of votes. The other roles have only one kind of peer.
  std::size_t carrier_for(const LeaseTerms& peer) const {
    if (own.role != Role::replica || peer.role == Role::vault) return 0;
    return peer.role == Role::replica ? 1 : 2;
  }

  // A peer's id tells its carrier.
  PeerId new_peer_id(const Lease& lease) { return ++links_made * carriers.size() + carrier_for(lease.terms); }

  PeerCarrier& carrier_of(PeerId peer) { return *carriers[peer % carriers.size()].links; }

  BulkLinks::Route route_to(PeerId peer, const PeerMessage& message) {
    const BulkLinks::Route link{&carrier_of(peer), peer};
    return is_bulk(message) ? bulk.route_to(peer).value_or(link) : link;
  }

  void tend() {
    const Time now = loop.now();
    for (const PeerId peer : directory.ending_peers(now)) drop(peer, "its lease ends");
    for (const MeshDirectory::Host& host : directory.take_due_dials(now)) {
      Credentials for_host = credentials;
      for_host.callee = PeerAt{host.first, host.second};
      dials.try_emplace(host, loop, handshaker, host.second, for_host,
                        [this, host](Expected<Session> session) { on_dial_ended(host, std::move(session)); });
    }
    timer.set(directory.next_due());
  }

  void on_dial_ended(MeshDirectory::Host host, Expected<Session> session) {
    dials.erase(host);
    directory.on_dial_ended(host, loop.now());
    // A faulty process may answer to another seat's name.
    if (session && lease_of(*session).terms.seat == host.first) admit(std::move(*session), true);
    timer.set(directory.next_due());
  }

  static Lease lease_of(const Session& session) { return lease_in(session.peer_hello).value(); }

  void on_call(Session session) {
    const auto for_bulk = decode<BulkHello>(session.peer_hello);
    for_bulk ? bulk.admit(for_bulk->lease.terms, std::move(session)) : admit(std::move(session), false);
  }

  void admit(Session session, bool dialled_here) {
    if (logic == nullptr) return;
    const Lease lease = lease_of(session);
    if (!verifier.learn(lease.terms.wardens) || verifier.is_superseded(lease)) return;
    listener->reserve_room_for(session.peer_address.ip);
    drop_superseded();
    const auto [admitted, displaced] = directory.consider(lease, dialled_here, loop.now());
    if (!admitted) return;
    if (displaced) drop(*displaced, "a newer link takes its place");
    const PeerId peer = new_peer_id(lease);
    versions[peer] = session.version;
    const auto price = [prices =
                            RequestPrices(verifier.cluster(), own, lease.terms)](const MeshFrame& frame) {
      const auto* message = std::get_if<PeerMessage>(&frame);
      return message != nullptr ? prices.of(*message) : Duration{};
    };
    carrier_of(peer).attach(peer, std::move(session), lease.terms.seat, price);
    // A seat may have dozens of such links, and the kernel lets each hold megabytes.
    if (lease.terms.role == Role::vault) carrier_of(peer).count_kernel_bytes(peer);
    if (LinkedLeases news{directory.news(lease.terms)}; !news.leases.empty()) {
      news.leases.resize(std::min(news.leases.size(), MeshNews::most_leases));
      carrier_of(peer).send(
          peer, std::make_shared<const Bytes>(encode_for(MeshFrame{std::move(news)}, versions[peer])));
    }
    directory.on_up(peer, lease, dialled_here, loop.now());
    if (const auto& for_bulk = carriers[carrier_for(lease.terms)].bulk)
      bulk.on_peer_up(peer, lease.terms, dialled_here, *for_bulk, price);
    timer.set(directory.next_due());
    logic->on_peer_up(peer, lease);
  }

  void drop_superseded() {
    std::vector<PeerId> superseded;
    for (const auto& [id, peer] : directory.peers()) {
      if (verifier.is_superseded(peer.lease)) superseded.push_back(id);
    }
    for (const PeerId peer : superseded) drop(peer, "its warden has been replaced");
  }

  void drop(PeerId peer, std::string_view reason) {
    const auto found = directory.peers().find(peer);
    if (found == directory.peers().end()) return;
    const LeaseTerms& terms = found->second.lease.terms;
    loop.log(Severity::debug, fmt::format("link to seat {} at {} is down: {}", terms.seat,
                                          to_string(terms.addresses.peers), reason));
    directory.on_down(peer, loop.now());
    heard.on_down(peer);
    versions.erase(peer);
    bulk.on_peer_down(peer);
    carrier_of(peer).close(peer);
    logic->on_peer_down(peer);
  }

  // The link stays up. Closing it would lose the whole queue, and would make a leader seem dead.
  void on_overflow(PeerId peer) {
    const auto found = directory.peers().find(peer);
    if (found == directory.peers().end()) return;
    const LeaseTerms& terms = found->second.lease.terms;
    loop.warn("the queue to seat {} at {} is full, so messages are dropped", terms.seat,
              to_string(terms.addresses.peers));
  }

  void on_frame(PeerId peer, MeshFrame frame) {
    const auto found = directory.peers().find(peer);
    if (found == directory.peers().end()) return;
    // The timer may be late, after a pause of this process.
    if (loop.now() >= found->second.lease.terms.expires) return tend();
    if (auto* message = std::get_if<PeerMessage>(&frame)) {
      const Lease& lease = found->second.lease;
      if (proves_fault && proves_fault(lease.terms, *message)) return shun(peer, lease);
      return logic->on_peer_message(peer, std::move(*message));
    }
    // A door knows only of replicas, and its news would be checked at the expense of its seat's replica's.
    if (found->second.lease.terms.role == Role::door) return;
    if (heard.on_news(peer, found->second.lease.terms.seat, std::move(std::get<LinkedLeases>(frame).leases)))
      news_timer.set(loop.now());
  }

  // A faulty peer could have hung up by itself, so no guarantee is lost.
  void shun(PeerId peer, const Lease& lease) {
    loop.warn("shuns the {0} of seat {1} at {2} until its lease ends: it sent what no honest {0} sends",
              name_of(lease.terms.role), lease.terms.seat, to_string(lease.terms.addresses.peers));
    directory.shun(lease, loop.now());
    drop(peer, "it is shunned");
    timer.set(directory.next_due());
  }

  void check_news() {
    news_timer.set(heard.poll(loop.now()));
    drop_superseded();
    timer.set(directory.next_due());
  }

  LogicLoop& loop;
  Verifier verifier;
  LeaseTerms own;
  Credentials credentials;
  MeshDirectory directory;
  PeerLogic* logic = nullptr;
  ProvesFault proves_fault;
  u64 links_made = 0;
  std::map<PeerId, codec::Version> versions;
  MeshNews heard{verifier, directory};
  LinkWatch link_watch{verifier.cluster().seats()};
  Time links_sampled_at;

  // For one kind of peer. A link to a vault carries nothing but bulk, so it needs no second connection.
  struct Carriers {
    std::unique_ptr<PeerCarrier> links;
    std::unique_ptr<PeerCarrier> bulk;
  };
  std::vector<Carriers> carriers;
  Handshaker handshaker;
  BulkLinks bulk;
  std::unique_ptr<Listener> listener;
  std::map<MeshDirectory::Host, Dial> dials;
  Timer timer{loop, [this] { tend(); }};
  Timer news_timer{loop, [this] { check_news(); }};
};

Expected<std::unique_ptr<Mesh>> Mesh::open(LogicLoop& loop, const Cluster& cluster, const Identity& identity,
                                           std::span<const AddedHost> added_hosts) {
  auto state = std::make_unique<State>(loop, cluster, identity, added_hosts);
  auto listener =
      Listener::open(loop, state->handshaker, identity.lease.terms.addresses.peers, state->credentials,
                     [mesh = state.get()](Session session) { mesh->on_call(std::move(session)); });
  KEELHOLD_TRY(listener);
  state->listener = std::move(*listener);
  state->listener->log_failures_to(loop);
  for (const SeatCharter& seat : cluster.genesis().seats) {
    for (const HostAddresses& host : seat.replica_hosts) state->listener->reserve_room_for(host.peers.ip);
    for (const Address& host : seat.vault_hosts) state->listener->reserve_room_for(host.ip);
    for (const HostAddresses& host : seat.door_hosts) state->listener->reserve_room_for(host.peers.ip);
  }
  for (const AddedHost& host : added_hosts) state->listener->reserve_room_for(host.addresses.peers.ip);
  return std::unique_ptr<Mesh>(new Mesh(std::move(state)));
}

Mesh::Mesh(std::unique_ptr<State> state) : state_(std::move(state)) {}

Mesh::~Mesh() = default;

void Mesh::start(PeerLogic& logic) {
  state_->logic = &logic;
  state_->tend();
}

void Mesh::shun_senders_of(ProvesFault proves_fault) {
  state_->proves_fault = std::move(proves_fault);
}

bool Mesh::is_dialling() const {
  return !state_->dials.empty();
}

std::size_t Mesh::bulk_links() const {
  return state_->bulk.size();
}

const std::vector<LinkObservation>& Mesh::observe_links() {
  if (const Time now = state_->loop.now(); now >= state_->links_sampled_at + 1s) {
    state_->links_sampled_at = now;
    std::map<PeerId, LinkWatch::Link> links;
    for (const auto& [id, peer] : state_->directory.peers()) {
      if (peer.lease.terms.role != Role::replica) continue;
      if (const auto totals = state_->carrier_of(id).totals(id)) links[id] = {peer.lease.terms.seat, *totals};
    }
    state_->link_watch.add(std::move(links));
  }
  return state_->link_watch.by_seat();
}

void Mesh::send(std::span<const PeerId> peers, const PeerMessage& message) {
  SharedBytes frame;
  codec::Version encoded_for = 0;
  for (const PeerId peer : peers) {
    const auto link = state_->versions.find(peer);
    if (link == state_->versions.end() || !exists_in(message, link->second)) continue;
    // Once, except during an upgrade.
    if (std::exchange(encoded_for, link->second) != link->second) frame = frame_of(message, link->second);
    if (frame->size() > max_frame_bytes) {
      return state_->loop.warn("not sending a message of {} bytes, which is over the limit", frame->size());
    }
    const auto [carrier, connection] = state_->route_to(peer, message);
    if (asks_for_bulk(message)) carrier->await_bulk(connection, state_->loop.now() + bulk_awaited_for);
    carrier->send(connection, frame);
  }
}

}  // namespace keelhold
