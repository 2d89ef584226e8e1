#include "history/neighbours.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_runtime.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

// Only neighbours are served history, asked for it, and counted.
TEST(Neighbours, ADoorIsNone) {
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  const fakes::TestCluster keys;
  Neighbours neighbours{keys.cluster(), runtime};
  neighbours.on_up(1, keys.identity(1, Role::door).lease);
  neighbours.on_up(2, keys.identity(2, Role::vault).lease);
  EXPECT_EQ(neighbours.ids(), std::vector<PeerId>{2});
}

}  // namespace
}  // namespace keelhold
