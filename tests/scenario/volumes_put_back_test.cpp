// Seats 0 and 1 run from snapshots for a while, and the cluster stands still. Then the operators put the true
// volumes back on every machine of one, or of both.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class VolumesPutBack : public Scenario {
 protected:
  // Of the other two seats, only seat 3 has the later blocks.
  void restore_from_before_many_blocks(Duration seat_3_late_by) {
    ASSERT_NO_FATAL_FAILURE(begin_and_back_up());
    drop([](Seat from, Seat to, const PeerMessage& /*message*/) { return from == 2 || to == 2; });
    ASSERT_NO_FATAL_FAILURE(
        order_blocks_through(report(1).executed + 10 * world().plan.shape.checkpoint_blocks));
    machines(3).cut_power();
    swap_volumes({0, 1});
    heal();
    pay();
    stage().run_for(seat_3_late_by);
    machines(3).boot();
  }

  void restore_from_before_their_rebuilds() {
    ASSERT_NO_FATAL_FAILURE(begin_and_back_up());
    for (const Seat seat : {0, 1}) {
      rebuild(seat);
      ASSERT_TRUE(eventually([&] { return seated(seat) > first_incarnation && machines(seat).is_voting(); }));
    }
    ASSERT_TRUE(settles());
    swap_volumes({0, 1});
    pay();
  }

  void swap_volumes(std::initializer_list<Seat> seats) {
    for (const Seat seat : seats) {
      machines(seat).cut_power();
      for (const auto& machine : std::exchange(shelved_[seat], machines(seat).snapshot())) machine.restore();
      machines(seat).boot();
    }
  }

  bool both_raise(std::string_view name) {
    const auto is_named = [&](const Alarm& alarm) { return alarm.name == name; };
    return machines(0).has_alarm(is_named) && machines(1).has_alarm(is_named);
  }

  bool is_answered_within(Duration limit) {
    return eventually([&] { return member().is_answered(never); }, limit);
  }

  // What waited may be answered in the block that stops the cluster.
  bool goes_on() {
    stage().run_for(30s);
    pay();
    return is_answered_within(30s);
  }

 private:
  void begin_and_back_up() {
    begin();
    ASSERT_TRUE(settles());
    stage().run_for(2s);
    for (const Seat seat : {0, 1}) shelved_[seat] = machines(seat).snapshot();
  }

  std::map<Seat, SeatSnapshot> shelved_;
};

TEST_F(VolumesPutBack, BeforeAnySuccessorIsReadyLetTheClusterGoOn) {
  ASSERT_NO_FATAL_FAILURE(restore_from_before_many_blocks(0s));
  ASSERT_FALSE(is_answered_within(500ms));
  swap_volumes({0, 1});
  EXPECT_TRUE(goes_on());
  EXPECT_TRUE(settles());
}

TEST_F(VolumesPutBack, AfterSeatsAwaitedLetTheClusterGoOn) {
  ASSERT_NO_FATAL_FAILURE(restore_from_before_many_blocks(5s));
  ASSERT_FALSE(is_answered_within(30s));
  ASSERT_TRUE(both_raise("seats_awaited"));
  swap_volumes({0, 1});
  EXPECT_TRUE(goes_on());
}

TEST_F(VolumesPutBack, AfterVotesLostLetTheClusterGoOn) {
  ASSERT_NO_FATAL_FAILURE(restore_from_before_their_rebuilds());
  ASSERT_FALSE(is_answered_within(30s));
  ASSERT_TRUE(both_raise("votes_lost"));
  swap_volumes({0, 1});
  EXPECT_TRUE(goes_on());
}

TEST_F(VolumesPutBack, AtOneSeatEndSeatsAwaited) {
  ASSERT_NO_FATAL_FAILURE(restore_from_before_many_blocks(5s));
  ASSERT_FALSE(is_answered_within(30s));
  swap_volumes({0});
  EXPECT_TRUE(goes_on());
  silence(2);
  EXPECT_TRUE(settles());
}

TEST_F(VolumesPutBack, AtOneSeatEndVotesLost) {
  ASSERT_NO_FATAL_FAILURE(restore_from_before_their_rebuilds());
  ASSERT_FALSE(is_answered_within(30s));
  swap_volumes({0});
  EXPECT_TRUE(goes_on());
  silence(2);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
