// A hostile seat claims the earliest time that the leader heeds. After a handover the leader has no summary
// from the successor, so that claim could be the (2f + 1)th latest.

#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class BackdatedSummaries : public Scenario {
 protected:
  View view_after_handover(Duration backdated_by) {
    begin();
    for (const Seat seat : {1, 2}) {
      for (const auto& host : machines(seat).hosts()) host->set_clock(limits::clock_skew / 2);
    }
    stage().run_for(20s);
    Process& liar = take_over(3);
    liar.hooks.send_to_peer = [this, &liar, backdated_by](PeerId peer, PeerMessage message) {
      if (const auto* honest = as<SharedSummary>(message)) {
        Summary summary = (*honest)->summary;
        summary.time -= backdated_by;
        const Endorsement endorsement = liar.identity().endorse(stage().cluster(), digest_of(summary));
        message = OrderingMessage(std::make_shared<const SignedSummary>(summary, endorsement));
      }
      if (!is<Prepare>(message) && !is<Commit>(message)) liar.node().send_to(peer, message);
    };
    EXPECT_EQ(report(1).leader, 0);

    const Incarnation before = seated(2);
    // The successor's first summaries are lost.
    drop([](Seat from, Seat to, const PeerMessage& message) {
      const auto* one = as<SharedSummary>(message);
      return from == 2 && to == 0 && one != nullptr && (*one)->summary.serial <= 2;
    });
    rebuild(2);
    for (const Time end = stage().now() + 60s; seated(2) == before && stage().now() < end;) read_and_wait();
    for (int count = 0; count < 200; ++count) read_and_wait();
    EXPECT_GT(seated(2), before);
    return report(1).view;
  }

 private:
  void read_and_wait() {
    submit(1, TestCluster::gateway_key(1), stage().keys.read_request(1, {ReadMember{}}));
    stage().run_for(2ms);
  }
};

// The control.
TEST_F(BackdatedSummaries, ATrueTimeDeposesNobodyAtAHandover) {
  EXPECT_EQ(view_after_handover(0s), View{});
}

TEST_F(BackdatedSummaries, AnEarlyTimeDeposesNobodyAtAHandover) {
  EXPECT_EQ(view_after_handover(2 * limits::clock_skew + 400ms), View{});
}

}  // namespace
}  // namespace keelhold::sim
