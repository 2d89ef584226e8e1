#pragma once

#include "attack/attack.hpp"

namespace keelhold::attack {

// PBFT's timer: a replica complains only when nothing has been executed for a fixed time. The leader watch
// goes on wishing for a new view, but until then nobody hears of it.
class FixedTimeout : public Attack {
 public:
  // The longest that Keelhold allows itself for replacing a dead leader. Real systems wait longer.
  static constexpr Duration timeout = 500ms;

  using Attack::Attack;

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    const auto* progress = as<Progress>(message);
    if (progress == nullptr) return Attack::to_peers(to, message);
    const std::tuple place(progress->epoch, progress->view, foothold_.report().executed);
    if (std::exchange(place_, place) != place) moved_at_ = foothold_.now();
    Progress heard = *progress;
    if (foothold_.now() < moved_at_ + timeout) heard.wish = heard.view;
    foothold_.send(to, heard);
  }

  // An attacker who takes this replica knows the timeout, and that gathering a block counts towards it.
  void amend(ReplicaReport& report) const override { report.leader_bound = timeout * 9 / 10; }

 private:
  std::tuple<Epoch, View, Height> place_;
  Time moved_at_ = foothold_.now();
};

}  // namespace keelhold::attack
