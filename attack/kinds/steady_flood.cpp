// A flood that is tuned to the limits: everything at once and all the time, each at the rate that honest
// replicas still serve, so that nothing waits in its own queues. It withholds its prepare votes, since they
// would say how far it has executed.

#include "attack/kinds.hpp"
#include "attack/overheard.hpp"
#include "attack/own_lane.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration volley_period = 2ms;
// The largest batches for which a seat without payments need not pause.
constexpr std::size_t replays_per_batch = 140;
constexpr u64 replay_batches_per_heavy_batch = 2;
constexpr u64 accounts_per_piece = 25'000;
// Two thirds of a link's pace.
constexpr u32 chatter_per_volley = 16;

class SteadyFlood final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(volley_period, [this] {
      send_batch();
      if (!foothold_.is_door()) send_volley();
    });
    if (!foothold_.is_door())
      foothold_.every(volley_period * static_cast<int>(foothold_.cluster.f()), [this] { look_up(); });
  }

  void from_caller(CallerId from, ToDoor message) override {
    if (const auto* submit = as<Submit>(message)) return overheard_.listen(submit->request);
    Attack::from_caller(from, std::move(message));
  }

  void from_peer(PeerId from, PeerMessage message) override {
    overheard_.listen(message);
    if (foothold_.is_door()) lane_.observe(message);
    if (const auto* standing = as<Standing>(message); standing != nullptr && !standing->checkpoints.empty())
      checkpoint_ = std::ranges::max(standing->checkpoints);
    if (const auto* batch = as<SharedBatch>(message)) newest_batch_ = *batch;
    const bool is_reply = as<Piece>(message) != nullptr || as<LookedUp>(message) != nullptr;
    if (!is_reply) Attack::from_peer(from, std::move(message));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    lane_.observe(message);
    if (const auto* standing = as<Standing>(message))
      return foothold_.send_within_role(to, Standing{standing->sent});
    if (as<Attestation>(message) == nullptr && as<Prepare>(message) == nullptr)
      foothold_.send_within_role(to, message);
  }

 private:
  void send_batch() {
    if (overheard_.empty() || !lane_.has_credit()) return;
    std::vector<Request> requests;
    if (++batches_ % (replay_batches_per_heavy_batch + 1) == 0) {
      GatewayCommand command{.key = foothold_.identity.key.public_key()};
      command.set_body({.reads = std::vector<LedgerRead>(limits::operations_per_request, ReadMember{})});
      requests.emplace_back(GatewayRequest{command, foothold_.sign(command)});
    } else {
      while (requests.size() < replays_per_batch) requests.emplace_back(overheard_.any());
    }
    lane_.append(lane_.next(requests));
    foothold_.count("sent a small batch");
  }

  void send_volley() {
    const std::vector<PeerId> replicas = foothold_.honest_replicas();
    const auto send = [&](const PeerMessage& message) { foothold_.send_within_role(replicas, message); };
    const Height executed = std::max(foothold_.report().executed, checkpoint_.height);
    const u64 pieces = 1 + foothold_.cluster.genesis().opening.accounts / accounts_per_piece;
    send(FetchPiece{checkpoint_, static_cast<u32>(foothold_.below(pieces))});
    // A fetch says that all blocks before its first are executed, so the first is always the same.
    const auto blocks =
        static_cast<u32>(std::min<u64>(executed.value - checkpoint_.height.value, limits::parts_per_reply));
    send(FetchContents{.first = checkpoint_.height + 1,
                       .offset = static_cast<u32>(foothold_.below(blocks + 1) * limits::least_block_bytes)});
    if (newest_batch_) send(FetchBatches{newest_batch_->epoch, 0, newest_batch_->tip()});
    for (u32 count = 0; count < chatter_per_volley; ++count) send(Standing{foothold_.now()});
    foothold_.count("sent a volley of fetches and small messages");
  }

  void look_up() {
    std::vector<PeerId> honest;
    for (const auto& [peer, lease] : foothold_.peers()) {
      if (!foothold_.is_hostile(lease.terms.seat)) honest.push_back(peer);
    }
    const u64 sealed = foothold_.report().archive.sealed * foothold_.cluster.segment_entries();
    const EntriesAt run{.start = foothold_.below(sealed + 1), .count = limits::entries_per_query};
    foothold_.send_within_role(honest, LookUp{++look_ups_, run});
    foothold_.count("looked up history");
  }

  Overheard overheard_{foothold_};
  OwnLane lane_{foothold_};
  CheckpointName checkpoint_;
  SharedBatch newest_batch_;
  u64 batches_ = 0;
  u64 look_ups_ = 0;
};

}  // namespace

std::unique_ptr<Attack> flood_steadily(Foothold& foothold) {
  return std::make_unique<SteadyFlood>(foothold);
}

}  // namespace keelhold::attack
