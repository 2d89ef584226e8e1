// One door whose lane does not move.

#include <gtest/gtest.h>

#include "unit/door/lone_door.hpp"

namespace keelhold {
namespace {

struct StalledDoor : testing::Test, LoneDoor {
  StalledDoor() { open(); }

  Duration told_wait() {
    ask(call(fakes::TestCluster::gateway_key(0)), Probe{});
    return told_callers<DoorStanding>().back().wait;
  }
};

TEST_F(StalledDoor, PacksNothingForACallerThatHasHungUp) {
  const CallerId gone = call(fakes::TestCluster::gateway_key(0));
  door.on_caller_message(gone, Submit{keys.read_request(0, {ReadMember{}})});
  door.on_caller_down(gone);
  EXPECT_EQ(pay()->size(), 1U);
  EXPECT_EQ((sent_to<OrderingMessage, SharedBatch>(member(0)).size()), 1U);
}

TEST_F(StalledDoor, TellsItsLongestWaitAndSoonForgetsIt) {
  const SharedBatch first = pay();
  const SharedBatch second = pay();
  settle(5s);
  tell({4, 5, 6}, execute(first));
  settle(5s);
  EXPECT_GE(told_wait(), 10s);
  tell({4, 5, 6}, execute(second));
  settle(1s);
  EXPECT_EQ(told_wait(), 0s);
}

TEST_F(StalledDoor, ThatIsNeverIdleTellsOfNoLongerWaitThanAnyRequestHasHad) {
  Duration longest_wait{};
  Duration longest_told{};
  Time sent = scheduler.now();
  SharedBatch batch = pay();
  for (int payments = 0; payments < 20; ++payments) {
    const Time next_sent = scheduler.now();
    tell({4, 5, 6}, execute(std::exchange(batch, pay())));
    longest_wait = std::max(longest_wait, scheduler.now() - std::exchange(sent, next_sent));
    longest_told = std::max(longest_told, told_wait());
  }
  ASSERT_EQ(answered.size(), 20U);
  EXPECT_LE(longest_told / 1ms, longest_wait / 1ms);
}

}  // namespace
}  // namespace keelhold
