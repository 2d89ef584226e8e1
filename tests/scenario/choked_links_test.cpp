// Hostile seats try to make honest replicas send each other more than the mesh reads. The queues would pass
// for a slow network and stretch the leader's bound, or depose an honest leader.

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"
#include "protocol/tags.hpp"
#include "scenario/scenario.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {
namespace {

class ChokedLinks : public Scenario {
 protected:
  void begin_paced(Seat seats) {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan(
        {.seats = seats, .opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 300'000}));
    ASSERT_TRUE(settles());
    stage().run_for(1s);
  }

  // It claims a slow disk, and to have decided nothing.
  static PeerMessage feigning(const PeerMessage& message) {
    if (const auto* echo = as<Echo>(message)) return RecoveryMessage(Echo{echo->sent, 10s});
    const auto* honest = as<Progress>(message);
    if (honest == nullptr) return message;
    Progress progress = *honest;
    progress.decided = {};
    return OrderingMessage(progress);
  }

  // Pays every 100 ms, and returns the median wait of the second half.
  Duration usual_wait(Seat judge, Duration span, const std::function<void()>& step) {
    std::vector<Duration> waits;
    const Time end = stage().now() + span;
    const auto is_before = [&](Time time) { return stage().now() < time && !stage().failure(); };
    for (Time tell_at; is_before(end);) {
      const Time began = stage().now();
      pay();
      while (!member().is_answered(never) && is_before(end + 5s)) step();
      if (began > end - span / 2 || stage().now() > end) waits.push_back(stage().now() - began);
      const Duration waited = stage().now() - began;
      while (is_before(began + 100ms)) step();
      if (stage().now() < tell_at) continue;
      tell_at = stage().now() + 1s;
      fmt::print("block {}, view {}, bound {:.0f} ms, a payment took {:.0f} ms\n",
                 report(judge).executed.value, report(judge).view.value,
                 1000 * in_seconds(report(judge).leader_bound), 1000 * in_seconds(waited));
    }
    std::ranges::sort(waits);
    return waits.empty() ? span : waits[waits.size() / 2];
  }
};

// The attacker has the replica processes of the last f seats, and never leads. Every proposal quotes their
// summaries, and on each beat the leader repeats 16 proposals or more for a seat that claims to stand still.
class ChokedLinksOfTheLeader : public ChokedLinks {
 protected:
  void expect_prompt_payments(Seat seats, bool pads) {
    begin_paced(seats);
    for (Seat seat = stage().cluster().quorum(); seat < seats; ++seat) {
      Process& process = take_over(seat);
      process.hooks.send_to_peer = [=, this, &process](PeerId peer, const PeerMessage& message) {
        if (is<Prepare>(message) || is<Commit>(message) || is<Reminder>(message)) return;
        const auto* honest = as<SharedSummary>(message);
        if (honest == nullptr) return process.node().send_to(peer, feigning(message));
        Time& due = summary_due_[{seat, peer}];
        if (stage().now() < due) return;
        due = stage().now() + 100ms;
        Summary summary = (*honest)->summary;
        if (pads) summary.lanes = longest_lanes();
        const Endorsement endorsement = process.identity().endorse(stage().cluster(), digest_of(summary));
        process.node().send_to(peer,
                               OrderingMessage(std::make_shared<const SignedSummary>(summary, endorsement)));
      };
    }
    u64 reads = 0;
    const Duration wait = usual_wait(1, 6s, [&] {
      ++reads;
      submit(reads % 4, TestCluster::gateway_key(1), stage().keys.read_request(1, {ReadBalance{reads}}));
      stage().run_for(2ms);
    });
    EXPECT_LT(in_seconds(wait), 0.03);
    EXPECT_EQ(report(1).view.value, 0U);
  }

 private:
  std::vector<LaneAck> longest_lanes() {
    std::vector<LaneAck> lanes;
    for (Seat seat = 0; seat < stage().cluster().seats(); ++seat) {
      for (u8 slot = 0; slot < limits::lanes_per_seat; ++slot)
        lanes.push_back({{seat, slot}, {}, 1, std::vector<Digest>(slot < 3 ? limits::lane_batches : 0)});
    }
    return lanes;
  }

  std::map<std::pair<Seat, PeerId>, Time> summary_due_;
};

using SoakChokedLinksOfTheLeader = ChokedLinksOfTheLeader;

// The control.
TEST_F(SoakChokedLinksOfTheLeader, ThreeFollowersOfTenWithShortSummariesSlowNobody) {
  expect_prompt_payments(10, false);
}

TEST_F(ChokedLinksOfTheLeader, TwoFollowersOfSevenWithTheLongestSummariesSlowNobody) {
  expect_prompt_payments(7, true);
}

TEST_F(SoakChokedLinksOfTheLeader, ThreeFollowersOfTenWithTheLongestSummariesSlowNobody) {
  expect_prompt_payments(10, true);
}

// The attacker has the leader's replica process at 4 seats, and nothing else. It orders blocks as fast as
// seats 1 and 2 read each other's votes. Seat 3 is sent the same votes, and whatever it fetches besides.
class ChokedLinksOfAFollower : public ChokedLinks {
 protected:
  void expect_a_tight_bound(bool starves, Duration block_gap = 0s) {
    block_gap_ = block_gap;
    begin_paced(4);
    leader_ = &take_over(0);
    leader_->hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
    leader_->hooks.send_to_peer = [this](PeerId peer, const PeerMessage& message) {
      if (is<Echo>(message)) leader_->node().send_to(peer, feigning(message));
    };
    leader_->hooks.from_peer = [this](PeerId from, PeerMessage& message) {
      if (const auto* summary = as<SharedSummary>(message))
        newest_[(*summary)->endorsement.seat()] = *summary;
      if (const auto* attestation = as<Attestation>(message); attestation && leader_->node().peer(from)) {
        executed_[leader_->node().peer(from)->lease().terms.seat] = attestation->header.height;
        raise_tips(executed_tips_, attestation->block.tips);
      }
      return is<Standing>(message);
    };
    stage().run_for(300ms);
    top_ = executed_[1] = executed_[2] = report(1).executed;
    end_ = {{0}, {leader_->lease().terms.number, 1000}};
    request_ = stage().keys.read_request(1, {ReadMember{}});
    for (Seat seat = 0; seat < 4; ++seat) {
      const PublicKey key = replica(seat).identity().key.public_key();
      const auto tag_key = derive_tag_key(stage().cluster(), TestCluster::gateway_key(1), key);
      request_.tags.push_back(tag_of(tag_key.value(), digest_of(request_.command)));
    }
    usual_wait(1, 10s, [&] {
      if (stage().now() >= beat_at_) on_beat();
      if (leads_) lead(starves);
      stage().run_for(100us);
    });
    EXPECT_LT(in_seconds(highest_bound_), 0.04) << "and the view is " << report(1).view.value;
  }

 private:
  void tell(std::initializer_list<Seat> seats, const PeerMessage& message) {
    for (const PeerId peer : leader_->node().peers()) {
      const FakeNode* to = leader_->node().peer(peer);
      if (to != nullptr && to->lease().terms.role == Role::replica &&
          std::ranges::count(seats, to->lease().terms.seat) > 0)
        leader_->node().send_to(peer, message);
    }
  }

  void on_beat() {
    beat_at_ = stage().now() + 20ms;
    leads_ = report(1).view == View{};
    bound_ = std::min(report(1).leader_bound, report(2).leader_bound);
    highest_bound_ = std::max(highest_bound_, bound_);
    tell({1, 2, 3}, OrderingMessage(Progress{.in_view = true, .decided = top_}));
    tell({3}, RecoveryMessage(Standing{stage().now(), top_, {}}));
  }

  void lead(bool starves) {
    const Time now = stage().now();
    if (now >= batch_at_ && end_.number < tip_in(executed_tips_, end_.lane).number_in(end_.run) + 30) {
      batch_at_ = now + 300us;
      const SharedBatch batch = make_batch(header_after(Epoch{}, end_), {request_});
      end_ = batch->tip();
      tell({1, 2}, OrderingMessage(batch));
      if (!starves) tell({3}, OrderingMessage(batch));
    }
    if (top_ >= std::min(executed_[1], executed_[2]) + 12 || now < block_at_) return;
    block_at_ = now + block_gap_;

    // Its own summary lets its own lane through. The others wait for as long as the bound allows.
    const Cluster& cluster = stage().cluster();
    Summary own = newest_.at(1)->summary;
    if (now < honest_due_) {
      std::erase_if(own.lanes, [](const LaneAck& ack) { return ack.lane.seat != 0; });
    } else if (now > honest_due_ + 1ms) {
      honest_due_ = now + bound_ * 2 / 3;
    }
    const Summaries certificate{
        std::make_shared<const SignedSummary>(own, leader_->identity().endorse(cluster, digest_of(own))),
        newest_.at(1), newest_.at(2)};
    const Block block{Epoch{}, ++top_, agreed_time(cluster, certificate),
                      0,       1,      certified_tips(cluster, certificate)};
    const Ballot ballot = ballot_of(View{}, block);
    const Signature signature = cluster.sign(leader_->identity().key, digest_of(ballot));
    tell({1, 2, 3}, OrderingMessage(Proposal{View{}, block, certificate, signature}));
    tell({1, 2, 3}, OrderingMessage(Commit{ballot}));
  }

  Process* leader_ = nullptr;
  std::map<Seat, SharedSummary> newest_;
  std::map<Seat, Height> executed_;
  Tips executed_tips_;
  GatewayRequest request_;
  Tip end_;
  Height top_;
  Duration bound_{};
  Duration highest_bound_{};
  bool leads_ = true;
  Time beat_at_;
  Time batch_at_;
  Time block_at_;
  Duration block_gap_{};
  Time honest_due_;
};

using SoakChokedLinksOfAFollower = ChokedLinksOfAFollower;

// The control.
TEST_F(SoakChokedLinksOfAFollower, AHastyLeaderThatSendsEverybodyItsBatchesCannotStretchItsBound) {
  expect_a_tight_bound(false);
}

TEST_F(ChokedLinksOfAFollower, AHastyLeaderThatMakesOneSeatFetchCannotStretchItsBound) {
  expect_a_tight_bound(true);
}

TEST_F(SoakChokedLinksOfAFollower, NorCanOneThatIsJustSlowEnoughToStay) {
  expect_a_tight_bound(true, 900us);
  EXPECT_EQ(report(1).view, View{});
}

}  // namespace
}  // namespace keelhold::sim
