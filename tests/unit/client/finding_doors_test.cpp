// How gateways find doors that are processes of their own, several to a seat.

#include <gtest/gtest.h>

#include "client/core/connection_pool.hpp"
#include "fakes/fake_runtime.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold::fakes {
namespace {

class FindingDoors : public testing::Test {
 protected:
  // One gateway's connections, which are greeted within a millisecond.
  struct Caller final : DoorLinks {
    Caller(FindingDoors& test, GatewayId gateway)
        : world(test),
          doors(test.trust, test.runtime, *this, TestCluster::gateway_key(gateway).public_key()) {}

    DoorId dial(const Address& address) override {
      dialled.push_back(address);
      world.runtime.post(1ms, [this, address, id = dialled.size()] {
        const auto found = world.greetings.find(address);
        if (found == world.greetings.end()) return doors.on_down(id);
        doors.on_up(id, found->second.lease.terms.key);
        doors.on_greeting(id, found->second);
      });
      return dialled.size();
    }
    void send(DoorId /*door*/, const ToDoor& /*message*/) override {}
    void close(DoorId /*door*/) override {}

    std::optional<DoorId> link_to(const Address& address) const {
      for (DoorId id = 1; id <= dialled.size(); ++id) {
        if (dialled[id - 1] == address && doors.is_greeted(id)) return id;
      }
      return {};
    }

    FindingDoors& world;
    ConnectionPool doors;
    std::vector<Address> dialled;
  };

  static constexpr u16 bays = 6;

  Lease lease_in(Seat seat, u16 bay, Role role = Role::door) const {
    LeaseTerms terms = keys.identity(seat, role, {bay + 1U}).lease.terms;
    terms.addresses = keys.cluster().genesis().seats[seat].door_hosts[bay];
    return grant_lease(keys.cluster(), TestCluster::warden_key(seat), terms);
  }

  void open(const Lease& lease) { greetings[lease.terms.addresses.door] = {lease, DoorState::open}; }

  // In each seat, the first three bays.
  void open_all(Role role = Role::door) {
    for (Seat seat = 0; seat < 4; ++seat) {
      for (u16 bay = 0; bay < 3; ++bay) open(lease_in(seat, bay, role));
    }
  }

  void add_callers(GatewayId count) {
    while (callers.size() < count) callers.push_back(std::make_unique<Caller>(*this, callers.size()));
    run_for(3s);
  }

  void run_for(Duration duration) {
    for (const Time end = runtime.now() + duration; runtime.now() < end; scheduler.run_for(5ms)) {
      WakeTime wake(runtime.now());
      for (const auto& caller : callers) caller->doors.poll(wake);
    }
  }

  std::ptrdiff_t callers_of(const Lease& door) const {
    return std::ranges::count_if(
        callers, [&](const auto& one) { return one->link_to(door.terms.addresses.door).has_value(); });
  }

  void drain(const Lease& door, const Lease& successor) {
    Greeting& greeting = greetings.at(door.terms.addresses.door);
    greeting = {door, DoorState::leaving, {}, successor};
    for (const auto& caller : callers) {
      if (const auto id = caller->link_to(door.terms.addresses.door))
        caller->doors.on_greeting(*id, greeting);
    }
    run_for(3s);
  }

  Scheduler scheduler;
  FakeRuntime runtime{scheduler};
  TestCluster keys{{.door_hosts = bays}};
  Trust trust{keys.cluster()};
  std::map<Address, Greeting> greetings;
  std::vector<std::unique_ptr<Caller>> callers;
};

TEST_F(FindingDoors, GatewaysSpreadEvenlyWhereverTheEmptyBaysAre) {
  open_all();
  add_callers(600);
  // Each has two of the twelve.
  for (const auto& [address, greeting] : greetings) EXPECT_NEAR(callers_of(greeting.lease), 100, 40);
}

TEST_F(FindingDoors, ADrainingDoorsGatewaysAllMoveToItsSuccessor) {
  open_all();
  add_callers(120);
  const Lease old = lease_in(1, 0);
  const Lease successor = lease_in(1, 4);
  const auto before = callers_of(old);
  ASSERT_GT(before, 5);
  open(successor);
  drain(old, successor);
  EXPECT_EQ(callers_of(successor), before);
  EXPECT_EQ(callers_of(old), 0);
}

TEST_F(FindingDoors, ADoorCannotSendItsGatewaysToAnAddressOfItsChoice) {
  open_all();
  add_callers(60);
  Lease forged = lease_in(1, 4);
  forged.terms.addresses.door.port = 22;
  drain(lease_in(1, 0), forged);
  for (const auto& caller : callers) {
    EXPECT_EQ(std::ranges::count(caller->dialled, forged.terms.addresses.door), 0);
    EXPECT_TRUE(caller->doors.are_all_open());
  }
}

TEST_F(FindingDoors, NoOtherRolePassesForADoorNorADoorForAReplica) {
  for (const Role role : {Role::vault, Role::replica}) {
    open_all(role);
    add_callers(callers.size() + 1);
    EXPECT_TRUE(callers.back()->doors.routes().empty());
  }
  EXPECT_FALSE(trust.believes(lease_in(0, 0), runtime.now()));
}

}  // namespace
}  // namespace keelhold::fakes
