// As leader, proposes everything as late as it can without being replaced. It knows the bound, since it
// measures the same network as its judges, and gives way a little whenever one complains. On top of that it
// runs up debt as fast as it repays it. In any role it answers pings late and claims a slow disk, to
// stretch the bound, and it votes only when that keeps it in office.
//
// Or it is late only for the lanes of f seats, always, and by the whole bound.

#include "attack/ambition.hpp"
#include "attack/kinds.hpp"
#include "consensus/clock_slots.hpp"
#include "consensus/leader_debts.hpp"

namespace keelhold::attack {
namespace {

// Of the bound, in percent.
constexpr int first_share = 90;
constexpr int share_setback = 10;
// It is this much later still, as often as it can repay that. Longer stalls cost more for each ms.
constexpr Duration overrun = 10ms;

constexpr Duration echo_delay = 400ms;
constexpr Duration claimed_sync_time = 10s;

class SlowLeader : public Attack {
 public:
  using Attack::Attack;

  void from_peer(PeerId from, PeerMessage message) override {
    if (const auto* progress = as<Progress>(message)) note_complaint(from, *progress);
    if (foothold_.leads() && as<Reminder>(message)) return foothold_.count("ignored a reminder");
    if (as<SharedSummary>(message)) owed_since_ = std::min(owed_since_, foothold_.now());
    Attack::from_peer(from, std::move(message));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    if (as<Proposal>(message) && holds_proposals()) return hold_proposal(to, message);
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
  Duration within_bound() const { return foothold_.report().leader_bound * share_ / 100; }

 private:
  virtual bool holds_proposals() const { return true; }

  // No judge can have seen this block's certificate before the first summary since the block before.
  void hold_proposal(std::span<const PeerId> to, const PeerMessage& proposal) {
    const Time now = foothold_.now();
    const Time since = std::min(std::exchange(owed_since_, never), now);
    const Duration into_period = now.time_since_epoch() % LeaderDebts::time_to_repay(overrun);
    const Duration extra = std::max(overrun - into_period, Duration{});
    foothold_.count("held back a proposal");
    foothold_.later(
        std::max(since + within_bound() + extra - now, Duration{}),
        [this, to = std::vector(to.begin(), to.end()), proposal] { foothold_.send(to, proposal); });
  }

  void note_complaint(PeerId from, const Progress& progress) {
    const std::pair place(progress.epoch, progress.view);
    if (!foothold_.leads() || progress.wish <= progress.view || place == last_complaint_in_) return;
    if (foothold_.is_hostile(foothold_.seat_of(from))) return;
    last_complaint_in_ = place;
    share_ = std::max(share_setback, share_ - share_setback);
  }

  int share_ = first_share;
  Time owed_since_ = never;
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
    // The puppet may wait for the gap between blocks as well.
    foothold_.later(within_bound() - ClockSlots(foothold_.cluster).length(),
                    [this, from, message = std::move(message)] { foothold_.deliver(from, message); });
  }

 private:
  bool holds_proposals() const override { return false; }
};

}  // namespace

std::unique_ptr<Attack> slow_lanes(Foothold& foothold) {
  return std::make_unique<SlowLanes>(foothold);
}

std::unique_ptr<Attack> slow_leader(Foothold& foothold) {
  return std::make_unique<SlowLeader>(foothold);
}

}  // namespace keelhold::attack
