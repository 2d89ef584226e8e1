// Plain PBFT: requests reach the replicas only through the leader, which has one bounded proposal under way
// at a time, and is timed by a fixed timeout. A door sends its batches to the leader alone, as a backup
// forwards requests to the primary. No quorum has them until the leader passes them on.

#include <deque>

#include "attack/textbook/designs.hpp"
#include "attack/textbook/fixed_timeout.hpp"
#include "consensus/cut.hpp"

namespace keelhold::attack {
namespace {

// A usual size for BFT-SMaRt's batches. Here it is a sliding window, which wastes less time than one batch
// after another.
constexpr std::size_t most_unexecuted_operations = 1024;

class ThroughLeader final : public FixedTimeout {
 public:
  using FixedTimeout::FixedTimeout;

  void from_peer(PeerId from, PeerMessage message) override {
    const auto* batch = as<SharedBatch>(message);
    if (batch == nullptr) return Attack::from_peer(from, std::move(message));
    const Seat lane = (*batch)->lane.seat;
    if (foothold_.seat_of(from) == lane && foothold_.leads()) take(*batch);
    // The replica takes a batch only from its lane's owner.
    for (const PeerId owner : replicas_where([&](Seat seat) { return seat == lane; })) {
      foothold_.deliver(owner, message);
    }
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    if (const auto* attestation = as<Attestation>(message)) on_executed(attestation->block);
    const auto* batch = as<SharedBatch>(message);
    if (batch == nullptr || (*batch)->lane.seat != foothold_.seat())
      return FixedTimeout::to_peers(to, message);
    if (foothold_.leads()) return take(*batch);
    for (const PeerId peer : to) {
      if (foothold_.seat_of(peer) == foothold_.report().leader) foothold_.send(peer, message);
    }
  }

 private:
  std::vector<PeerId> replicas_where(const auto& is_chosen) const {
    std::vector<PeerId> chosen;
    for (const auto& [peer, lease] : foothold_.peers()) {
      if (lease.terms.role == Role::replica && is_chosen(lease.terms.seat)) chosen.push_back(peer);
    }
    return chosen;
  }

  // The lanes' credit bounds what waits here.
  void take(const SharedBatch& batch) {
    const std::pair term(batch->epoch, foothold_.report().view);
    if (term < term_) return;
    if (std::exchange(term_, term) != term) {
      taken_.clear();
      waiting_.clear();
      under_way_.clear();
    }
    if (batch->id() <= taken_[batch->lane]) return;
    taken_[batch->lane] = batch->id();
    waiting_.push_back(batch);
    pass_on();
  }

  void on_executed(const Block& block) {
    if (block.epoch != term_.first) return;
    std::erase_if(under_way_, [&](const SharedBatch& batch) {
      return batch->id() <= tip_in(block.tips, batch->lane).id();
    });
    pass_on();
  }

  void pass_on() {
    u64 operations = 0;
    for (const SharedBatch& batch : under_way_) operations += batch->operations();
    for (; !waiting_.empty() && operations < most_unexecuted_operations; waiting_.pop_front()) {
      const SharedBatch& batch = under_way_.emplace_back(waiting_.front());
      operations += batch->operations();
      foothold_.send(replicas_where([&](Seat seat) { return seat != batch->lane.seat; }), batch);
    }
  }

  std::pair<Epoch, View> term_;
  std::map<LaneId, BatchId> taken_;  // the last of each lane
  std::deque<SharedBatch> waiting_;
  std::vector<SharedBatch> under_way_;
};

}  // namespace

std::unique_ptr<Attack> through_leader(Foothold& foothold) {
  return std::make_unique<ThroughLeader>(foothold);
}

}  // namespace keelhold::attack
