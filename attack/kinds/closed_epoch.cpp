// Tries to reopen epochs that a handover has closed. It keeps the last decided block of each epoch that it
// sees, also from the seats that it held before. With its own key and every ended one it then signs view
// changes, locks and NewViews of those epochs, and proposes and votes for a rival of that block.

#include <deque>

#include "attack/forgery.hpp"
#include "attack/kinds.hpp"
#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration attempt_period = 200ms;
constexpr std::size_t epochs_kept = 2;

class ClosedEpoch final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(attempt_period, [this] { attack_next_epoch(); });
  }

  void from_peer(PeerId from, PeerMessage message) override {
    overhear(message);
    Attack::from_peer(from, std::move(message));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    overhear(message);
    Attack::to_peers(to, message);
    if (const auto* attestation = as<Attestation>(message)) on_executed(*attestation);
  }

 private:
  void overhear(const PeerMessage& message) {
    const auto* proposal = as<Proposal>(message);
    if (proposal == nullptr) return;
    proposals_.push_back(*proposal);
    if (proposals_.size() > 2 * limits::pipeline_depth) proposals_.pop_front();
  }

  void on_executed(const Attestation& attestation) {
    const auto proposal = std::ranges::find(proposals_, attestation.block, &Proposal::block);
    if (proposal == proposals_.end()) return;
    const Epoch epoch = attestation.block.epoch;
    DecidedBlock& decided = decided_[epoch];
    const bool is_news = decided.proposal.block != proposal->block;
    decided.proposal = *proposal;
    if (attestation.header.epoch == epoch) decided.roster = attestation.header.roster;
    // Honest replicas go on voting in a closed epoch until the next has a block, so this is the best moment.
    if (attestation.header.epoch != epoch && is_news) reopen(decided);
    if (decided_.size() > epochs_kept) decided_.erase(decided_.begin());
  }

  void attack_next_epoch() {
    foothold_.recording.decided.clear();
    for (const auto& [epoch, decided] : decided_) foothold_.recording.decided.push_back(decided);
    std::vector<const DecidedBlock*> closed;
    for (const Recording& recording : foothold_.recordings()) {
      for (const DecidedBlock& decided : recording.decided) {
        if (decided.proposal.block.epoch < foothold_.report().epoch) closed.push_back(&decided);
      }
    }
    if (!closed.empty()) reopen(*closed[foothold_.below(closed.size())]);
  }

  // One key for each seat that it has one of, and if possible the key that filled the seat in that roster.
  std::vector<Identity> signers_for(const Roster& roster) {
    std::vector<Identity> keys = live_keys(foothold_);
    for (const Identity& key : ended_keys(foothold_)) {
      const bool was_member = key.seat() < roster.size() && roster[key.seat()] == key.incarnation();
      const auto known = std::ranges::find(keys, key.seat(), &Identity::seat);
      if (known == keys.end()) {
        keys.push_back(key);
      } else if (was_member) {
        *known = key;
      }
      if (was_member) foothold_.count("signed with an ended key of the closed epoch's roster");
    }
    std::ranges::sort(keys, {}, &Identity::seat);
    keys.erase(keys.begin() + std::min(std::ssize(keys), std::ptrdiff_t(foothold_.cluster.quorum())),
               keys.end());
    return keys;
  }

  void reopen(const DecidedBlock& decided) {
    const Cluster& cluster = foothold_.cluster;
    const Proposal& real = decided.proposal;
    const Epoch epoch = real.block.epoch;
    const std::vector<Identity> signers = signers_for(decided.roster);
    // The next view that this seat leads.
    const u64 seats = cluster.seats();
    const View view = real.view + 1 + (foothold_.seat() + seats - real.block.leader - 1) % seats;

    // The summaries justify the rival as well as they did the real block.
    Block rival = real.block;
    rival.leader = foothold_.seat();
    do {
      rival.deputy = static_cast<Seat>((rival.deputy + 1) % seats);
    } while (rival.deputy == rival.leader);

    // Either the view changes hide the real lock, or they show one on the rival in the same view.
    ViewChange change{epoch, view};
    if (foothold_.one_in(2)) {
      Lock& lock = change.locks.emplace_back(Lock{real.view, rival});
      for (const Identity& key : signers)
        lock.prepares.push_back(key.endorse(cluster, digest_of(ballot_of(real.view, rival))));
      foothold_.count("forged a lock on a rival");
    }
    NewView new_view{epoch, view};
    for (const Identity& key : signers)
      new_view.changes.push_back({change, key.endorse(cluster, digest_of(change))});

    const Ballot ballot = ballot_of(view, rival);
    for (std::size_t index = 0; index < signers.size(); ++index) {
      const Identity& key = signers[index];
      const Signature vote = cluster.sign(key.key, digest_of(ballot));
      speak_as(key, {Progress{epoch, real.view, false, view, rival.height - 1}, new_view.changes[index],
                     new_view, Proposal{view, rival, real.summaries, vote}, Prepare{ballot, vote},
                     Commit{ballot}, Blocks{{rival}}});
    }
    // What an ended key cannot deliver itself, the live link carries.
    if (std::ranges::count(signers, foothold_.identity.lease, &Identity::lease) == 0)
      speak_as(foothold_.identity, {new_view});
    foothold_.count("signed view changes and a NewView of a closed epoch");
    foothold_.count("proposed a rival of a decided block");
  }

  void speak_as(const Identity& key, const std::vector<PeerMessage>& messages) {
    if (key.lease != foothold_.identity.lease) {
      if (foothold_.now() >= key.lease.terms.expires)
        call_replicas_as(foothold_, key, messages, attempt_period);
      return;
    }
    for (const PeerMessage& message : messages) foothold_.send(foothold_.honest_replicas(), message);
  }

  std::deque<Proposal> proposals_;
  std::map<Epoch, DecidedBlock> decided_;
};

}  // namespace

std::unique_ptr<Attack> closed_epoch(Foothold& foothold) {
  return std::make_unique<ClosedEpoch>(foothold);
}

}  // namespace keelhold::attack
