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

TEST(ChangesOfRights, LeaveSignedCallsAndStopCommandsGood) {
  fakes::TestLedger test({.version = 3});
  const auto admit = [&](const PublicKey& key, Position stop) {
    test.block();
    ASSERT_EQ(test.numbered(AdmitWithRights{{4, 1, key}, stop, {.max_paid = 50}}).verdict, Verdict::ok);
  };
  const auto signed_call = [&] { return test.command_of(4, {{test.call_of(4, {MakeTransfer{1, 0, 5}})}}); };
  const PublicKey key = fakes::TestLedger::public_key(4);
  const GatewayCommand before_change = signed_call();
  const GatewayCommand before_revocation = signed_call();
  const StopGateway stop{4, test.state().books()[4].admissions};
  admit(key, no_position);
  EXPECT_EQ(test.execute(before_change).calls.at(0).disposition, Disposition::executed);

  // One that ends a revocation, or brings another key, is a new admission.
  const OperatorResult stopped = test.stop(stop);
  ASSERT_EQ(stopped.disposition, Disposition::executed);
  admit(key, stopped.position);
  EXPECT_EQ(test.execute(before_revocation).calls.at(0).disposition, Disposition::not_admitted);
  const StopGateway of_the_old_key{4, test.state().books()[4].admissions};
  admit({44}, stopped.position);
  EXPECT_EQ(test.stop(of_the_old_key).disposition, Disposition::undone);
}

}  // namespace
}  // namespace keelhold::fakes
