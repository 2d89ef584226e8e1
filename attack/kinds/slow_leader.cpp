// As leader, proposes everything as late as it can without being replaced. It knows the bound, since it
// measures the same network as its judges, and gives way a little whenever one complains. On top of that it
// spends its grace as fast as it earns it. In any role it answers pings late and claims a slow disk, to
// stretch the bound, and it votes only when that keeps it in office.
//
// Or it is late only for the lanes of f seats, always, and by the whole bound.

#include "attack/ambition.hpp"
#include "attack/kinds.hpp"
#include "ordering/leader_monitor.hpp"

namespace keelhold::attack {
namespace {

// Of the bound, in percent.
constexpr int first_share = 90;
constexpr int share_setback = 10;
// It is this much later still, at intervals that earn back twice as much.
constexpr Duration overrun = 10ms;
constexpr Duration overrun_period = 2 * overrun * LeaderMonitor::time_to_earn_grace;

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
    hold(from, std::move(message), delay());
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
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

  void hold(PeerId from, PeerMessage message, Duration wait) {
    foothold_.later(wait, [this, from, message = std::move(message)] { foothold_.deliver(from, message); });
  }

 private:
  // The puppet may wait for the gap between blocks as well.
  virtual Duration delay() const {
    const Duration in_period = foothold_.now().time_since_epoch() % overrun_period;
    return within_bound() - Cadence(foothold_.cluster).blocks + std::max(overrun - in_period, Duration{});
  }

  void note_complaint(PeerId from, const Progress& progress) {
    const std::pair place(progress.epoch, progress.view);
    if (!foothold_.leads() || progress.wish <= progress.view || place == last_complaint_in_) return;
    if (foothold_.is_hostile(foothold_.seat_of(from))) return;
    last_complaint_in_ = place;
    share_ = std::max(share_setback, share_ - share_setback);
  }

  int share_ = first_share;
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
    hold(from, std::move(message), within_bound() - Cadence(foothold_.cluster).incomplete_blocks);
  }

 private:
  Duration delay() const override { return {}; }
};

}  // namespace

std::unique_ptr<Attack> slow_lanes(Foothold& foothold) {
  return std::make_unique<SlowLanes>(foothold);
}

std::unique_ptr<Attack> slow_leader(Foothold& foothold) {
  return std::make_unique<SlowLeader>(foothold);
}

}  // namespace keelhold::attack
