#include <gtest/gtest.h>

#include "unit/client/fake_service.hpp"

namespace keelhold::fakes {
namespace {

// A pool alone, whose dials are greeted within a millisecond.
class DoorsAlone : public testing::Test, public DoorLinks {
 protected:
  DoorId dial(const Address& address) override {
    runtime.post(1ms, [this, address, id = ++dials] {
      for (const auto& door : service.doors) {
        const Lease& lease = door->identity().lease;
        if (lease.terms.addresses.door != address) continue;
        ++handshakes;
        doors.on_up(id, lease.terms.key);
        return doors.on_greeting(id, {lease, DoorState::open});
      }
      doors.on_down(id);
    });
    return dials;
  }
  void send(DoorId /*door*/, const ToDoor& /*message*/) override {}
  void close(DoorId /*door*/) override {}

  void run_for(Duration duration) {
    for (const Time end = runtime.now() + duration; runtime.now() < end; service.scheduler.run_for(1ms)) {
      WakeTime wake(runtime.now());
      doors.poll(wake);
    }
  }

  FakeService service;
  Trust trust{service.cluster()};
  FakeRuntime runtime{service.scheduler};
  ConnectionPool doors{trust, runtime, *this, TestCluster::gateway_key(0).public_key()};
  DoorId dials = 0;
  u64 handshakes = 0;
};

TEST_F(DoorsAlone, GivingUpOnBothCostsTwoHandshakes) {
  run_for(3s);
  const std::array old{doors.routes()[0].door, doors.routes()[1].door};
  handshakes = 0;
  doors.rotate();
  run_for(1s);
  doors.scores().eject(doors.routes().front().seat, DoorScores::Evidence::clear);
  doors.sort_routes();
  doors.rotate();
  run_for(3s);
  EXPECT_EQ(handshakes, 2U);
  EXPECT_TRUE(doors.are_all_open());
  for (const DoorId door : old) EXPECT_FALSE(doors.is_greeted(door));
}

}  // namespace
}  // namespace keelhold::fakes
