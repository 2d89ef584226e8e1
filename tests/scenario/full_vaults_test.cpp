// What no vault has room for stays on the replicas' disks, until those are full too and the replicas halt.

#include "fakes/known_bug.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using FullVaults = Scenario;

// A seat has 16 bays, and each takes a shard of one segment of 16 entries.
TEST_F(FullVaults, TransfersAreRefusedOnceNoBayIsLeft) {
  Plan plan = calm_plan(
      {.vault_hosts = 2, .opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 2000}});
  plan.wardens.shard_segments = 1;
  begin(plan);
  const Payment payment{.debit = 0, .credit = 1, .amount = 1};
  const auto is_full = [&] {
    return std::ranges::count(machines(0).warden()->status().alarms, "no_free_host", &Alarm::name) > 0;
  };
  member().pay(std::vector(20 * 16, payment));
  ASSERT_TRUE(eventually(is_full));
  stage().run_for(5s);
  const u64 before = report(0).journal_size;
  member().pay(std::vector(40 * 16, payment));
  stage().run_for(5s);
  const KnownBug known("R18");
  EXPECT_EQ(report(0).journal_size, before);
}

}  // namespace
}  // namespace keelhold::sim
