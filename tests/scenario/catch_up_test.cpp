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

}  // namespace
}  // namespace keelhold::sim
