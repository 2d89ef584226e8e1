// A gateway hangs up, dials the same door, and repeats its request.

#include <gtest/gtest.h>

#include "unit/door/lone_door.hpp"

namespace keelhold {
namespace {

class RedialledDoor : public testing::Test, protected LoneDoor {
 protected:
  RedialledDoor() { open(); }

  void answer() { tell({0, 2, 3}, execute(sent_to<OrderingMessage, SharedBatch>(member(0)).back())); }

  const Submit request{keys.request(0, {MakeTransfer{0, 1, 5}})};
};

TEST_F(RedialledDoor, AnswersTheNewerConnectionThoughItReadsTheOlderLast) {
  const CallerId older = call(keys.gateway_key(0));
  const CallerId newer = call(keys.gateway_key(0));
  ask(newer, request);
  ask(older, request);
  door.on_caller_down(older);
  answer();
  EXPECT_EQ(answered, std::vector{newer});
}

TEST_F(RedialledDoor, AnswersTheOlderConnectionIfTheNewerHasGone) {
  const CallerId older = call(keys.gateway_key(0));
  const CallerId newer = call(keys.gateway_key(0));
  ask(newer, request);
  door.on_caller_down(newer);
  ask(older, request);
  answer();
  EXPECT_EQ(answered, std::vector{older});
}

}  // namespace
}  // namespace keelhold
