#include <gtest/gtest.h>

#include "net/mesh_directory.hpp"
#include "unit/warden/seat_rig.hpp"
#include "warden/vault_keeper.hpp"

namespace keelhold {
namespace {

class VaultStores : public testing::Test {
 protected:
  VaultStores() {
    seat.sealed = 5;
    seat.run_for(1s);
  }

  static std::set<HostId> serving_hosts(const SeatRig& rig) {
    std::set<HostId> hosts;
    for (const DiskStatus& one : rig.warden->status().vaults) {
      if (one.vault && one.vault->serving) hosts.insert(one.place.host);
    }
    return hosts;
  }

  static std::unique_ptr<SeatRig> with_stores(std::size_t count) {
    auto rig = std::make_unique<SeatRig>([&](WardenSettings& settings) {
      for (std::size_t store = 2; store < count; ++store) settings.hosts.push_back(settings.hosts.back());
    });
    rig->sealed = 5;
    rig->run_for(1s);
    return rig;
  }

  bool is_whole_by_the_second() const {
    return seat.warden->status().history_complete && !seat.has_alarm("vault_down") &&
           serving_hosts(seat).contains(seat.settings.first_vault_host() + 1);
  }

  SeatRig seat;
  RigHost& first = *seat.hosts[seat.settings.first_vault_host()];
  RigHost& second = *seat.hosts[seat.settings.first_vault_host() + 1];
};

TEST_F(VaultStores, ANewWardenFindsTheFilledStore) {
  for (const bool is_first_dead : {false, true}) {
    SeatRig rig;
    rig.sealed = 5;
    const HostId old_host = rig.settings.first_vault_host();
    rig.hosts[old_host]->power_off();
    rig.run_for(6min);
    rig.stores_fill = false;
    rig.hosts[old_host]->power_on();
    rig.replace_warden();
    if (is_first_dead) rig.hosts[old_host]->power_off();
    rig.run_for(3s);
    EXPECT_TRUE(std::ranges::any_of(rig.warden->status().vaults, [&](const DiskStatus& one) {
      return one.place.host == old_host + 1 && one.vault && one.vault->serving;
    }));
  }
}

static_assert(VaultKeeper::max_vaults == MeshDirectory::vault_links_per_seat);

TEST_F(VaultStores, EachHasAVaultThatIsReplacedOnceAPeriodWithinThePeersLinks) {
  for (const std::size_t stores : {2, 3}) {
    const auto rig = with_stores(stores);
    const auto is_amiss = [&] {
      const WardenStatus status = rig->warden->status();
      return !status.alarms.empty() || !status.history_complete || serving_hosts(*rig).size() != stores ||
             status.vaults.size() > VaultKeeper::max_vaults;
    };
    EXPECT_FALSE(rig->run_until(is_amiss, 5 * rig->settings.period)) << stores;
    EXPECT_EQ(rig->warden->status().vault_rebuilds, 5 * stores);
  }
}

TEST_F(VaultStores, AFourthIsServedWhenAnotherIsAwayOrHasLostAPart) {
  const auto rig = with_stores(4);
  const HostId lowest = rig->settings.first_vault_host();
  const auto is_served = [&](int store) { return serving_hosts(*rig).contains(lowest + store); };
  EXPECT_FALSE(rig->run_until([&] { return is_served(3) || !rig->warden->status().alarms.empty(); }, 1min));
  rig->hosts[lowest]->power_off();
  EXPECT_TRUE(rig->run_until([&] { return is_served(3); }, 15s));
  rig->hosts[lowest]->power_on();
  EXPECT_FALSE(rig->run_until([&] { return is_served(0); }, 1min));
  rig->tamper_vault = [](Incarnation /*own*/, VaultReport& report) { report.lost = {{0, 1}}; };
  EXPECT_TRUE(rig->run_until([&] { return is_served(0); }, 2s));
}

TEST_F(VaultStores, ADeadHostCostsNoHistory) {
  first.power_off();
  EXPECT_FALSE(seat.run_until([&] { return !is_whole_by_the_second(); }, 6min));
  EXPECT_TRUE(seat.has_alarm("store_failing"));
  second.power_off();
  EXPECT_TRUE(seat.run_until([&] { return seat.has_alarm("vault_down"); }, 10s));
}

TEST_F(VaultStores, AHostThatAnswersAndCanFreeNoBayCostsNoHistory) {
  first.wipes_fail = true;
  EXPECT_FALSE(seat.run_until([&] { return !is_whole_by_the_second(); }, 7min));
}

TEST_F(VaultStores, AStoreThatItsAgentCannotWriteIsNamedAndCostsNoHistory) {
  first.store.trouble = "read-only";
  EXPECT_FALSE(seat.run_until([&] { return !is_whole_by_the_second(); }, 6min));
  EXPECT_TRUE(seat.has_alarm("store_failing"));
}

TEST_F(VaultStores, TheWindowIsUnboundedWhileOnlyAStoreThatRefillsIsServed) {
  const auto is_bounded = [&] { return seat.warden->window_of_vulnerability().length.has_value(); };
  const auto lack = [&](Incarnation own, VaultReport& report) {
    for (const auto& [bay, process] : second.processes) {
      if (process.grant && process.grant->lease.terms.incarnation == own) report.missing = 3;
    }
  };
  seat.tamper_vault = lack;
  EXPECT_FALSE(seat.run_until(std::not_fn(is_bounded), 1min));
  first.power_off();
  seat.run_for(10s);
  EXPECT_FALSE(seat.run_until(is_bounded, 1min));
  seat.kill_warden();
  seat.start_warden();
  EXPECT_FALSE(seat.run_until(is_bounded, 1min));
  seat.tamper_vault = nullptr;
  ASSERT_TRUE(seat.run_until(is_bounded, 1s));
  EXPECT_FALSE(seat.run_until(std::not_fn(is_bounded), 1min));
  // That vault lied, as its successor shows.
  seat.tamper_vault = lack;
  EXPECT_TRUE(seat.run_until(std::not_fn(is_bounded), 1s));
}

TEST_F(VaultStores, OneFailedSuccessorDoesNotCostTheFreshHost) {
  SeatRig rig([](WardenSettings& settings) { settings.shared_store = true; });
  rig.run_for(1s);
  const HostId old_host = rig.warden->status().vaults.at(0).place.host;
  RigHost& other = *rig.hosts[old_host + 1];
  ASSERT_TRUE(rig.run_until([&] { return !other.processes.empty(); }, 21s));
  other.kill(other.processes.begin()->first);
  ASSERT_TRUE(rig.run_until([&] { return rig.warden->status().vault_rebuilds == 1; }, 5s));
  EXPECT_NE(rig.warden->status().vaults.back().place.host, old_host);
}

TEST_F(VaultStores, FilesInAVaultsBayAreNamedAndNeverWiped) {
  first.power_off();
  first.disks[0].junk = first.disks[1].junk = 1;
  first.power_on();
  seat.run_for(3 * seat.settings.period);
  EXPECT_GE(seat.warden->status().vault_rebuilds, 2U);
  EXPECT_EQ(first.disks[0].junk + first.disks[1].junk, 2U);
  EXPECT_TRUE(seat.has_alarm("unknown_disk"));
  first.disks[0].junk = first.disks[1].junk = 0;
  seat.run_for(1s);
  EXPECT_FALSE(seat.has_alarm("unknown_disk"));
}

}  // namespace
}  // namespace keelhold
