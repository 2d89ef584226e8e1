// Doors as processes of their own: they come and go without the replicas, and the replicas without them.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class DoorProcesses : public Scenario {
 protected:
  SeatMachines::Room door(Seat seat) { return machines(seat).doors().at(0); }

  // The longest that one of a steady stream of payments waits.
  Duration pay_for(Duration duration, Duration limit = 1min) {
    Duration longest{};
    for (const Time end = stage().now() + duration; stage().now() < end; stage().run_for(50ms)) {
      const Time due = stage().now();
      const u64 verdicts = stage().counts().contains("verdicts") ? stage().counts().at("verdicts") : 0;
      pay();
      EXPECT_TRUE(eventually(
          [&] { return stage().counts().contains("verdicts") && stage().counts().at("verdicts") > verdicts; },
          limit));
      longest = std::max(longest, stage().now() - due);
    }
    return longest;
  }
};

TEST_F(DoorProcesses, AHandoverMovesNoGateway) {
  // Seat 0's door has its turn at 13 s, its replica at 20 s, and the next door at 33 s.
  begin_with_doors(80s, 4);
  stage().run_for(start_of_time + 19s - stage().now());
  std::size_t turned_away = 0;
  stage().network.on_door_send = [&, next = stage().network.on_door_send](const FakeNode& from,
                                                                          const FromDoor& message) {
    const auto* greeting = std::get_if<Greeting>(&message);
    if (from.lease().terms.role == Role::door && greeting != nullptr && greeting->state != DoorState::open)
      ++turned_away;
    if (next) next(from, message);
  };
  const auto callers = [&] {
    std::vector<u32> counts;
    for (Seat seat = 0; seat < 4; ++seat) counts.push_back(door(seat).process()->door()->report().callers);
    return counts;
  };
  const std::vector<u32> before = callers();
  ASSERT_GT(before[0], 0U);
  EXPECT_LT(pay_for(10s), 200ms);
  EXPECT_EQ(seated(0), Incarnation{2});
  EXPECT_EQ(turned_away, 0U);
  EXPECT_EQ(callers(), before);
  EXPECT_TRUE(settles());
}

TEST_F(DoorProcesses, LosingEveryDoorEndsNoEpoch) {
  begin_with_doors(16min, 4);
  for (Seat seat = 0; seat < 4; ++seat) door(seat).host->crash(0, "killed");
  pay_for(5s);
  for (Seat seat = 0; seat < 4; ++seat) {
    EXPECT_EQ(report(seat).epoch, Epoch{});
    EXPECT_TRUE(door(seat).process()->door()->report().serving);
  }
  EXPECT_TRUE(settles());
}

TEST_F(DoorProcesses, AreRebuiltEveryPeriodWithoutAPause) {
  begin_with_doors(40s, 4);
  EXPECT_LT(pay_for(45s), 200ms);
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_GE(machines(seat).warden()->status().door_rebuilds, 1U);
  EXPECT_TRUE(settles());
}

TEST_F(DoorProcesses, ReplicasAreRebuiltWhileNoDoorRuns) {
  begin_with_doors(16min, 4);
  for (Seat seat = 0; seat < 4; ++seat) {
    for (const auto& host : machines(seat).hosts()) {
      if (host->role() == Role::door) host->stop();
    }
  }
  rebuild(2);
  EXPECT_TRUE(eventually([&] { return seated(2) == Incarnation{2}; }));
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  EXPECT_TRUE(settles());
}

class OneHonestDoor : public DoorProcesses, public testing::WithParamInterface<Seat> {};

// The others answer probes, and so look healthy. Hostile doors do not count among the f.
TEST_P(OneHonestDoor, IsFoundAmongDoorsThatPassNothingOn) {
  const Seat honest = GetParam();
  begin_with_doors(16min);
  for (Seat seat = 0; seat < 4; ++seat) {
    if (seat == honest) continue;
    door(seat).process()->hooks.from_caller = [](const ToDoor& message) {
      return !std::holds_alternative<Submit>(message);
    };
  }
  // Other gateways keep blocks coming.
  std::function<void()> order_a_read = [&] {
    submit(honest, TestCluster::gateway_key(1), stage().keys.read_request(1, {ReadBalance{1}}));
    stage().scheduler.after(20ms, order_a_read);
  };
  order_a_read();
  constexpr Duration bound = 2min;  // for the two seats beyond f
  EXPECT_LT(pay_for(1s, bound), bound);
}

INSTANTIATE_TEST_SUITE_P(InEachSeat, OneHonestDoor, testing::Values(0, 1, 2, 3));

// Seat 2's door has the seat and the incarnation of a member of the roster.
TEST_F(DoorProcesses, ADoorCannotVoteForItsSilentReplica) {
  begin_with_doors(16min, 4);
  Process& thief = *door(2).process();
  ASSERT_EQ(thief.lease().terms.incarnation, seated(2));
  const Cluster& cluster = stage().cluster();
  for (const Seat seat : {0, 1}) {
    Process& victim = replica(seat);
    constexpr PeerId link = PeerId{1} << 50;
    victim.replica()->on_peer_up(link, thief.lease());
    // Whatever seat 0 or 1 votes for, so does the door.
    victim.hooks.from_peer = [&](PeerId /*from*/, PeerMessage& message) {
      if (const auto* prepare = as<Prepare>(message)) {
        const Ballot ballot = prepare->ballot;
        victim.replica()->on_peer_message(
            link, Prepare{ballot, cluster.sign(thief.identity().key, digest_of(ballot))});
        victim.replica()->on_peer_message(link, Commit{ballot});
        stage().count("votes of a door");
      }
      return true;
    };
  }
  const Height before = report(0).executed;
  drop([](Seat from, Seat /*to*/, const PeerMessage& message) {
    return from >= 2 && (is<Prepare>(message) || is<Commit>(message));
  });
  pay();
  stage().run_for(3s);
  EXPECT_TRUE(stage().counts().contains("votes of a door"));
  for (const Seat seat : {0, 1}) {
    EXPECT_EQ(report(seat).executed, before);
    replica(seat).hooks = {};
  }
  heal();
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
