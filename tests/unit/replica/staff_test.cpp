#include "replica/staff.hpp"

#include <gtest/gtest.h>

#include "fakes/delegations.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;

TEST(Staff, AreTheOperatorsAndThePresentWardens) {
  const TestCluster keys;
  Lease own = keys.identity(0).lease;
  Delegation in_force;
  const auto admits = [&](const SigningKey& key, const SignedWardenList& shown = {}) {
    return is_staff(keys.cluster(), own, in_force, key.public_key(), encode(shown));
  };
  EXPECT_TRUE(admits(TestCluster::operator_key(0)));
  EXPECT_TRUE(admits(TestCluster::warden_key(2)));
  EXPECT_FALSE(admits(TestCluster::gateway_key(0)));
  EXPECT_FALSE(admits(keys.identity(0, Role::door).key));

  const SigningKey successor = TestCluster::later_warden_key(2, 1);
  SignedWardenList list = keys.replace_warden(2);
  EXPECT_FALSE(admits(successor));
  EXPECT_TRUE(admits(successor, list));
  SignedWardenList too_few = list;
  too_few.signatures.pop_back();
  EXPECT_FALSE(admits(successor, too_few));

  own.terms.wardens = list;
  EXPECT_TRUE(admits(successor));
  EXPECT_FALSE(admits(TestCluster::warden_key(2)));

  EXPECT_FALSE(admits(fakes::officer_key(1)));
  in_force = fakes::delegation(1);
  EXPECT_TRUE(admits(fakes::officer_key(1)));
  EXPECT_FALSE(admits(TestCluster::operator_key(0)));
}

}  // namespace
}  // namespace keelhold
