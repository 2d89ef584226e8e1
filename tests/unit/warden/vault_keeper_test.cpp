#include <gtest/gtest.h>

#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

class VaultKeeping : public testing::Test {
 protected:
  // With one store, which two hosts share or one has alone. VaultStores has several.
  void begin(bool shares_store = false) {
    seat = std::make_unique<SeatRig>([&](WardenSettings& settings) {
      settings.shared_store = shares_store;
      if (!shares_store) settings.hosts.pop_back();
    });
    seat->sealed = 5;
    seat->run_for(1s);
    ASSERT_TRUE(seat->warden->status().history_complete);
  }

  // The oldest that the warden keeps.
  DiskStatus vault() const { return seat->warden->status().vaults.at(0); }
  RigHost& host() const { return *seat->hosts[vault().place.host]; }

  bool is_replaced_within(Duration limit) const {
    const Incarnation before = vault().incarnation;
    const auto is_replaced = [&] {
      const std::vector<DiskStatus> vaults = seat->warden->status().vaults;
      return vaults.size() == 1 && vaults[0].incarnation > before && vaults[0].vault &&
             vaults[0].vault->serving;
    };
    return seat->run_until(is_replaced, limit);
  }

  bool raises(std::string_view alarm, Duration limit) const {
    return seat->run_until([&] { return seat->has_alarm(alarm); }, limit);
  }

  std::unique_ptr<SeatRig> seat;
};

TEST_F(VaultKeeping, ItIsReplacedOnceAPeriodWithNoGapAndNoAlarm) {
  begin();
  const auto is_amiss = [&] {
    const WardenStatus status = seat->warden->status();
    return !status.alarms.empty() || !status.history_complete;
  };
  EXPECT_FALSE(seat->run_until(is_amiss, 5 * seat->settings.period));
  EXPECT_EQ(seat->warden->status().vault_rebuilds, 5U);
}

TEST_F(VaultKeeping, ItChangesHostsOnlyIfTheyShareAStore) {
  for (const bool shares_store : {false, true}) {
    begin(shares_store);
    for (int period = 0; period < 3; ++period) {
      const DiskStatus before = vault();
      ASSERT_TRUE(is_replaced_within(21s));
      EXPECT_EQ(vault().place.host != before.place.host, shares_store);
      EXPECT_NE(vault().variant, before.variant);
    }
  }
}

TEST_F(VaultKeeping, ItStaysWithItsStoreThroughACrashAndAReboot) {
  begin();
  RigHost& home = host();
  home.kill(vault().place.bay);
  ASSERT_TRUE(is_replaced_within(2s));
  EXPECT_EQ(&host(), &home);
  home.power_off();
  EXPECT_TRUE(raises("vault_down", 10s));
  seat->run_for(2min);
  home.power_on();
  seat->run_for(2s);
  EXPECT_EQ(&host(), &home);
  EXPECT_FALSE(seat->has_alarm("vault_down"));
}

TEST_F(VaultKeeping, ALongCensusIsHandedOnAndBeginsAnewAfterACrash) {
  begin();
  const auto begins_at = [&] {
    return host().processes.at(vault().place.bay).grant.value().vault.counted_below;
  };
  seat->tamper_vault = [](Incarnation /*own*/, VaultReport& report) {
    report.census = Census::under_way;
    report.counted_below = 3;
  };
  ASSERT_TRUE(is_replaced_within(25s));
  EXPECT_EQ(begins_at(), 3U);
  EXPECT_TRUE(seat->warden->status().history_complete);
  host().kill(vault().place.bay);
  ASSERT_TRUE(is_replaced_within(2s));
  EXPECT_EQ(begins_at(), 0U);
  EXPECT_FALSE(seat->warden->status().history_complete);
}

TEST_F(VaultKeeping, TheScrubsPlaceIsHandedOnAlsoAfterACrash) {
  begin();
  seat->tamper_vault = [](Incarnation /*own*/, VaultReport& report) { report.scrub_from = 3; };
  seat->run_for(1s);
  host().kill(vault().place.bay);
  ASSERT_TRUE(is_replaced_within(2s));
  EXPECT_EQ(host().processes.at(vault().place.bay).grant.value().vault.scrub_from, 3U);
}

TEST_F(VaultKeeping, ItIsReplacedBeforeItsTurnWhenItsStoreIsAccepted) {
  begin();
  ASSERT_TRUE(is_replaced_within(25s));
  host().store.accepted_below = 3;
  ASSERT_TRUE(is_replaced_within(17s));
  EXPECT_EQ(host().processes.at(vault().place.bay).grant.value().vault.accepted_below, 3U);
}

TEST_F(VaultKeeping, NoNumberOfCrashesMakesItLeaveItsStore) {
  begin();
  RigHost& home = host();
  home.vaults_crash = true;
  seat->run_for(10min);
  EXPECT_TRUE(seat->has_alarm("vault_down"));
  home.vaults_crash = false;
  seat->run_for(10s);
  EXPECT_EQ(&host(), &home);
  EXPECT_TRUE(seat->warden->status().history_complete);
}

TEST_F(VaultKeeping, APredecessorStaysUntilItsSuccessorServesAndNoLongerThanItsLease) {
  begin();
  const DiskStatus first = vault();
  seat->tamper_vault = [&](Incarnation own, VaultReport& report) {
    report.serving = own == first.incarnation;
  };
  EXPECT_TRUE(raises("vault_rebuild_late", 35s));
  EXPECT_EQ(vault().incarnation, first.incarnation);
  EXPECT_TRUE(raises("vault_down", 15s));
  seat->tamper_vault = nullptr;
  seat->run_for(5s);
  EXPECT_GT(vault().incarnation, first.incarnation);
  EXPECT_TRUE(seat->warden->status().history_complete);
}

