// An admission that was sent before a stop, and executes after it.

#include <gtest/gtest.h>

#include "fakes/known_bug.hpp"
#include "ledger/test_ledger.hpp"

namespace keelhold::fakes {
namespace {

TEST(LateAdmissions, DoNotBringAStoppedKeyBackUnderANewNumber) {
  TestLedger test;
  const AdmitGateway on_its_way{6, 1, TestLedger::public_key(4)};
  ASSERT_EQ(test.stop(StopGateway{4, 0}).disposition, Disposition::executed);
  test.numbered(on_its_way);
  const KnownBug known("W667");
  EXPECT_FALSE(test.state().gateway(6));
}

}  // namespace
}  // namespace keelhold::fakes
