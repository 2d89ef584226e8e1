// The alarms whose trouble lies within one seat's hosts.

#include "fakes/alarm_course.hpp"
#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

class SeatAlarms : public testing::Test {
 protected:
  SeatAlarms() { rig.run_for(2s); }

  void let_doors_serve(bool serve) {
    for (const auto& host : rig.hosts) host->doors_serve = serve;
  }

  void set_down(std::initializer_list<HostId> hosts, bool is_down) {
    for (const HostId host : hosts) is_down ? rig.hosts[host]->power_off() : rig.hosts[host]->power_on();
  }

  // Only those that start from now on.
  void keep_vaults_from_serving(bool is_on) {
    rig.tamper_vault = [is_on, last = rig.warden->status().vaults.at(0).incarnation](Incarnation own,
                                                                                     VaultReport& report) {
      if (is_on && own > last) report.serving = false;
    };
  }

  SeatRig rig{[](WardenSettings& settings) { settings.doors = 1; }, 2};
  fakes::AlarmCourse course{rig.scheduler, [this] { return rig.warden->status().alarms; }};
};

TEST_F(SeatAlarms, ClusterSilent) {
  course.begins_and_ends("cluster_silent", [&](bool is_on) { rig.doors_answer = !is_on; });
}

TEST_F(SeatAlarms, ClockUnconfirmed) {
  course.begins_and_ends("clock_unconfirmed", [&](bool is_on) {
    rig.other_clocks[1] = rig.other_clocks[2] = is_on ? std::nullopt : std::optional<Duration>(0s);
  });
}

TEST_F(SeatAlarms, HostSilent) {
  course.begins_and_ends("host_silent", [&](bool is_on) { set_down({2}, is_on); });
}

TEST_F(SeatAlarms, StateUnwitnessed) {
  course.begins_and_ends("state_unwitnessed", [&](bool is_on) { set_down({2, 3, 4, 5}, is_on); });
}

TEST_F(SeatAlarms, NoFreeHost) {
  course.begins_and_ends("no_free_host", [&](bool is_on) { set_down({1, 2, 3}, is_on); });
}

TEST_F(SeatAlarms, ReplicaFaulty) {
  course.begins_and_ends("replica_faulty", [&](bool is_on) {
    rig.successors_get_ready = !is_on;
    set_down({0}, is_on);
  });
}

TEST_F(SeatAlarms, RebuildLate) {
  course.begins_and_ends("rebuild_late", [&](bool is_on) { rig.successors_get_ready = !is_on; });
}

TEST_F(SeatAlarms, LeaseEnded) {
  course.begins_and_ends("lease_ended", [&](bool is_on) { rig.successors_get_ready = !is_on; });
}

TEST_F(SeatAlarms, WipeDelayed) {
  course.begins_and_ends("wipe_delayed", [&](bool is_on) { rig.hosts[0]->wipes_fail = is_on; });
}

TEST_F(SeatAlarms, ForkDetected) {
  RigHost& host = *rig.hosts[0];
  const auto find_a_fork = [&] {
    host.disks.at(0).has_fork_notice = true;
    host.kill(0);
  };
  course.begins_and_ends("fork_detected", find_a_fork, [&] { host.aside.reset(); });
}

TEST_F(SeatAlarms, VaultDown) {
  course.begins_and_ends(
      "vault_down", [&](bool is_on) { rig.hosts[4]->vaults_crash = rig.hosts[5]->vaults_crash = is_on; });
}

// This and the next give way to another alarm when the lease ends.
TEST_F(SeatAlarms, VaultRebuildLate) {
  course.lasts = 500ms;
  course.begins_and_ends("vault_rebuild_late", [&](bool is_on) { keep_vaults_from_serving(is_on); });
  EXPECT_GT(rig.warden->status().vault_rebuilds, 0U);
}

TEST_F(SeatAlarms, DoorRebuildLate) {
  course.lasts = 500ms;
  const HostId other = rig.warden->status().doors.at(0).process.place.host == 6 ? 7 : 6;
  const u64 last = rig.hosts[13 - other]->processes.begin()->second.grant->lease.terms.number;
  course.begins_and_ends("door_rebuild_late", [&](bool is_on) {
    rig.tamper_bay = [is_on, last](BayReport& bay) {
      if (is_on && bay.serial > last && bay.process && bay.process->door) bay.process->door->serving = false;
    };
  });
}

TEST_F(SeatAlarms, DoorDown) {
  course.begins_and_ends("door_down", [&](bool is_on) { let_doors_serve(!is_on); });
}

TEST_F(SeatAlarms, CheckpointLate) {
  course.limit = 3h;
  course.begins_and_ends("checkpoint_late", [&](bool is_on) {
    rig.tamper_vault = [is_on](Incarnation /*own*/, VaultReport& report) { report.has_checkpoint = !is_on; };
  });
}

TEST_F(SeatAlarms, RepeatedCrashes) {
  course.limit = 61min;
  course.begins_and_ends("repeated_crashes", [&](bool is_on) { rig.hosts[4]->vaults_crash = is_on; });
}

TEST_F(SeatAlarms, NoBbr) {
  course.begins_and_ends("no_bbr", [&](bool is_on) { rig.hosts[1]->lacks_bbr = is_on; });
}

TEST_F(SeatAlarms, ImagesBehind) {
  const auto hand_out = [&] {
    for (const auto& host : rig.hosts) host->image_list_version = 1;
  };
  course.begins_and_ends("images_behind", [&] { rig.hosts[1]->image_list_version = 1; }, hand_out);
}

TEST_F(SeatAlarms, TooFewVariants) {
  course.begins_and_ends(
      "too_few_variants", [&] { rig.variants.clear(); }, [&] { rig.variants = {"a", "b"}; });
}

TEST_F(SeatAlarms, StartFailing) {
  for (const HostId host : {2, 4, 7})
    course.begins_and_ends("start_failing", [&](bool is_on) { rig.hosts[host]->starts_fail = is_on; });
}

TEST(MovedSeatAlarms, DoorsHidden) {
  SeatRig rig(
      [](WardenSettings& settings) {
        settings.doors = 1;
        settings.period = WardenSettings().period;
        settings.hosts[7].addresses.door.port += 1000;
      },
      2);
  rig.run_for(2s);
  const fakes::AlarmCourse course{rig.scheduler, [&] { return rig.warden->status().alarms; }};
  course.begins_and_ends(
      "doors_hidden", [&] { rig.hosts[6]->power_off(); }, [&] { rig.hosts[6]->power_on(); });
}

}  // namespace
}  // namespace keelhold
