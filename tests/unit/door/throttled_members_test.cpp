#include "door/throttled_members.hpp"

#include <gmock/gmock.h>

namespace keelhold {
namespace {

struct Throttling : testing::Test {
  void pass(int seconds, const std::vector<u32>& throttled) {
    for (; seconds > 0; --seconds) {
      now += 1s;
      for (const u32 member : throttled) members.on_throttled(member, now);
    }
  }

  ThrottledMembers members;
  Time now = Time{} + 1h;
};

TEST_F(Throttling, NamesAMemberWhileItLastsAndNotForABurst) {
  pass(5, {3, 7});
  EXPECT_THAT(members.flooding(now), testing::IsEmpty());
  pass(1, {7});
  EXPECT_THAT(members.flooding(now), testing::ElementsAre(7));
  pass(5, {});
  EXPECT_THAT(members.flooding(now), testing::IsEmpty());
}

TEST_F(Throttling, NamesNobodyInAnOverload) {
  pass(10, {1, 2, 3, 4, 5, 6, 7, 8, 9});
  EXPECT_THAT(members.flooding(now), testing::IsEmpty());
}

}  // namespace
}  // namespace keelhold
