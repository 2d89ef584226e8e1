// The limit on history that no store holds must bind a hostile seat too.

#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

class FullStores : public StoreScenario {
 protected:
  void fill_stores() {
    Plan plan = calm_plan({.vault_hosts = 2, .opening = opening, .door_hosts = 2});
    plan.wardens.doors = 1;
    plan.wardens.unsafe_history_bytes = 32 * EntryFrame::encoded_bytes;
    begin_with_segments(plan, 1);
    for (Seat seat = 0; seat < 4; ++seat) set_full(seat, true);
    seal(8);
    ASSERT_TRUE(eventually([&] { return has_alarm(0, "store_full"); }));
    stage().run_for(5s);
    before = report(0).journal_size;
    transfer = stage().keys.request(1, {MakeTransfer{1, 0, 1}});
  }

  void offer(Process& door) { inject(door, TestCluster::gateway_key(1).public_key(), transfer); }

  bool hands_over(Seat seat) {
    const Incarnation old = seated(seat);
    rebuild(seat);
    return eventually([&] { return seated(seat) > old; });
  }

  static bool hide_fullness(PeerId /*peer*/, PeerMessage& message) {
    if (auto* news = std::get_if<ClusterNews>(std::get_if<DoorLinkMessage>(&message))) news->is_full = false;
    return true;
  }

  u64 before = 0;
  Request transfer;
};

TEST_F(FullStores, AHostileDoorAddsNothingToHonestDisks) {
  fill_stores();
  offer(door_of(1));
  stage().run_for(3s);
  ASSERT_EQ(report(0).journal_size, before) << "an honest door refuses";

  const u64 view_changes = report(0).view_changes;
  take_over_door(1).hooks.from_peer = hide_fullness;
  stage().run_for(3s);
  offer(door_of(1));
  stage().run_for(3s);
  EXPECT_EQ(report(0).journal_size, before);
  EXPECT_EQ(report(0).view_changes, view_changes);

  for (Seat seat = 0; seat < 4; ++seat) set_full(seat, false);
  EXPECT_TRUE(eventually([&] { return report(0).journal_size > before; })) << "it only waited for room";
}

TEST_F(FullStores, NoReplicaListsItInANewEpoch) {
  fill_stores();
  take_over_door(1).hooks.from_peer = hide_fullness;
  stage().run_for(3s);
  std::set<Digest> writing;
  bool was_listed = false;
  drop([&](Seat /*from*/, Seat /*to*/, const PeerMessage& message) {
    const auto* ordering = std::get_if<OrderingMessage>(&message);
    if (const auto* batch = std::get_if<SharedBatch>(ordering); batch != nullptr && may_write(**batch))
      writing.insert((*batch)->digest());
    if (const auto* summary = std::get_if<SharedSummary>(ordering)) {
      for (const LaneAck& ack : (*summary)->summary.lanes)
        was_listed = was_listed || std::ranges::find_first_of(ack.digests, writing) != ack.digests.end();
    }
    return false;
  });
  offer(door_of(1));
  for (const Seat seat : {2, 3, 0}) EXPECT_TRUE(hands_over(seat));
  stage().run_for(1s);
  heal();
  EXPECT_GE(writing.size(), 4U) << "one in each epoch";
  EXPECT_FALSE(was_listed);
}

TEST_F(FullStores, TransfersThatWereUnderWayHoldUpNoReadOrHandover) {
  fill_stores();
  // Every door hears of it a moment too late.
  for (Seat seat = 0; seat < 4; ++seat) door_of(seat).hooks.from_peer = hide_fullness;
  stage().run_for(3s);
  for (Seat seat = 0; seat < 4; ++seat) offer(door_of(seat));
  stage().run_for(100ms);
  for (Seat seat = 0; seat < 4; ++seat) door_of(seat).hooks = {};
  const Request read = stage().keys.read_request(1, {ReadMember{}});
  submit(0, TestCluster::gateway_key(1), read);
  EXPECT_TRUE(eventually([&] { return result_of(read).has_value(); }, 3s));
  EXPECT_TRUE(hands_over(2));
  EXPECT_EQ(report(0).journal_size, before);
}

}  // namespace
}  // namespace keelhold::sim
