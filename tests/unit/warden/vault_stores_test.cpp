#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

class VaultStores : public testing::Test {
 protected:
  VaultStores() {
    seat.sealed = 5;
    seat.run_for(1s);
  }

  bool comes_to_serve_only(const RigHost& host, Duration limit) {
    return seat.run_until(
        [&] {
          const WardenStatus status = seat.warden->status();
          return status.history_complete && std::ranges::all_of(status.vaults, [&](const DiskStatus& one) {
                   return !one.vault || seat.hosts[one.place.host].get() == &host;
                 });
        },
        limit);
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

TEST_F(VaultStores, AHostThatAnswersAndCanFreeNoBayIsLeft) {
  first.wipes_fail = true;
  EXPECT_FALSE(comes_to_serve_only(second, 4min));
  EXPECT_TRUE(comes_to_serve_only(second, 3min));
}

TEST_F(VaultStores, AStoreThatItsAgentCannotWriteIsNamedAndLeft) {
  first.store.trouble = "read-only";
  EXPECT_FALSE(comes_to_serve_only(second, 4min));
  EXPECT_TRUE(seat.has_alarm("store_failing"));
  EXPECT_TRUE(comes_to_serve_only(second, 2min));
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
