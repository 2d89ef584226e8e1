// As leader, proposes as late as it can without being replaced. A reminder tells it that a judge has started
// its clock, and it knows the bound, since it measures the same network. So it does nothing until the bound
// is up but for the time that a block takes, and gives way a little whenever a judge complains. In any role
// it answers pings late and claims a slow disk, to stretch the bound, and it votes only when that keeps it in
// office.

#include "attack/ambition.hpp"
#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

// Of the bound, in percent.
constexpr int first_share = 95;
constexpr int share_setback = 10;
// A judge's clock is running by then, even if its reminder was lost.
constexpr int bounds_without_reminder = 2;
// A slow block is remembered for about this many more.
constexpr int blocks_remembered = 32;

constexpr Duration echo_delay = 400ms;
constexpr Duration claimed_sync_time = 10s;

class SlowLeader final : public Attack {
 public:
  using Attack::Attack;

  // The puppet proposes the moment that summaries certify something, so it is the summaries that are held.
  void from_peer(PeerId from, PeerMessage message) override {
    if (const auto* progress = as<Progress>(message)) note_complaint(from, *progress);
    if (!foothold_.leads()) return Attack::from_peer(from, std::move(message));
    const Duration bound = foothold_.report().leader_bound;
    if (as<Reminder>(message)) {
      foothold_.count("ignored a reminder");
      return release_in(bound * share_ / 100 - block_time_);
    }
    if (!as<SharedSummary>(message)) return Attack::from_peer(from, std::move(message));
    foothold_.count("held back a proposal");
    held_.insert_or_assign(from, std::move(message));
    release_in(bounds_without_reminder * bound);
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    time_block(message);
    if (const auto* echo = as<Echo>(message)) {
      foothold_.count("feigned a slow network");
      return foothold_.later(echo_delay, [this, to = std::vector(to.begin(), to.end()), sent = echo->sent] {
        foothold_.send(to, Echo{sent, claimed_sync_time});
      });
    }
    const bool is_vote = as<Prepare>(message) || as<Commit>(message);
    if (is_vote && !foothold_.is_hostile(foothold_.report().leader))
      return foothold_.count("withheld a vote");
    foothold_.send(to, with_complaint(foothold_, message));
  }

 private:
  void release_in(Duration wait) {
    if (foothold_.now() + wait >= release_at_) return;
    release_at_ = foothold_.now() + wait;
    foothold_.later(wait, [this, due = release_at_] {
      if (due != release_at_) return;
      release_at_ = never;
      released_at_ = foothold_.now();
      for (auto& [from, summary] : std::exchange(held_, {})) foothold_.deliver(from, std::move(summary));
    });
  }

  // The judges decide about when this replica has executed.
  void time_block(const PeerMessage& message) {
    if (const auto* proposal = as<Proposal>(message)) proposed_ = std::max(proposed_, proposal->block.height);
    const auto* attestation = as<Attestation>(message);
    if (attestation == nullptr || attestation->block.height != proposed_ || !released_at_) return;
    const Duration took = foothold_.now() - *std::exchange(released_at_, std::nullopt);
    block_time_ = std::max(took, block_time_ - block_time_ / blocks_remembered);
  }

  void note_complaint(PeerId from, const Progress& progress) {
    const std::pair place(progress.epoch, progress.view);
    if (!foothold_.leads() || progress.wish <= progress.view || place == last_complaint_in_) return;
    if (foothold_.is_hostile(foothold_.seat_of(from))) return;
    last_complaint_in_ = place;
    share_ = std::max(share_setback, share_ - share_setback);
  }

  int share_ = first_share;
  std::map<PeerId, PeerMessage> held_;  // the newest of each
  Time release_at_ = never;
  std::optional<Time> released_at_;
  Height proposed_;
  Duration block_time_{};
  std::optional<std::pair<Epoch, View>> last_complaint_in_;
};

}  // namespace

std::unique_ptr<Attack> slow_leader(Foothold& foothold) {
  return std::make_unique<SlowLeader>(foothold);
}

}  // namespace keelhold::attack
