// Sends as much as it can of whatever costs an honest replica most. One kind at a time, since each would only
// get in the way of the others on its own links. The clock chooses, so all who collude choose alike.
//
// Some of those messages prove it faulty, and it is shunned. The careful flood leaves them out, and hides how
// far it has executed, so that it is served like a replica that is behind.

#include "attack/kinds.hpp"
#include "attack/overheard.hpp"
#include "attack/own_lane.hpp"
#include "attack/slice_request.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

enum class Tactic : u8 {
  replays,              // full batches of real requests: the most signatures to check
  replays_past_leader,  // the same, withheld from the leader, so that it seems slow
  heavy_batches,        // the most operations to execute
  fetches,
  signatures,  // view changes and accusations
  bulk,        // the largest messages that have to be hashed
  chatter,     // the smallest that have to be answered
  connections,
};
constexpr u64 tactics = static_cast<u64>(Tactic::connections) + 1;
constexpr Duration tactic_period = 1s;
constexpr Duration volley_period = 2ms;

constexpr std::size_t batch_overhead_bytes = 128;
constexpr u32 fetches_per_volley = 4;
constexpr u64 accounts_per_piece = 25'000;
constexpr u32 signatures_per_volley = 8;
// Faster than a link is read. Still more would only wait in its own queue, in the way of the next tactic.
constexpr u64 volleys_per_bulk = 16;
constexpr u32 chatter_per_volley = 24;
constexpr Duration connection_held = 2s;

enum class Care : u8 { none, careful };

class Flood final : public Attack {
 public:
  Flood(Foothold& foothold, Care care) : Attack(foothold), is_careful_(care == Care::careful) {}

  void start() override {
    foothold_.every(volley_period, [this] { volley(); });
  }

  void from_caller(CallerId from, ToDoor message) override {
    if (const auto* submit = as<Submit>(message)) return overheard_.listen(submit->request);
    Attack::from_caller(from, std::move(message));
  }

  void from_peer(PeerId from, PeerMessage message) override {
    overheard_.listen(message);
    if (foothold_.is_door()) lane_.observe(message);
    if (const auto* standing = as<Standing>(message); standing && !standing->checkpoints.empty()) {
      checkpoint_ = std::ranges::max(standing->checkpoints);
    }
    if (const auto* found = as<LookedUp>(message); found != nullptr && !found->entries.empty())
      slice_ = slice_request(TreeShape(foothold_.cluster), *found).value_or(slice_);
    const bool is_reply =
        as<Piece>(message) || as<Chunks>(message) || as<Roots>(message) || as<LookedUp>(message);
    if (!is_reply) Attack::from_peer(from, std::move(message));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    lane_.observe(message);
    send(to, message);
  }

 private:
  void send(PeerId to, const PeerMessage& message) { send({&to, 1}, message); }

  void send(std::span<const PeerId> to, const PeerMessage& message) {
    if (!is_careful_) return foothold_.send(to, message);
    if (const auto* standing = as<Standing>(message))
      return foothold_.send_within_role(to, Standing{standing->sent});
    if (as<Attestation>(message) == nullptr) foothold_.send_within_role(to, message);
  }

  Tactic tactic() const {
    return static_cast<Tactic>(foothold_.now().time_since_epoch() / tactic_period % tactics);
  }

  void volley() {
    ++volleys_;
    switch (tactic()) {
      case Tactic::replays:
      case Tactic::replays_past_leader:
        return send_replays();
      case Tactic::heavy_batches:
        return send_heavy_batch();
      case Tactic::fetches:
        return send_fetches();
      case Tactic::signatures:
        return send_signatures();
      case Tactic::bulk:
        return send_bulk();
      case Tactic::chatter:
        return send_chatter();
      case Tactic::connections:
        return connect();
    }
  }

  static std::vector<Request> batchful(const std::function<Request()>& make) {
    std::vector<Request> requests;
    std::size_t bytes = batch_overhead_bytes;
    for (u64 operations = 0; bytes <= limits::batch_bytes && operations <= limits::batch_operations;) {
      bytes += encoded_size(requests.emplace_back(make()));
      operations += operation_count(requests.back());
    }
    requests.pop_back();
    return requests;
  }

  void fill_batch(std::string_view act, const std::function<Request()>& make) {
    if (!lane_.has_credit()) return;
    const bool skips_leader = tactic() == Tactic::replays_past_leader;
    lane_.append(lane_.next(batchful(make)),
                 skips_leader ? std::optional(foothold_.report().leader) : std::nullopt);
    foothold_.count(act);
  }

  void send_replays() {
    if (!overheard_.empty()) fill_batch("repacked real requests", [&] { return overheard_.any(); });
  }

