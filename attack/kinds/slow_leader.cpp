// As leader, proposes as late as it can without being replaced. It knows the bound, since it measures the
// same network as its judges, and feels its way up from there until one of them complains. In any role it
// answers pings late and claims a slow disk, to stretch the bound, and it votes only when that keeps it in
// office.

#include "attack/ambition.hpp"
#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

// Of the bound, in percent.
constexpr int first_share = 70;
constexpr int share_step = 2;
constexpr int share_setback = 20;
constexpr Duration step_period = 250ms;

constexpr Duration echo_delay = 400ms;
constexpr Duration claimed_sync_time = 10s;

class SlowLeader final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(step_period, [this] {
      if (foothold_.leads() && !found_limit_) share_ += share_step;
    });
  }

  // The puppet proposes the moment that summaries certify something, so it is the summaries that are held.
  void from_peer(PeerId from, PeerMessage message) override {
    if (const auto* progress = as<Progress>(message)) note_complaint(from, *progress);
    if (!foothold_.leads()) return Attack::from_peer(from, std::move(message));
    if (as<Reminder>(message)) return foothold_.count("ignored a reminder");
    if (!as<SharedSummary>(message)) return Attack::from_peer(from, std::move(message));
    foothold_.count("held back a proposal");
    foothold_.later(foothold_.report().leader_bound * share_ / 100,
                    [this, from, message = std::move(message)] { foothold_.deliver(from, message); });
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

 private:
  void note_complaint(PeerId from, const Progress& progress) {
    const std::pair place(progress.epoch, progress.view);
    if (!foothold_.leads() || progress.wish <= progress.view || place == last_complaint_in_) return;
    if (foothold_.is_hostile(foothold_.seat_of(from))) return;
    last_complaint_in_ = place;
    found_limit_ = true;
    share_ = std::max(share_setback, share_ - share_setback);
  }

  int share_ = first_share;
  bool found_limit_ = false;
  std::optional<std::pair<Epoch, View>> last_complaint_in_;
};

}  // namespace

std::unique_ptr<Attack> slow_leader(Foothold& foothold) {
  return std::make_unique<SlowLeader>(foothold);
}

}  // namespace keelhold::attack
