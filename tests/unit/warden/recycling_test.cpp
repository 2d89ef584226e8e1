#include <gmock/gmock.h>

#include "fakes/alarm_course.hpp"
#include "unit/warden/seat_rig.hpp"
#include "warden/state.hpp"

namespace keelhold {
namespace {

using testing::HasSubstr;

// Hosts 0 to 3 take replicas, 4 and 5 vaults, and the rest doors. No turn comes by itself.
class FreshHosts : public testing::Test {
 protected:
  explicit FreshHosts(u16 doors = 0, Duration period = 16min)
      : rig(
            [&](WardenSettings& settings) {
              settings.fresh_hosts = true;
              settings.period = period;
              settings.doors = doors;
            },
            doors > 0 ? doors + 2 : 0) {
    rig.run_for(3s);
  }

  // As `keelhold recycle` does.
  std::optional<HostId> ask(RecyclerReport report = {}) {
    rig.run_for(1s);
    rig.warden->on_recycler_report(std::move(report));
    if (!rig.run_until([&] { return rig.warden->has_answer_for_recycler(); }, 5s)) return {};
    return rig.warden->status().recycling.value.to_replace;
  }

  NewHost make(HostId host) {
    const PublicKey key = fakes::test_key("host", ++hosts_made).public_key();
    rig.hosts[host]->replace(key);
    rig.hosts[host]->power_on();
    return {host, key};
  }

  void recycle_for(Duration length) {
    for (const Time end = rig.scheduler.now() + length; rig.scheduler.now() < end;) {
      if (const std::optional<HostId> host = ask()) ask({make(*host)});
    }
  }

  void rebuild() {
    const Incarnation before = rig.seated;
    rig.warden->rebuild_now();
    ASSERT_TRUE(rig.run_until([&] { return rig.seated > before; }, 6s)) << "a rebuild is delayed";
    rig.run_for(3s);
  }

  HostStage stage(HostId host) const { return rig.warden->status().recycling.value.lives.at(host).stage; }

  std::string alarm(std::string_view name) const {
    const std::vector<Alarm> alarms = rig.warden->status().alarms;
    const auto found = std::ranges::find(alarms, name, &Alarm::name);
    return found != alarms.end() ? found->detail : "";
  }

  void give_the_replica_witnesses(const std::vector<HostId>& hosts) {
    rig.tamper_report = [this, hosts](Incarnation /*own*/, ReplicaReport& report) {
      for (const HostId host : hosts)
        report.disk.witnesses.push_back({{host, {}, rig.hosts[host]->host_key}, WitnessReach::reached});
    };
    for (const HostId host : hosts) rig.hosts[host]->witness.owners = {{{rig.seated}}};
  }

  void restart_warden(const std::function<void()>& meanwhile = [] {}) {
    rig.kill_warden();
    rig.run_for(100ms);
    meanwhile();
    rig.start_warden();
  }

