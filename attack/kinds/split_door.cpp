// A door that gives a usable batch to only some seats. The others get nothing, a rival, or the same batch
// with bad tags and false signatures. If its seat is taken too, the replica votes for nothing and passes on
// no batch, so that each block needs every honest seat. As leader it also sends no proof.

#include "attack/ambition.hpp"
#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration favour_lasts = 2s;

class SplitDoor final : public Attack {
 public:
  SplitDoor(Foothold& foothold, Split split) : Attack(foothold), split_(split) {}

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    if (!foothold_.is_door()) return from_replica(to, message);
    const auto* real = as<SharedBatch>(message);
    if (real == nullptr) return Attack::to_peers(to, message);
    if (split_ == Split::tags) return foothold_.send(to, with_spoiled_tags(**real));
    for (const PeerId peer : to) {
      if (is_favoured(foothold_.seat_of(peer))) {
        foothold_.send(peer, message);
      } else if (split_ == Split::rivals) {
        foothold_.send(peer, rival_of(**real));
      } else {
        foothold_.count("withheld a batch");
      }
    }
  }

 private:
  // As few as make a proof, and in turn.
  bool is_favoured(Seat seat) const {
    const auto turn = static_cast<u64>(foothold_.now().time_since_epoch() / favour_lasts);
    return (seat + turn) % foothold_.cluster.seats() < foothold_.cluster.weak_quorum();
  }

  void from_replica(std::span<const PeerId> to, const PeerMessage& message) {
    if (as<Prepare>(message) != nullptr || as<Commit>(message) != nullptr)
      return foothold_.count("withheld a vote");
    if (const auto* batch = as<SharedBatch>(message); batch != nullptr && (*batch)->lane.slot > 0)
      return foothold_.count("withheld a copy");
    const auto* real = as<Proposal>(message);
    if (real == nullptr) return foothold_.send(to, with_complaint(foothold_, message));
    Proposal bare = *real;
    bare.summaries.clear();
    foothold_.count("proposed without a proof");
    foothold_.send(to, bare);
  }

  SharedBatch rival_of(const Batch& real) {
    foothold_.count("sent a rival batch");
    return make_batch(real, std::vector(real.size() == 1 ? 2 : 1, real.request(0)));
  }

  // A batch that is sent again must come out the same.
  SharedBatch with_spoiled_tags(const Batch& real) {
    const auto [found, is_new] = spoiled_.try_emplace(real.id());
    if (!is_new) return found->second;
    BatchHeader header = real;
    if (const auto parent = spoiled_.find(real.parent_tip().id()); parent != spoiled_.end())
      header.parent = parent->second->digest();
    std::vector<Request> requests = real.requests();
    if (auto* last = std::get_if<GatewayRequest>(&requests.back())) {
      last->signature = {};
      for (std::size_t seat = 0; seat < last->tags.size(); ++seat) {
        if (!is_favoured(static_cast<Seat>(seat))) last->tags[seat] = {};
      }
      foothold_.count("spoiled tags");
    }
    const SharedBatch batch = found->second = make_batch(header, requests);
    if (spoiled_.size() > limits::seat_batches) spoiled_.erase(spoiled_.begin());
    return batch;
  }

  Split split_;
  std::map<BatchId, SharedBatch> spoiled_;
};

}  // namespace

std::unique_ptr<Attack> split_door(Foothold& foothold, Split split) {
  return std::make_unique<SplitDoor>(foothold, split);
}

}  // namespace keelhold::attack
