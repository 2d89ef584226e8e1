// A process that has been paused wakes with links whose leases have ended. Their word must not add up with
// that of seats which the attacker has taken since.

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/test_cluster.hpp"
#include "vault/root_list.hpp"

namespace keelhold {
namespace {

class EndedLeases : public testing::TestWithParam<bool>, PeerLinks {
 protected:
  void send(std::span<const PeerId> /*peers*/, const PeerMessage& /*message*/) override {}

  void claim_one_segment(Seat seat) {
    neighbours.on_up(seat, keys.identity(seat, Role::replica, {1}, runtime.now()).lease);
    neighbours.on_standing(seat, ArchiveStanding{.sealed = 1, .safe_below = 1});
    roots.on_standing();
  }
  bool first_lease_ends() const { return GetParam(); }
  void pause() { scheduler.run_for(keys.cluster().genesis().max_lease - (first_lease_ends() ? 0s : 1s)); }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::TestCluster keys;
  Neighbours neighbours{keys.cluster(), runtime};
  RootList roots{keys.cluster(), *this, neighbours, {0, 10}};
};

TEST_P(EndedLeases, MakeNoSegmentSafe) {
  claim_one_segment(1);
  pause();
  claim_one_segment(2);
  EXPECT_EQ(neighbours.vouched_safe_below(), first_lease_ends() ? 0U : 1U);
}

TEST_P(EndedLeases, VouchForNoRoot) {
  const Roots said{0, {Digest{7}}};
  claim_one_segment(1);
  claim_one_segment(3);
  roots.poll(runtime.now());
  roots.on_roots(1, said);
  pause();
  claim_one_segment(2);
  roots.poll(runtime.now());
  roots.on_roots(2, said);
  EXPECT_EQ(roots.root(0).has_value(), !first_lease_ends());
}

INSTANTIATE_TEST_SUITE_P(OrNot, EndedLeases, testing::Bool());

}  // namespace
}  // namespace keelhold
