// A replica that is behind, and a faulty seat that wants it to stay there.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using Laggards = Scenario;

TEST_F(Laggards, OneCatchesUpThoughASourceThatNeverAnswersKeepsLinkingAnew) {
  constexpr Seat laggard = 2;
  constexpr Seat faulty = 3;
  constexpr Height far{2 * CatchUp::blocks_per_reply};
  begin(calm_plan({.checkpoint_blocks = 4096, .checkpoint_operations = 100'000}, 16min));
  machines(laggard).stop_warden();  // or it would replace the laggard
  drop([](Seat, Seat to, const PeerMessage&) { return to == laggard; });
  order_blocks_through(far);
  const Lease stolen = take_over(faulty).lease();
  silence(faulty);
  heal();

  Replica& victim = *replica(laggard).replica();
  PeerId link = PeerId{1} << 48;
  for (int round = 0; round < 100; ++round) {
    victim.on_peer_down(link);
    victim.on_peer_up(++link, stolen);
    victim.on_peer_message(link, Standing{stage().now(), report(1).executed, {}});
    stage().run_for(50ms);
  }
  EXPECT_GE(report(laggard).executed, far);
}

// Every wait of a laggard's follows the same measure as this bound.
TEST_F(Laggards, OneThatMissedAHandoverLetsNoLiarStretchItsWaits) {
  constexpr Seat laggard = 2;
  begin();
  Process& liar = take_over(3);
  liar.hooks.send_to_peer = [&](PeerId peer, const PeerMessage& message) {
    const auto* echo = as<Echo>(message);
    liar.node().send_to(peer, echo != nullptr ? RecoveryMessage(Echo{echo->sent, 10s}) : message);
  };
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to == laggard && !is<Echo>(message) && !is<Standing>(message);
  });
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) == Incarnation{2}; }));
  order_blocks_through(report(0).executed + 2);
  stage().run_for(3s);
  ASSERT_EQ(report(laggard).epoch, Epoch{0});
  EXPECT_LT(report(laggard).leader_bound, 100ms);
}

}  // namespace
}  // namespace keelhold::sim
