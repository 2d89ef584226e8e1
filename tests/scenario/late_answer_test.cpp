// Nobody is hostile, and still an answer can be too old to believe.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using LateAnswers = Scenario;

TEST_F(LateAnswers, AGatewayThatWasStarvedForALeaseAccusesNobody) {
  begin(4, 8s);
  const u64 to_start = member().gateway()->router().counts().requests;
  pay();
  ASSERT_TRUE(eventually([&] { return member().gateway()->router().counts().requests > to_start; }));
  member().runtime()->pause();
  stage().run_for(lease());
  member().runtime()->resume();
  EXPECT_TRUE(settles());
  EXPECT_EQ(member().gateway()->router().counts().expired_answers, 1U);
  EXPECT_EQ(member().gateway()->router().counts().false_answers, 0U);
}

}  // namespace
}  // namespace keelhold::sim
