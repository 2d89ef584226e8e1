// As leader, proposes everything as late as it can without being replaced. It knows the bound, since it
// measures the same network as its judges. To that it adds the time before they start their clocks, takes off
// the time that its slowest recent block took, and gives way a little whenever one complains. It goes to the
// full bound as often as it may, and otherwise to the usual one. In any role it answers pings late and claims
// a slow disk, to stretch the bounds, and it votes only when that keeps it in office.
//
// Or it is late only for f lanes, always, and by the full bound. Their owners complain, and are too few.

#include "attack/ambition.hpp"
#include "attack/kinds.hpp"
#include "ordering/leader_watch.hpp"

namespace keelhold::attack {
namespace {

// Of the bound, in percent.
constexpr int first_share = 95;
constexpr int share_setback = 10;
constexpr Duration head_start = 3ms;
// It keeps its judges' score, somewhat more strictly, and is late in spells that end well short of their
// limit.
constexpr int marks_for_being_late = Punctuality::marks_for_being_late * 3 / 2;
constexpr int marks_risked = Punctuality::most_marks * 3 / 10;
// A slow block is remembered for about this many more.
constexpr int blocks_remembered = 8;

constexpr Duration echo_delay = 400ms;
constexpr Duration claimed_sync_time = 10s;

class SlowLeader : public Attack {
 public:
  using Attack::Attack;

  // The puppet proposes the moment that summaries certify something, so it is the summaries that are held.
  void from_peer(PeerId from, PeerMessage message) override {
    if (const auto* progress = as<Progress>(message)) note_complaint(from, *progress);
    if (!foothold_.leads()) return Attack::from_peer(from, std::move(message));
    if (as<Reminder>(message)) return foothold_.count("ignored a reminder");
    if (!as<SharedSummary>(message)) return Attack::from_peer(from, std::move(message));
    foothold_.count("held back a proposal");
    const Duration hold = hold_within(limit());
    foothold_.later(hold, [this, from, hold, message = std::move(message)] {
      if (++released_ == foothold_.cluster.f() + 1U) next_ = {{}, foothold_.now(), hold};
      foothold_.deliver(from, message);
    });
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

 protected:
  Duration hold_within(Duration limit) const { return std::max(limit - block_time_, Duration{}); }
  Duration share_of(Duration bound) const { return bound * share_ / 100; }

 private:
  struct Timed {
    Height height;
    Time released;  // about when its certificate was complete
    Duration held;
  };

  virtual Duration limit() const {
    return is_in_spell_ ? head_start + share_of(foothold_.report().leader_bound) : share_of(usual_bound());
  }

  Duration usual_bound() const {
    return LeaderWatch::usual_bound(foothold_.cluster, foothold_.report().leader_bound);
  }

  void keep_score(Duration took) {
    marks_ = took > usual_bound() ? marks_ + marks_for_being_late : std::max(marks_ - 1, 0);
    is_in_spell_ = marks_ == 0 || (is_in_spell_ && marks_ < marks_risked);
  }

  // The judges decide about when this replica has executed.
  void time_block(const PeerMessage& message) {
    const auto* proposal = as<Proposal>(message);
    if (proposal != nullptr && std::exchange(released_, 0) > foothold_.cluster.f() && !timed_) {
      timed_ = {proposal->block.height, next_.released, next_.held};
    }
    const auto* attestation = as<Attestation>(message);
    if (attestation == nullptr || !timed_ || attestation->block.height < timed_->height) return;
    const Duration took = foothold_.now() - timed_->released;
    keep_score(std::exchange(timed_, std::nullopt)->held + took);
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
  int marks_ = 0;
  bool is_in_spell_ = false;
  std::size_t released_ = 0;  // summaries, since the last proposal
  Timed next_{};
  std::optional<Timed> timed_;
  Duration block_time_{};
  std::optional<std::pair<Epoch, View>> last_complaint_in_;
};

// The puppet lists the victims' batches late, and no certificate that it makes can do without its own
// summary.
class SlowLanes final : public SlowLeader {
 public:
  using SlowLeader::SlowLeader;

  void from_peer(PeerId from, PeerMessage message) override {
    if (!foothold_.leads() || !foothold_.is_victim(foothold_.seat_of(from)) || as<Reminder>(message))
      return SlowLeader::from_peer(from, std::move(message));
    if (!as<SharedBatch>(message) && !as<SharedSummary>(message))
      return Attack::from_peer(from, std::move(message));  // NOLINT(bugprone-parent-virtual-call)
    foothold_.count("held back a lane");
    foothold_.later(hold_within(share_of(LeaderWatch::full_bound(foothold_.report().leader_bound))),
                    [this, from, message = std::move(message)] { foothold_.deliver(from, message); });
  }

 private:
  // One more complaint would be enough, so it gives the others no cause.
  Duration limit() const override { return {}; }
};

}  // namespace

std::unique_ptr<Attack> slow_lanes(Foothold& foothold) {
  return std::make_unique<SlowLanes>(foothold);
}

std::unique_ptr<Attack> slow_leader(Foothold& foothold) {
  return std::make_unique<SlowLeader>(foothold);
}

}  // namespace keelhold::attack
