// Replica hosts at addresses that the genesis file does not name.

#include <gtest/gtest.h>

#include "admin/roster_poll.hpp"
#include "unit/warden/seat_rig.hpp"

namespace keelhold {
namespace {

HostAddresses new_address(u32 number) {
  return {{0x0a636300 + number, 7401}, {0x0a636300 + number, 7402}};
}

std::vector<AddedHost> told_to_the_next_replica(SeatRig& rig) {
  const std::size_t grants = rig.replica_grants.size();
  EXPECT_TRUE(rig.run_until([&] { return rig.replica_grants.size() > grants; }, 30s));
  return rig.replica_grants.back().added_hosts;
}

TEST(AddedReplicaHosts, TheAlarmAboutARefusedAddressSaysWhichWardenHasNamedOne) {
  SeatRig rig;
  rig.other_added_hosts[2] = {new_address(1)};
  rig.hosts[0]->refused_address = true;
  rig.run_for(7s);
  const std::vector<Alarm> alarms = rig.warden->status().alarms;
  const auto alarm = std::ranges::find(alarms, "forbidden_address", &Alarm::name);
  ASSERT_NE(alarm, alarms.end());
  EXPECT_NE(alarm->detail.find("10.99.99.1:7401 (seat 2)"), std::string::npos) << alarm->detail;
}

TEST(AddedReplicaHosts, AProcessIsToldOfThoseOfEverySeat) {
  SeatRig rig([](WardenSettings& settings) { settings.hosts[2].addresses = new_address(0); });
  rig.other_added_hosts[3] = {new_address(3)};
  EXPECT_EQ(told_to_the_next_replica(rig),
            (std::vector<AddedHost>{{0, new_address(0)}, {3, new_address(3)}}));
}

TEST(AddedReplicaHosts, AnotherWardenCanNameOnlyAFew) {
  SeatRig rig;
  for (u32 host = 0; host <= AddedHost::most_per_seat; ++host)
    rig.other_added_hosts[3].push_back(new_address(host));
  EXPECT_TRUE(told_to_the_next_replica(rig).empty());
}

TEST(AddedReplicaHosts, OfManyTheIncumbentsIsNeverLeftOut) {
  SeatRig rig([](WardenSettings& settings) {
    settings.hosts.resize(AddedHost::most_per_seat + 4, settings.hosts[0]);
    for (u32 host = 0; host < settings.hosts.size(); ++host)
      settings.hosts[host].addresses = new_address(host);
  });
  for (std::size_t turn = 0; turn < rig.settings.hosts.size(); ++turn) {
    const std::vector<AddedHost> told = told_to_the_next_replica(rig);
    ASSERT_EQ(told.size(), AddedHost::most_per_seat);
    EXPECT_EQ(told[0].addresses, new_address(rig.warden->status().incumbent.place.host));
  }
}

// Its own replica could name them too, but that may be the one that must be replaced.
TEST(AddedReplicaHosts, AWardenFindsTheOtherSeatsThereWithoutItsOwnReplica) {
  SeatRig rig;
  for (const Seat seat : {1, 2, 3}) rig.other_added_hosts[seat] = {new_address(seat)};
  EXPECT_TRUE(rig.run_until([&] { return rig.warden->status().rebuilds == 2; }, 45s));
  EXPECT_TRUE(rig.warden->status().alarms.empty());
}

TEST(AddedReplicaHosts, AReplicaWithoutDoorsStaysWhereGatewaysLookOrAnAlarmSaysSo) {
  SeatRig rig([](WardenSettings& settings) {
    for (const u32 host : {1, 3}) settings.hosts[host].addresses = new_address(host);
  });
  EXPECT_FALSE(rig.run_until([&] { return rig.warden->status().incumbent.place.host % 2 == 1; }, 70s));
  EXPECT_GE(rig.warden->status().rebuilds, 3U);
  EXPECT_FALSE(rig.has_alarm("doors_hidden"));
  rig.hosts[2 - rig.warden->status().incumbent.place.host]->power_off();
  EXPECT_TRUE(rig.run_until([&] { return rig.has_alarm("doors_hidden"); }, 45s));
}

// Its links only note what is dialled.
struct DialledAddresses final : ToolShell {
  struct Dialler final : Links {
    explicit Dialler(std::vector<Address>& all) : dialled(all) {}
    void attach(DoorLogic& /*logic*/) override {}
    DoorId dial(const Address& address) override {
      dialled.push_back(address);
      return dialled.size();
    }
    void send(DoorId /*door*/, const ToDoor& /*message*/) override {}
    void close(DoorId /*door*/) override {}

    std::vector<Address>& dialled;
  };

  Runtime& runtime() override { return clock; }
  std::unique_ptr<Links> links_for(const SigningKey& /*key*/) override {
    return std::make_unique<Dialler>(all);
  }
  bool run_until(const std::function<Time()>& /*poll*/, const std::function<bool()>& is_done,
                 Duration /*patience*/) override {
    return is_done();
  }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime clock{scheduler};
  std::vector<Address> all;
};

TEST(AddedReplicaHosts, AToolThatPollsTheRosterFollowsGenuineLeasesThere) {
  const fakes::TestCluster keys;
  Trust trust(keys.cluster());
  DialledAddresses shell;
  RosterPoll poll(trust, shell, fakes::test_key("tool"));
  const Lease door = keys.identity(0).lease;
  Lease forged = keys.identity(1).lease;
  forged.terms.addresses = new_address(1);
  const Lease moved = grant_lease(keys.cluster(), fakes::TestCluster::warden_key(1), forged.terms);
  forged.terms.addresses = new_address(2);
  shell.all.clear();
  poll.on_door_up(1, door.terms.key);
  poll.on_door_message(1, Greeting{door});
  poll.on_door_message(1, DoorStanding{.replicas = {door, forged, moved, moved}});
  EXPECT_EQ(shell.all, std::vector{new_address(1).door});
}

}  // namespace
}  // namespace keelhold
