// An admission that was sent before a stop, and executes after it.

#include <gtest/gtest.h>

#include "ledger/invariants.hpp"
#include "ledger/test_ledger.hpp"

namespace keelhold::fakes {
namespace {

TEST(LateAdmissions, DoNotBringAStoppedKeyBackUnderANewNumber) {
  TestLedger test;
  const AdmitGateway on_its_way{6, 1, TestLedger::public_key(4)};
  ASSERT_EQ(test.stop(StopGateway{4, 0}).disposition, Disposition::executed);
  test.numbered(on_its_way);
  EXPECT_FALSE(test.state().gateway(6));
  EXPECT_TRUE(check_invariants(test));
}

TEST(LateAdmissions, NorUnderANumberThatWasStoppedEarlier) {
  TestLedger test;
  const ReadmitGateway on_its_way{{1, 1, TestLedger::public_key(4)}, test.stop(StopGateway{1, 0}).position};
  const Position stop = test.stop(StopGateway{4, 0}).position;
  // A replica that starts from a checkpoint knows the key too.
  test.ledger() = ledger_from(pages_of(test.ledger())).value();
  test.block();
  EXPECT_EQ(test.numbered(on_its_way).verdict, Verdict::invalid);
  EXPECT_EQ(test.numbered(ReadmitGateway{{4, 1, TestLedger::public_key(4)}, stop}).verdict, Verdict::ok);
}

}  // namespace
}  // namespace keelhold::fakes
