#include "protocol/link_roles.hpp"

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using enum Role;
using LinkRoles = Scenario;

// A real process would be shunned for it.
TEST_F(LinkRoles, NoHonestProcessSendsAMessageOutsideItsRole) {
  begin_with_doors(20s);
  std::set<std::pair<Role, Role>> heard;
  auto& lets_through = stage().network.lets_through;
  const auto usual = lets_through;
  lets_through = [&](const FakeNode& from, const FakeNode& to, const PeerMessage& message) {
    const auto [sender, receiver] = *heard.emplace(from.lease().terms.role, to.lease().terms.role).first;
    EXPECT_FALSE(is_out_of_role(sender, receiver, message)) << name_of(sender) << " to " << name_of(receiver);
    return usual(from, to, message);
  };
  for (int second = 0; second < 25; ++second) {
    pay();
    stage().run_for(1s);
  }
  restart({0, 2});
  EXPECT_TRUE(settles());
  lets_through = usual;
  EXPECT_EQ(heard.size(), 6U);
}

TEST(MessagesOutsideARole, AreVotesAndFetchesWithADoorAndAllButHistoryWithAVault) {
  EXPECT_TRUE(is_out_of_role(door, replica, Standing{}));
  EXPECT_TRUE(is_out_of_role(door, replica, Commit{}));
  EXPECT_TRUE(is_out_of_role(replica, door, HistoryMessage{LookUp{}}));
  EXPECT_TRUE(is_out_of_role(vault, replica, LaneQuery{}));
  EXPECT_TRUE(is_out_of_role(replica, replica, HistoryMessage{FetchTop{}}));
}

}  // namespace
}  // namespace keelhold::sim
