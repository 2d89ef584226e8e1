// The limit on history that no store holds must bind a hostile seat too.

#include "fakes/known_bug.hpp"
#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

using FullStores = StoreScenario;

TEST_F(FullStores, AHostileDoorAddsNothingToHonestDisks) {
  Plan plan = calm_plan({.vault_hosts = 2, .opening = opening, .door_hosts = 2});
  plan.wardens.doors = 1;
  plan.wardens.unsafe_history_bytes = 32 * EntryFrame::encoded_bytes;
  begin_with_segments(plan, 1);
  for (Seat seat = 0; seat < 4; ++seat) set_full(seat, true);
  seal(8);
  ASSERT_TRUE(eventually([&] { return has_alarm(0, "store_full"); }));
  stage().run_for(5s);
  const u64 before = report(0).journal_size;
  const Request request = stage().keys.request(1, {MakeTransfer{1, 0, 1}});
  const auto offer = [&] {
    inject(door_of(1), TestCluster::gateway_key(1).public_key(), request);
    stage().run_for(3s);
  };
  offer();
  ASSERT_EQ(report(0).journal_size, before) << "an honest door refuses";

  take_over_door(1).hooks.from_peer = [](PeerId /*peer*/, PeerMessage& message) {
    if (auto* news = std::get_if<ClusterNews>(std::get_if<DoorLinkMessage>(&message))) news->is_full = false;
    return true;
  };
  stage().run_for(3s);
  offer();
  const KnownBug known("C737");
  EXPECT_EQ(report(0).journal_size, before);
}

}  // namespace
}  // namespace keelhold::sim
