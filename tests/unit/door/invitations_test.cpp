// What a door tells gateways whose requests are late elsewhere.

#include <gtest/gtest.h>

#include "unit/door/lone_door.hpp"

namespace keelhold {
namespace {

class AskedDoor : public testing::Test, protected LoneDoor {
 protected:
  AskedDoor() { open(); }

  std::vector<DoorStanding> replies() const { return told_callers<DoorStanding>(); }
};

TEST_F(AskedDoor, RepliesAtOnceAndBrieflyIfItIsQuicker) {
  ask(call(keys.gateway_key(0)), wait_question(30ms));
  ASSERT_EQ(replies().size(), 1U);
  EXPECT_EQ(replies()[0].query, wait_question(30ms).query);
  EXPECT_LT(encoded_size(replies()[0]), 64U);
}

TEST_F(AskedDoor, SaysNothingUntilAStallIsOver) {
  const SharedBatch batch = pay();
  settle(100ms);
  ask(call(keys.gateway_key(0)), wait_question(30ms));
  settle(5s);
  EXPECT_TRUE(replies().empty());
  tell({0, 2, 3}, execute(batch));
  settle(1100ms);
  EXPECT_EQ(replies().size(), 1U);
}

TEST_F(AskedDoor, StillShowsThatItIsThere) {
  pay();
  settle(5s);
  ask(call(keys.gateway_key(0)), liveness_question);
  EXPECT_EQ(replies().size(), 1U);
}

TEST_F(AskedDoor, HoldsOneQuestionOfEachCallerAndNoneOfOneThatHasGone) {
  const SharedBatch batch = pay();
  settle(1s);
  const CallerId stays = call(keys.gateway_key(0));
  const CallerId goes = call(keys.gateway_key(0));
  for (const Duration age : {30ms, 40ms, 50ms}) {
    for (const CallerId caller : {stays, goes}) ask(caller, wait_question(age));
  }
  door.on_caller_down(goes);
  tell({0, 2, 3}, execute(batch));
  settle(2s);
  ASSERT_EQ(replies().size(), 1U);
  EXPECT_EQ(replies()[0].query, wait_question(50ms).query);
}

}  // namespace
}  // namespace keelhold
