// A replica that is its own door tells members apart, so that each answers for its own memory (C15).

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class OwnDoorMembers : public Scenario {
 protected:
  void SetUp() override { begin(); }

  std::optional<u32> member_of(const PublicKey& key) { return replica(0).replica()->member_of(key); }

  void give(u64 serial, const NumberedAction& action) {
    const Request request = stage().keys.request(numbered_command(serial, action));
    submit(0, TestCluster::operator_key(0), request);
    ASSERT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    stage().run_for(1s);
  }

  const PublicKey first = TestCluster::gateway_key(0).public_key();
  const PublicKey second = TestCluster::gateway_key(1).public_key();
};

TEST_F(OwnDoorMembers, EachIsAnAccount) {
  EXPECT_EQ(member_of(first), 0U);
  EXPECT_EQ(member_of(second), 1U);
  EXPECT_EQ(member_of(test_key("stranger").public_key()), std::nullopt);
}

TEST_F(OwnDoorMembers, AKeyThatTwoHaveIsChargedToNeither) {
  give(1, AdmitGateway{2, 0, second});
  EXPECT_EQ(member_of(second), Ingress::disputed_keys);
  give(2, AdmitGateway{2, 0, test_key("later").public_key()});
  EXPECT_EQ(member_of(second), 1U);
  give(3, RevokeGateway{1});
  EXPECT_EQ(member_of(second), std::nullopt);
}

}  // namespace
}  // namespace keelhold::sim
