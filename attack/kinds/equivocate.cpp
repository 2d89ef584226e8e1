// Shows the victims one world and everybody else another: other proposals, each of them justified, other
// batches under the same numbers, other summaries, attestations and view changes. It votes for whichever
// block each peer prepared, so that a quorum one short would decide two.

#include "attack/kinds.hpp"
#include "consensus/view_change.hpp"

namespace keelhold::attack {
namespace {

constexpr std::size_t most_twins = 256;

class Equivocate final : public Attack {
 public:
  using Attack::Attack;

  void from_peer(PeerId from, PeerMessage message) override {
    if (const auto* prepare = as<Prepare>(message);
        prepare && !foothold_.is_hostile(foothold_.seat_of(from))) {
      foothold_.send(from, Prepare{prepare->ballot, foothold_.sign(prepare->ballot)});
      foothold_.send(from, Commit{prepare->ballot});
      foothold_.count("voted as a peer did");
    }
    Attack::from_peer(from, std::move(message));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    // It does not accuse itself or its friends.
    if (as<Equivocation>(message) || as<SignedBallot>(message)) return;
    std::vector<PeerId> victims;
    std::vector<PeerId> others;
    for (const PeerId peer : to)
      (foothold_.is_victim(foothold_.seat_of(peer)) ? victims : others).push_back(peer);
    foothold_.send(others, message);
    if (!victims.empty()) foothold_.send(victims, twin_of(message));
  }

 private:
  PeerMessage twin_of(const PeerMessage& message) {
    if (const auto* proposal = as<Proposal>(message)) return twin(*proposal);
    if (const auto* prepare = as<Prepare>(message)) return twin(*prepare);
    if (const auto* batch = as<SharedBatch>(message)) return twin(*batch);
    if (const auto* summary = as<SharedSummary>(message)) return twin((*summary)->summary);
    if (const auto* change = as<SignedViewChange>(message)) return twin(*change);
    if (const auto* new_view = as<NewView>(message)) return twin(*new_view);
    if (const auto* attestation = as<Attestation>(message)) return twin(*attestation);
    return message;
  }

  // With another deputy, it is as well proved as the real one.
  Proposal twin(Proposal proposal) {
    Block& block = proposal.block;
    do {
      block.deputy = static_cast<Seat>((block.deputy + 1) % foothold_.cluster.seats());
    } while (block.deputy == block.leader);
    const Ballot ballot = ballot_of(proposal.view, block);
    proposal.signature = proposal.is_vote ? foothold_.sign(ballot) : foothold_.sign(ProposedBallot{ballot});
    foothold_.count("proposed two blocks");
    return proposal;
  }

  Prepare twin(Prepare prepare) {
    ++prepare.ballot.block[0];
    prepare.signature = foothold_.sign(prepare.ballot);
    foothold_.count("prepared two blocks");
    return prepare;
  }

  SharedBatch twin(const SharedBatch& real) {
    if (real->lane.seat != foothold_.seat()) return real;
    std::vector<Request> requests = real->requests();
    std::ranges::reverse(requests);
    requests.push_back(requests.front());
    BatchHeader header = *real;
    if (const auto parent = twins_.find(header.parent); parent != twins_.end())
      header.parent = parent->second;
    const SharedBatch batch = make_batch(header, requests);
    if (twins_.size() >= most_twins) twins_.clear();
    twins_[real->digest()] = batch->digest();
    foothold_.count("sent two batches");
    return batch;
  }

  SharedSummary twin(Summary summary) {
    for (LaneAck& ack : summary.lanes) {
      for (Digest& digest : ack.digests) {
        if (const auto found = twins_.find(digest); found != twins_.end()) digest = found->second;
      }
    }
    return foothold_.signed_summary(std::move(summary));
  }

  SignedViewChange twin(SignedViewChange change) {
    change.change.locks.clear();
    change.endorsement.signature = foothold_.sign(change.change);
    foothold_.count("hid its locks");
    return change;
  }

  NewView twin(NewView new_view) {
    for (SignedViewChange& change : new_view.changes) {
      if (change.endorsement.lease == foothold_.identity.lease) change = twin(change);
    }
    return new_view;
  }

  Attestation twin(Attestation attestation) {
    ++attestation.block.deputy;
    attestation.header.block = digest_of(attestation.block);
    attestation.signature = foothold_.sign(attestation.header);
    foothold_.count("attested two headers");
    return attestation;
  }

  std::map<Digest, Digest> twins_;  // of this lane's batches
};

}  // namespace

std::unique_ptr<Attack> equivocate(Foothold& foothold) {
  return std::make_unique<Equivocate>(foothold);
}

}  // namespace keelhold::attack
