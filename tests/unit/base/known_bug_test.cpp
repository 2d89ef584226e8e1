#include "fakes/known_bug.hpp"

namespace keelhold {
namespace {

TEST(KnownBugs, AFailureIsExpected) {
  const KnownBug known("an example");
  FAIL() << "as it should";
}

TEST(KnownBugs, AMarkedTestThatPassesFails) {
  EXPECT_NONFATAL_FAILURE({ const KnownBug known("an example"); }, "remove the mark");
}

TEST(KnownBugs, AMarkWithATextAcceptsOnlyFailuresThatHaveIt) {
  EXPECT_NONFATAL_FAILURE(
      {
        const KnownBug known("an example", KnownBug::Saying{"a stall"});
        ADD_FAILURE() << "a stall, as expected";
        ADD_FAILURE() << "a lost transfer";
      },
      "a lost transfer");
}

TEST(KnownBugs, AMarkThatDoesNotApplyHidesNothing) {
  EXPECT_NONFATAL_FAILURE(
      {
        const KnownBug known("an example", false);
        ADD_FAILURE() << "a true failure";
      },
      "a true failure");
}

}  // namespace
}  // namespace keelhold
