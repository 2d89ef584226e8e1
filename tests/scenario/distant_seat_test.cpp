// Three seats are near each other, and one is far. When a near one stops voting, every quorum needs the far
// one.

#include "scenario/longest_delay.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class DistantSeats : public Scenario {
 protected:
  static constexpr Seat far = 2;
  static constexpr Seat faulty = 3;

  void begin_with_one_seat_away_by(Duration one_way) {
    begin();
    Process& process = replica(far);
    process.hooks.from_peer = [=, &process](PeerId from, PeerMessage& message) {
      process.runtime().post(
          one_way, [&process, from, message] { process.replica()->on_peer_message(from, message); });
      return false;
    };
    process.hooks.send_to_peer = [=, &process](PeerId to, const PeerMessage& message) {
      process.runtime().post(one_way, [&process, to, message] { process.node().send_to(to, message); });
    };
    read_for(2s);
  }

  void read_for(Duration length) {
    for (const Time end = stage().now() + length; stage().now() < end; stage().run_for(5ms)) {
      ++reads_;
      submit(reads_ % 2, TestCluster::gateway_key(1), stage().keys.read_request(1, {ReadBalance{reads_}}));
    }
  }

  // The faulty seat passes for part of a near quorum, and complains of every leader.
  Process& answer_pings_and_never_vote() {
    Process& process = take_over(faulty);
    process.hooks.send_to_peer = [&process](PeerId peer, const PeerMessage& message) {
      if (is<Echo>(message)) process.node().send_to(peer, message);
      if (const auto* honest = as<Progress>(message)) {
        const Progress complaint{honest->epoch, honest->view, honest->in_view, honest->view + 1};
        process.node().send_to(peer, OrderingMessage(complaint));
      }
    };
    return process;
  }

 private:
  u64 reads_ = 0;
};

TEST_F(DistantSeats, TheBoundComesToFitOneWhenANearSeatFallsSilent) {
  begin_with_one_seat_away_by(15ms);
  silence(faulty);
  read_for(2s);  // while the change is being measured
  const View settled = report(0).view;
  read_for(3s);
  EXPECT_EQ(report(0).view, settled);
  EXPECT_TRUE(settles());
}

TEST_F(DistantSeats, LeadersSettleWhenANearSeatAnswersPingsAndNeverVotes) {
  begin_with_one_seat_away_by(75ms);
  Process& process = answer_pings_and_never_vote();
  bool has_settled = false;
  for (int count = 0; count < 8 && !has_settled; ++count) {
    const ReplicaReport before = report(0);
    read_for(2s);
    has_settled = report(0).view == before.view && report(0).executed > before.executed;
  }
  EXPECT_TRUE(has_settled);
  process.hooks = {};
}

TEST_F(DistantSeats, NoLeaderIsDeposedForThat) {
  begin_with_one_seat_away_by(150ms);
  Process& process = answer_pings_and_never_vote();
  const Height before = report(0).executed;
  read_for(4s);
  EXPECT_GT(report(0).executed, before + 4 * limits::pipeline_depth);
  EXPECT_EQ(report(0).view_changes, 0U);
  process.hooks = {};
}

class SoakDistantSeats : public DistantSeats, public testing::WithParamInterface<int> {};

// Long enough for any doubling of the backstop's patience to lapse.
TEST_P(SoakDistantSeats, PaymentsKeepTheirBoundBesideANearSeatThatNeverVotes) {
  const Duration one_way = GetParam() * 1ms;
  begin_with_one_seat_away_by(one_way);
  Process& process = answer_pings_and_never_vote();
  Duration longest{};
  for (int round = 0; round < 10; ++round) {
    const u64 changes = report(0).view_changes;
    Duration in_round{};
    for (const Time end = stage().now() + 10s; stage().now() < end;) {
      const Time began = stage().now();
      pay();
      while (!member().is_answered(never) && stage().now() < began + 60s) read_for(20ms);
      in_round = std::max(in_round, stage().now() - began);
    }
    fmt::print("{} changes of leader, longest wait {:.2f} s\n", report(0).view_changes - changes,
               in_seconds(in_round));
    longest = std::max(longest, in_round);
  }
  // The delay is that of the honest quorum, which includes the far seat.
  EXPECT_LT(in_seconds(longest), in_seconds(longest_delay(1, 2 * one_way)));
  process.hooks = {};
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, SoakDistantSeats, testing::Values(50, 75, 150));

}  // namespace
}  // namespace keelhold::sim