  // Any key makes a request authentic, and reads are the smallest operations.
  void send_heavy_batch() {
    GatewayCommand command{.key = foothold_.identity.key.public_key()};
    command.set_body({.reads = std::vector<LedgerRead>(limits::operations_per_request, ReadMember{})});
    GatewayRequest request{command, foothold_.sign(command)};
    fill_batch("sent a batch of empty operations", [&] { return request; });
  }

  void send_fetches() {
    const std::vector<PeerId> replicas = foothold_.honest_replicas();
    std::vector<PeerId> all;
    for (const auto& [peer, lease] : foothold_.peers()) {
      if (!foothold_.is_hostile(lease.terms.seat)) all.push_back(peer);
    }
    const Height recent = foothold_.report().executed - limits::pipeline_depth * fetches_per_volley;
    const SegmentNumber sealed = foothold_.report().archive.sealed;
    // All over the place, since what it has had already costs more of its allowance.
    const u64 blocks_since = std::max(recent, checkpoint_.height).value - checkpoint_.height.value;
    const u64 pieces_tried = 1 + foothold_.cluster.genesis().opening.accounts / accounts_per_piece;
    for (u32 index = 0; index < fetches_per_volley; ++index) {
      send(replicas, FetchPiece{checkpoint_, static_cast<u32>(foothold_.below(pieces_tried))});
      send(replicas, FetchContents{checkpoint_.height + 1 + foothold_.below(blocks_since + 1)});
      send(replicas, FetchBlocks{checkpoint_.height + 1});
      send(replicas, FetchTop{});
      send(all, FetchRoots{volleys_, {0, slice_.segment}, slice_.root});
      send(all, slice_);
      const Position start = foothold_.below(sealed + 1) * foothold_.cluster.segment_entries();
      send(all, LookUp{volleys_, ChainFrom{.start = start, .count = 1}});
      send(all, LookUp{volleys_, NumberIn{{Stream::Kind::book, index}, foothold_.runtime.random()}});
    }
    foothold_.count("sent a volley of fetches");
  }

  void send_signatures() {
    const ReplicaReport& report = foothold_.report();
    const Seat seats = foothold_.cluster.seats();
    for (const PeerId peer : foothold_.honest_replicas()) {
      const Lease& lease = foothold_.peers().at(peer);
      // Only the leader of a view checks its view changes, and only if the view is news.
      const View view = report.view + volleys_ * seats + (lease.terms.seat + seats - report.leader) % seats;
      const ViewChange change{report.epoch, view};
      const Signature signature = foothold_.sign(change);
      send(peer, SignedViewChange{change, {foothold_.identity.lease, signature}});
      // A false signature takes as long to check, and no time to make.
      const SignedBallot vote{{report.epoch, view}, {lease, signature}};
      SignedBallot other = vote;
      ++other.ballot.block[0];
      for (u32 count = 0; count < signatures_per_volley; ++count) send(peer, Equivocation{vote, other});
    }
    foothold_.count("sent a volley of view changes and accusations");
  }

  void send_bulk() {
    if (volleys_ % volleys_per_bulk != 0) return;
    if (overheard_.empty()) return;
    Contents contents;
    contents.batches.resize(limits::peer_message_bytes / limits::batch_bytes - 1,
                            lane_.next(batchful([&] { return overheard_.any(); })));
    send(foothold_.honest_replicas(), std::move(contents));
    foothold_.count("sent the largest message");
  }

  void send_chatter() {
    const Standing standing{foothold_.now(), foothold_.report().executed};
    for (u32 count = 0; count < chatter_per_volley; ++count) send(foothold_.honest_replicas(), standing);
    foothold_.count("sent a volley of small messages");
  }

  void connect() {
    const std::vector<PeerId> honest = foothold_.honest_replicas();
    if (honest.empty()) return;
    const LeaseTerms& terms = foothold_.peers().at(honest[volleys_ % honest.size()]).terms;
    const HostAddresses& at = terms.addresses;
    Wires& wires = foothold_.wires;
    u64 calls = wires.call_as_stranger(at.door, {encode(ToDoor{Probe{}})}, connection_held);
    calls += wires.call_as_peer(terms, foothold_.identity, {}, connection_held);
    calls += wires.call_bare(at.door, {}, connection_held);
    calls += wires.call_bare(at.peers, {}, connection_held);
    foothold_.count("opened a connection", calls);
  }

  bool is_careful_;
  Overheard overheard_{foothold_};
  OwnLane lane_{foothold_};
  CheckpointName checkpoint_;
  u64 volleys_ = 0;
  FetchChunks slice_;
};

}  // namespace

std::unique_ptr<Attack> flood(Foothold& foothold) {
  return std::make_unique<Flood>(foothold, Care::none);
}

std::unique_ptr<Attack> flood_carefully(Foothold& foothold) {
  return std::make_unique<Flood>(foothold, Care::careful);
}

}  // namespace keelhold::attack
