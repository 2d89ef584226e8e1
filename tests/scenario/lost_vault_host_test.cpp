// A lost vault host must not hold up the vault's next rebuild. The first three tests are controls.

#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

class LostVaultHosts : public StoreScenario {
 protected:
  void begin_with_vault_hosts(u16 hosts) {
    begin_with_segments(calm_plan({.vault_hosts = hosts, .opening = opening}, period), 50);
    ASSERT_TRUE(eventually([&] { return status(0).vault_rebuilds == 1 && status(0).vaults.size() == 1; },
                           2 * period));
  }

  // No process may run in a bay that is older than a lease: that is the 20 minutes.
  void expect_rebuilds_on_time() {
    const u64 before = status(0).vault_rebuilds;
    Duration oldest{};
    for (Duration passed{}; passed < 4 * period; passed += 1s) {
      stage().run_for(1s);
      for (const DiskStatus& one : status(0).vaults)
        if (one.vault) oldest = std::max(oldest, stage().now() - one.created);
    }
    EXPECT_LE(in_seconds(oldest), in_seconds(lease()));
    EXPECT_GE(status(0).vault_rebuilds, before + 3);
    EXPECT_TRUE(status(0).history_complete);
    EXPECT_TRUE(is_whole(stage().cluster(), store(0), world().sealed()));
    EXPECT_TRUE(settles());
  }
};

TEST_F(LostVaultHosts, NoneIsLost) {
  begin_with_vault_hosts(4);
  expect_rebuilds_on_time();
}

TEST_F(LostVaultHosts, TheSeatHasOnlyOne) {
  begin_with_vault_hosts(1);
  expect_rebuilds_on_time();
}

TEST_F(LostVaultHosts, OnlyTheStoreLosesItsFiles) {
  begin_with_vault_hosts(2);
  const auto room = vault(0);
  room.host->crash(room.bay, "it crashed");
  store(0).wipe();
  expect_rebuilds_on_time();
}

TEST_F(LostVaultHosts, OneOfFourDies) {
  begin_with_vault_hosts(4);
  vault(0).host->cut_power();
  expect_rebuilds_on_time();
}

// The successor's host is away for a moment, so another is begun on the last host.
TEST_F(LostVaultHosts, TheLastOfThreeDiesWithTheSecondSuccessor) {
  begin_with_vault_hosts(3);
  Incarnation newest = status(0).vaults.back().incarnation;
  const auto host_of_next = [&]() -> Host& {
    if (!eventually([&] { return status(0).vaults.back().incarnation > newest; }, 2 * period))
      throw std::runtime_error("no successor was begun");
    newest = status(0).vaults.back().incarnation;
    return *machines(0).hosts()[status(0).vaults.back().place.host];
  };
  Host& second = host_of_next();
  second.cut_power();
  host_of_next().cut_power();
  second.boot();
  expect_rebuilds_on_time();
}

TEST_F(LostVaultHosts, WithoutASharedStoreTheWindowIsUnboundedUntilTheNextHostsIsFull) {
  Plan plan = calm_plan({.vault_hosts = 2, .opening = opening}, period);
  plan.shares_stores = false;
  begin_with_segments(plan, 50);
  const auto is_bounded = [&] { return machines(0).warden()->window_of_vulnerability().length.has_value(); };
  const HostId first = machines(0).settings().first_vault_host();
  for (const int host : {0, 1}) machines(0).hosts()[first + host]->cut_power();
  machines(0).store_of(first + 1).wipe();
  set_full(0, true);
  machines(0).hosts()[first + 1]->boot();
  ASSERT_TRUE(eventually([&] { return has_alarm(0, "store_incomplete") && has_alarm(0, "store_failing"); }, 1min));
  EXPECT_FALSE(eventually([&] { return is_bounded() || status(0).history_complete; }, period));
  set_full(0, false);
  ASSERT_TRUE(eventually(is_bounded, 10s));
  EXPECT_TRUE(is_whole(stage().cluster(), store(0), world().sealed()));
  EXPECT_TRUE(settles());
}

// The other host has two bays.
TEST_F(LostVaultHosts, OneOfTwoDies) {
  begin_with_vault_hosts(2);
  vault(0).host->cut_power();
  expect_rebuilds_on_time();
}

}  // namespace
}  // namespace keelhold::sim