  SeatRig rig;
  u64 hosts_made = 0;
};

class FreshDoorHosts : public FreshHosts {
 protected:
  FreshDoorHosts() : FreshHosts(1, 20s) {}
};

TEST_F(FreshDoorHosts, EveryReplicaAndDoorStartsOnAMachineThatHasRunNothing) {
  std::set<std::pair<HostId, PublicKey>> machines;
  std::set<std::pair<Role, Incarnation>> processes;
  for (int second = 0; second < 300; ++second) {
    recycle_for(1s);
    for (HostId host = 0; host < static_cast<HostId>(rig.hosts.size()); ++host) {
      for (const auto& [bay, process] : rig.hosts[host]->processes) {
        if (!process.grant || process.grant->lease.terms.role == Role::vault) continue;
        const LeaseTerms& terms = process.grant->lease.terms;
        if (!processes.emplace(terms.role, terms.incarnation).second) continue;
        ASSERT_TRUE(machines.emplace(host, rig.hosts[host]->host_key).second) << "host " << host;
      }
    }
    ASSERT_EQ(rig.warden->status().alarms.size(), 0U) << rig.warden->status().alarms[0].detail;
  }
  EXPECT_GE(processes.size(), 30U);
  EXPECT_EQ(rig.hosts[4]->host_key, PublicKey{}) << "a vault host has a store";
}

TEST_F(FreshDoorHosts, AProgramThatHangsDelaysNoRebuildAndItsHostGetsNothing) {
  std::optional<HostId> host;
  while (!host) host = ask();
  for (int second = 0; second < 200; ++second) {
    rig.run_for(1s);
    ASSERT_TRUE(rig.hosts[*host]->disks.empty());
    for (const Alarm& raised : rig.warden->status().alarms) ASSERT_EQ(raised.name, "recycling_late");
  }
  EXPECT_GE(rig.warden->status().rebuilds, 10U);
  EXPECT_GE(rig.warden->status().door_rebuilds, 10U);
  EXPECT_THAT(alarm("recycling_late"), HasSubstr("has not made a new"));
}

TEST_F(FreshDoorHosts, AlarmsBeginAndEnd) {
  RecyclerReport report;
  bool asks = true;
  bool program_works = true;
  std::function<void()> recycler = [&] {
    rig.scheduler.after(500ms, recycler);
    if (!asks) return;
    const auto host = rig.warden->status().recycling.value.to_replace;
    report.trouble = host && !program_works ? "no quota" : "";
    if (host && program_works && !report.made) report.made = make(*host);
    if (!host && rig.warden->has_answer_for_recycler()) report.made.reset();
    rig.warden->on_recycler_report(report);
  };
  recycler();
  const fakes::AlarmCourse course{rig.scheduler, [&] { return rig.warden->status().alarms; }};
  course.begins_and_ends("recycling_late", [&](bool is_down) { asks = !is_down; });
  course.begins_and_ends("recycling_failed", [&](bool fails) { program_works = !fails; });
}

TEST_F(FreshHosts, OnlyAHostThatHasBeenUsedAndWipedIsCleared) {
  EXPECT_EQ(ask(), std::nullopt);
  rig.hosts[0]->wipes_fail = true;
  rebuild();
  EXPECT_EQ(ask(), std::nullopt);
  EXPECT_EQ(stage(0), HostStage::used);
  rig.hosts[0]->wipes_fail = false;
  rig.run_for(15s);
  EXPECT_EQ(stage(0), HostStage::used) << "no recycler has asked since";
  EXPECT_EQ(ask(), 0);
}

TEST_F(FreshHosts, AHostWithADiskSetAsideStaysUntilThatIsTakenAway) {
  rig.hosts[0]->disks[0].has_fork_notice = true;
  rebuild();
  ASSERT_TRUE(rig.hosts[0]->aside);
  for (int turn = 0; turn < 6; ++turn) {
    recycle_for(3s);
    rebuild();
    EXPECT_NE(rig.host_of(rig.seated), rig.hosts[0].get()) << "a fresh host was free";
  }
  EXPECT_EQ(stage(0), HostStage::used);
  EXPECT_GE(hosts_made, 5U);
  rig.hosts[0]->aside.reset();
  recycle_for(6s);
  EXPECT_EQ(stage(0), HostStage::fresh);
}

TEST_F(FreshHosts, ASilentHostMayHaveADiskSetAside) {
  rebuild();
  rig.hosts[0]->power_off();
  rig.run_for(4s);
  EXPECT_EQ(ask(), std::nullopt);
}

TEST_F(FreshHosts, ADiskThatIsPutBackOnAClearedHostStopsItsDestruction) {
  rebuild();
  ASSERT_EQ(ask(), 0);
  rig.hosts[0]->power_off();
  rig.hosts[0]->aside = RigHost::Disk{};
  rig.hosts[0]->power_on();
  EXPECT_EQ(ask(), std::nullopt);
}

TEST_F(FreshHosts, OneIsAwayAtATimeUntilItsSuccessorHasTheState) {
  rebuild();
  rebuild();
  ASSERT_EQ(ask(), 0);
  EXPECT_EQ(ask(), 0);
  EXPECT_EQ(stage(1), HostStage::used);
  rig.hosts[0]->records_hang = true;
  EXPECT_EQ(ask({make(0)}), std::nullopt);
  EXPECT_EQ(ask(), std::nullopt);
  EXPECT_EQ(stage(0), HostStage::arriving);
  rig.hosts[0]->records_hang = false;
  rig.hosts[0]->power_off();
  rig.hosts[0]->power_on();
  rig.run_for(2s);
  EXPECT_EQ(ask(), 1);
}

TEST_F(FreshDoorHosts, ADoorHostWaitsForAReplicaHost) {
  rig.run_for(50s);
  const std::optional<HostId> first = ask();
  ASSERT_TRUE(first);
  for (int second = 0; second < 30; ++second) {
    ask();
    EXPECT_EQ(std::ranges::count_if(rig.warden->status().recycling.value.lives, &HostLife::is_away), 1);
  }
}

TEST_F(FreshHosts, NoneGoesWhileAnotherLacksTheStateOrItsWitness) {
  rig.hosts[5]->records_hang = true;
  rebuild();
  EXPECT_EQ(ask(), std::nullopt);
  rig.hosts[5]->records_hang = false;
  rig.hosts[5]->power_off();
  rig.hosts[5]->power_on();
  rig.hosts[5]->witness.trouble = "it keeps ending";
  rig.run_for(2s);
  EXPECT_EQ(ask(), std::nullopt);
  rig.hosts[5]->witness.trouble.clear();
  EXPECT_EQ(ask(), 0);
}

TEST_F(FreshHosts, NoneGoesUnlessTwoOthersAreFree) {
  rig.hosts[3]->power_off();
  rig.hosts[3]->disks[0] = {};
  rig.hosts[3]->power_on();
  rebuild();
  EXPECT_EQ(ask(), std::nullopt);
}

TEST_F(FreshHosts, AWitnessGoesOnlyOnceTheOthersHaveTheVotes) {
  rebuild();
  give_the_replica_witnesses({0, 2, 3, 4});
  rig.hosts[3]->witness.owners = {{{rig.seated - 1}}};
  EXPECT_EQ(ask(), std::nullopt);
  give_the_replica_witnesses({0, 2, 3, 4});
  EXPECT_EQ(ask(), 0);
}

TEST_F(FreshHosts, NoneGoesWhileTheReplicaDoesNotVote) {
  rebuild();
  rig.tamper_report = [](Incarnation /*own*/, ReplicaReport& report) {
    report.phase = ReplicaPhase::catching_up;
  };
  EXPECT_EQ(ask(), std::nullopt);
}

TEST_F(FreshHosts, NoneGoesWhileAnotherReplicaMayNeedItsCopy) {
  rig.settings.hosts.push_back(rig.settings.hosts[3]);
  rig.hosts.push_back(std::make_unique<RigHost>(rig, 6));
  rig.hosts[6]->power_on();
  restart_warden();
  rebuild();
  rig.handovers_commit = false;
  rig.warden->rebuild_now();
  rig.run_for(5s);
  EXPECT_EQ(ask(), std::nullopt);
  rig.handovers_commit = true;
  rig.run_for(3s);
  EXPECT_EQ(ask(), 0);
}

TEST_F(FreshHosts, ASuccessorsWitnessesLeaveOutTheHostsThatGo) {
  rebuild();
  EXPECT_THAT(rig.replica_grants.back().witnesses, testing::UnorderedElementsAre(2, 3, 4, 5));
  ASSERT_EQ(ask(), 0);
  rebuild();
  EXPECT_THAT(rig.replica_grants.back().witnesses, testing::UnorderedElementsAre(3, 4, 5));
}

TEST_F(FreshHosts, ReplicasAreToldTheNewKey) {
  rebuild();
  const NewHost made = make(ask().value());
  ask({made});
  rebuild();
  EXPECT_EQ(rig.replica_grants.back().witness_contacts.at(0).key, made.key);
}

TEST_F(FreshHosts, NoHostIsGivenOutOnAStateThatIsNotSaved) {
  rebuild();
  rig.stall_saves(3s);
  rig.warden->on_recycler_report({});
  ASSERT_TRUE(rig.run_until([&] { return stage(0) == HostStage::cleared; }, 1s));
  EXPECT_FALSE(rig.warden->has_answer_for_recycler());
  EXPECT_EQ(rig.warden->status().recycling.value.to_replace, std::nullopt);
  EXPECT_EQ(ask(), 0);
}

TEST_F(FreshHosts, AKeyThatIsOrWasInUseIsRefused) {
  rebuild();
  const NewHost first = make(ask().value());
  ask({first});
  rebuild();
  ASSERT_EQ(ask(), 1);
  for (const PublicKey& key : {first.key, PublicKey{}}) EXPECT_EQ(ask({NewHost{1, key}}), 1);
  EXPECT_EQ(ask({NewHost{2, {7}}}), 1);
  EXPECT_EQ(rig.warden->key_of_host(2), PublicKey{});
}

// The program has printed a key, and destroyed nothing.
TEST_F(FreshHosts, TheOldMachinesWordDoesNotBringTheNewOneIn) {
  rebuild();
  ASSERT_EQ(ask(), 0);
  EXPECT_EQ(ask({NewHost{0, {7}}}), std::nullopt);
  EXPECT_FALSE(rig.warden->status().hosts[0]);
  rig.run_for(3min);
  EXPECT_EQ(stage(0), HostStage::arriving);
  EXPECT_FALSE(rig.has_alarm("host_silent"));
  rig.run_for(70s);
  EXPECT_THAT(alarm("recycling_failed"), HasSubstr("no agent with its key answers"));
  recycle_for(3s);
  EXPECT_EQ(stage(0), HostStage::fresh);
  EXPECT_FALSE(rig.has_alarm("recycling_failed"));
}

TEST_F(FreshHosts, ANewHostWithOldImagesGetsNothing) {
  rebuild();
  for (const auto& host : rig.hosts) host->image_list_version = 2;
  rig.hosts[2]->image_list_version = 99;
  rig.hosts[0]->image_list_version = 1;
  recycle_for(5s);
  EXPECT_EQ(stage(0), HostStage::arriving);
  rig.hosts[0]->image_list_version = 2;
  rig.run_for(1s);
  EXPECT_EQ(stage(0), HostStage::fresh);
}

TEST_F(FreshHosts, AWardenWhoseStateIsLostGetsTheKeysFromAVaultHost) {
  for (int turn = 0; turn < 5; ++turn) {
    rebuild();
    recycle_for(3s);
  }
  restart_warden([&] { rig.files.wipe(); });
  rig.run_for(3s);
  for (HostId host = 0; host < 4; ++host) {
    EXPECT_NE(rig.hosts[host]->host_key, PublicKey{});
    EXPECT_EQ(rig.warden->key_of_host(host), rig.hosts[host]->host_key);
  }
  rebuild();
}

// The state that it has says that host 0 may go, and a later one has put a replica there.
TEST_F(FreshHosts, AnOldStateGivesOutNoHostAndTakesNoKey) {
  rebuild();
  ASSERT_EQ(ask(), 0);
  fakes::MemoryFiles old;
  old.copy_from(rig.files);
  const NewHost made = make(0);
  ask({made});
  while (rig.host_of(rig.seated) != rig.hosts[0].get()) rebuild();
  for (HostId host = 1; host < static_cast<HostId>(rig.hosts.size()); ++host) rig.hosts[host]->power_off();
  restart_warden([&] { rig.files.copy_from(old); });
  ask({made});
  EXPECT_EQ(rig.warden->status().recycling.value.to_replace, std::nullopt);
  EXPECT_EQ(rig.warden->key_of_host(0), PublicKey{});
}

TEST_F(FreshHosts, AnOperatorsKeyOutranksTheRecyclers) {
  rebuild();
  recycle_for(3s);
  ASSERT_NE(rig.hosts[0]->host_key, PublicKey{});
  const NewHost by_hand = make(0);
  restart_warden([&] {
    for (u8 host = 1; host < static_cast<u8>(rig.hosts.size()); ++host) rig.hosts[host]->host_key = {host};
    for (u8 host = 0; host < static_cast<u8>(rig.hosts.size()); ++host)
      rig.settings.hosts[host].key = rig.hosts[host]->host_key;
  });
  rig.run_for(2s);
  EXPECT_EQ(rig.warden->key_of_host(0), by_hand.key);
  EXPECT_TRUE(rig.warden->status().hosts[0]);
}

TEST_F(FreshHosts, TurningThemOffKeepsTheKeysAndFreesTheClearedHost) {
  rebuild();
  recycle_for(3s);
  rebuild();
  ASSERT_EQ(ask(), 1);
  restart_warden([&] { rig.settings.fresh_hosts = false; });
  EXPECT_EQ(ask(), std::nullopt);
  EXPECT_EQ(stage(1), HostStage::used);
  EXPECT_EQ(rig.warden->key_of_host(0), rig.hosts[0]->host_key);
}

TEST_F(FreshHosts, AHostThatWasHalfMadeWhenTheyWereTurnedOffIsMadeOnceTheyAreOnAgain) {
  rebuild();
  ASSERT_EQ(ask(), 0);
  make(0);
  restart_warden([&] { rig.settings.fresh_hosts = false; });
  rebuild();
  rig.run_for(10s);
  EXPECT_THAT(alarm("host_silent"), HasSubstr(rig.settings.hosts[0].name));
  restart_warden([&] { rig.settings.fresh_hosts = true; });
  recycle_for(10s);
  EXPECT_EQ(stage(0), HostStage::fresh);
  EXPECT_EQ(stage(1), HostStage::fresh);
}

TEST_F(FreshHosts, ANewWardenOnTheSameMachineKeepsTheKeysAndTrustsNoHost) {
  rebuild();
  recycle_for(3s);
  rig.kill_warden();
  rig.run_for(100ms);
  ASSERT_TRUE(format_later_warden(rig.settings, 1, rig.cluster.replace_warden(0), rig.files));
  const HostLife life = load_state(rig.settings, rig.files).value().life_of(rig.settings, 0);
  EXPECT_EQ(life.key, rig.hosts[0]->host_key);
  EXPECT_EQ(life.stage, HostStage::used);
}

TEST(FreshHostsLater, EveryHostOfASeatThatHasRunIsReplaced) {
  SeatRig rig;
  rig.run_for(30s);
  EXPECT_FALSE(load_state(rig.settings, rig.files).value().lives.value) << "earlier releases read this state";
  rig.kill_warden();
  rig.run_for(100ms);
  rig.settings.fresh_hosts = true;
  rig.start_warden();
  rig.run_for(2s);
  const std::vector<HostLife> lives = rig.warden->status().recycling.value.lives;
  EXPECT_EQ(std::ranges::count(lives, HostStage::used, &HostLife::stage), 4);
}

TEST(FreshHostsLater, NeedAHostToSpareOfEachKind) {
  SeatRig rig([](WardenSettings& settings) { settings.doors = 1; }, 2);
  WardenSettings settings = rig.settings;
  settings.fresh_hosts = true;
  EXPECT_THAT(check_settings(rig.cluster.cluster(), settings).error().message, HasSubstr("3 door hosts"));
  settings.hosts.push_back(settings.hosts.back());
  EXPECT_TRUE(check_settings(rig.cluster.cluster(), settings));
  settings.hosts.erase(settings.hosts.begin());
  EXPECT_THAT(check_settings(rig.cluster.cluster(), settings).error().message, HasSubstr("4 replica hosts"));
}

}  // namespace
}  // namespace keelhold