TEST_F(VaultKeeping, ASuccessorIsToldWhatToCheckAgainAndTheAlarmLasts) {
  begin();
  const Incarnation first = vault().incarnation;
  seat->tamper_vault = [&](Incarnation own, VaultReport& report) {
    if (own != first) return;
    report.lost = {{0, 1}};
    report.damaged = {{1, 0}};
  };
  ASSERT_TRUE(is_replaced_within(21s));
  EXPECT_EQ(host().processes.at(vault().place.bay).grant.value().vault.recheck,
            (std::vector<NodeId>{{0, 1}, {1, 0}}));
  seat->run_for(1s);
  EXPECT_TRUE(seat->has_alarm("history_lost"));
  seat->run_for(5s);
  EXPECT_FALSE(seat->has_alarm("history_lost"));
}

TEST_F(VaultKeeping, EachTroubleOfTheStoreHasItsAlarm) {
  const std::vector<std::pair<const char*, VaultReport>> troubles{
      {"store_full", {.trouble = StoreTrouble::full}},
      {"store_failing", {.trouble = StoreTrouble::unwritable}},
      {"store_failing", {.trouble = StoreTrouble::unreadable}},
      {"store_incomplete", {.missing = 1}},
      {"segment_damaged", {.damaged = {{0, 2}}}},
      {"history_lost", {.lost = {{0, 2}}}}};
  for (const auto& [alarm, trouble] : troubles) {
    begin();
    seat->tamper_vault = [&trouble](Incarnation /*own*/, VaultReport& report) {
      report.trouble = trouble.trouble;
      report.missing = trouble.missing;
      report.damaged = trouble.damaged;
      report.lost = trouble.lost;
    };
    ASSERT_TRUE(raises(alarm, trouble.trouble == StoreTrouble::none ? 1s : 6s)) << alarm;
    EXPECT_EQ(seat->warden->status().alarms.size(), 1U) << alarm;
    EXPECT_EQ(seat->warden->status().history_complete,
              trouble.trouble == StoreTrouble::full || trouble.trouble == StoreTrouble::unwritable)
        << alarm;
    seat->tamper_vault = nullptr;
    const char* raised = alarm;
    EXPECT_TRUE(seat->run_until([&] { return !seat->has_alarm(raised); }, 10s)) << alarm;
  }
}

TEST_F(VaultKeeping, ASuccessorsRepairIsShownAlthoughItsPredecessorHadMadeAsMany) {
  begin();
  seat->tamper_vault = [](Incarnation /*own*/, VaultReport& report) { report.repaired = 1; };
  ASSERT_TRUE(raises("segment_damaged", 1s));
  ASSERT_TRUE(seat->run_until([&] { return !seat->has_alarm("segment_damaged"); }, 30s));
  ASSERT_TRUE(is_replaced_within(21s));
  EXPECT_TRUE(raises("segment_damaged", 1s));
}

// R1233. The report is sent while the order to end that vault is on its way.
TEST_F(VaultKeeping, DamageThatOnlyALeavingVaultReportsRaisesTheAlarm) {
  begin();
  const DiskStatus leaving = vault();
  RigHost& home = host();
  const auto rebuilds = [&] { return seat->warden->status().vault_rebuilds; };
  ASSERT_TRUE(seat->run_until([&, before = rebuilds()] { return rebuilds() > before; }, 21s));
  ASSERT_TRUE(home.processes.contains(leaving.place.bay));
  seat->tamper_vault = [&](Incarnation own, VaultReport& report) {
    if (own == leaving.incarnation) report.damaged = {{0, 2}};
  };
  home.tick();
  EXPECT_TRUE(raises("segment_damaged", 1s));
  EXPECT_TRUE(seat->run_until([&] { return !seat->has_alarm("segment_damaged"); }, 6s));
}

TEST_F(VaultKeeping, AHostileVaultsListsAreCutShort) {
  begin();
  seat->tamper_vault = [](Incarnation /*own*/, VaultReport& report) {
    report.lost = report.damaged = std::vector<NodeId>(9999);
  };
  seat->run_for(1s);
  EXPECT_EQ(vault().vault.value().lost.size(), VaultReport::max_listed);
  EXPECT_EQ(vault().vault.value().damaged.size(), VaultReport::max_listed);
}

// A vault lies that it has the journal, and a kept replica's disk is wiped on that word.
TEST_F(VaultKeeping, TheSeatIsNotWholeUntilItsVaultHasWhatWasWipedOnAVaultsWord) {
  begin();
  seat->archives_hold_the_rest = false;
  ASSERT_TRUE(seat->run_until([&] { return seat->host_of(Incarnation{1}) == nullptr; }, 3min));
  seat->run_for(1s);
  const auto is_bounded = [&] { return seat->warden->window_of_vulnerability().length.has_value(); };
  EXPECT_TRUE(is_bounded());
  seat->tamper_vault = [](Incarnation /*own*/, VaultReport& report) { report.confirmed_below = 4; };
  seat->kill_warden();
  seat->start_warden();
  seat->run_for(1s);
  EXPECT_FALSE(seat->run_until(is_bounded, 1min));
  seat->tamper_vault = nullptr;
  EXPECT_TRUE(seat->run_until(is_bounded, 1s));
}

}  // namespace
}  // namespace keelhold
