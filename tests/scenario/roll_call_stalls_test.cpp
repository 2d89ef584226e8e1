// The roll call holds the cluster up only when a seat is missing and at most f are sure.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class RollCallStalls : public Scenario, public testing::WithParamInterface<Seat> {
 protected:
  void SetUp() override {
    begin(GetParam());
    ASSERT_TRUE(settles());
    stage().run_for(1s);
  }

  Seat f() { return stage().cluster().f(); }

  void restart_below(Seat end) {
    for (Seat seat = 0; seat < end; ++seat) machines(seat).cut_power();
    stage().run_for(100ms);
    for (Seat seat = 0; seat < end; ++seat) machines(seat).boot();
  }

  void lose_the_last_f() {
    for (Seat seat = GetParam() - f(); seat < GetParam(); ++seat) machines(seat).cut_power();
  }

  // The last f seats change each answer that they give in a roll call.
  void lie(const std::function<void(RollAnswer&)>& change) {
    for (Seat seat = GetParam() - f(); seat < GetParam(); ++seat) {
      Process& liar = take_over(seat);
      liar.hooks.send_to_peer = [this, &liar, change](PeerId peer, const PeerMessage& message) {
        const auto* answer = as<RollAnswer>(message);
        if (answer == nullptr) return is<Commit>(message) ? void() : liar.node().send_to(peer, message);
        RollAnswer changed = *answer;
        change(changed);
        ++lies;
        liar.node().send_to(peer, RecoveryMessage(std::move(changed)));
      };
    }
  }

  void expect_service_soon() {
    pay();
    EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 5s)) << world().describe_seats();
    EXPECT_TRUE(settles());
  }

  // The liars also withhold their commits, so nothing is decided without the seat that calls.
  void expect_service_despite(const std::function<void(RollAnswer&)>& change) {
    lie(change);
    restart_below(1);
    expect_service_soon();
    EXPECT_GT(lies, 0U);
  }

  u64 lies = 0;
};

TEST_P(RollCallStalls, NoneWhenEverySeatReturns) {
  restart_below(GetParam());
  expect_service_soon();
}

TEST_P(RollCallStalls, NoneWhenFSeatsRestartBesideFDeadOnes) {
  lose_the_last_f();
  restart_below(f());
  expect_service_soon();
}

TEST_P(RollCallStalls, NoneWhenEveryReplicaIsKilledBesideFDeadSeats) {
  lose_the_last_f();
  for (Seat seat = 0; seat < GetParam() - f(); ++seat) {
    const SeatMachines::Room room = machines(seat).incumbent().value();
    room.host->crash(room.bay, "it was killed");
  }
  expect_service_soon();
}

TEST_P(RollCallStalls, NoneWhenSeatsRestartInTurnBesideFDeadOnes) {
  lose_the_last_f();
  for (Seat seat = 0; seat < GetParam() - f(); ++seat) {
    restart({seat});
    expect_service_soon();
  }
}

TEST_P(RollCallStalls, NoneWhenLiarsNameAFarView) {
  expect_service_despite([](RollAnswer& answer) { answer.view = answer.view + 1'000'000; });
}

TEST_P(RollCallStalls, NoneWhenLiarsClaimBlocksThatNobodyHas) {
  expect_service_despite([](RollAnswer& answer) { answer.executed = answer.executed + 1000; });
}

TEST_P(RollCallStalls, NoneWhenLiarsForgeLocks) {
  expect_service_despite([](RollAnswer& answer) {
    for (Lock& lock : answer.locks) lock.block.height = lock.block.height + 1;
  });
}

TEST_P(RollCallStalls, NoneWhenLiarsHideAllThatTheyHave) {
  expect_service_despite([](RollAnswer& answer) {
    answer.locks.clear();
    answer.executed = {};
  });
}

TEST_P(RollCallStalls, TheWordForFPlusOneSeatsEndsTheWaitAndOutlastsNoPowerCut) {
  lose_the_last_f();
  std::vector<Seat> confirmed;
  for (Seat seat = 0; seat <= f(); ++seat) confirmed.push_back(seat);
  for (int cut = 0; cut < 2; ++cut) {
    restart_below(GetParam() - f());
    ASSERT_TRUE(waits_for_the_word(confirmed));
    expect_service_soon();
  }
}

INSTANTIATE_TEST_SUITE_P(Seats, RollCallStalls, testing::Values(4, 7));

}  // namespace
}  // namespace keelhold::sim
