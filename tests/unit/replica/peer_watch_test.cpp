#include "replica/peer_watch.hpp"

#include <gtest/gtest.h>

#include "consensus/context.hpp"

namespace keelhold {
namespace {

constexpr Seat peer = 1;

// This replica executes a block on each beat.
struct PeerWatches : testing::Test {
  struct Conduct {
    Duration round_trip = 1ms;
    std::optional<Duration> sync = 2ms;  // nothing if it is idle
    bool executes = true;
    bool answers = true;
    Duration own_delay{};
  };

  void pass(Duration length, const Conduct& conduct) {
    for (const Time end = now + length; now < end;) {
      now += beat + conduct.own_delay;
      height = height + 1;
      watch.on_beat(now - conduct.own_delay, height, now);
      if (conduct.executes) peers_height = height;
      if (conduct.sync) last_sync = *conduct.sync + Duration(height.value % 2);
      if (conduct.answers) watch.on_answer(peer, conduct.round_trip, last_sync, peers_height);
    }
  }

  PeerObservation seen() const { return watch.observations().peers[peer]; }

  Time now = Time{} + 1h;
  PeerWatch watch{4, now};
  Height height;
  Height peers_height;
  Duration last_sync{};
};

TEST_F(PeerWatches, ShowLastingTroubleWithinNineSecondsAndThenItsEnd) {
  pass(20s, {});
  pass(9s, {.round_trip = 80ms, .sync = 50ms, .executes = false});
  EXPECT_EQ(seen().round_trip, 80ms);
  EXPECT_EQ(seen().sync, 50ms);
  EXPECT_GT(seen().blocks_behind, 0U);
  pass(7s, {});
  EXPECT_EQ(seen().round_trip, 1ms);
  EXPECT_EQ(seen().sync, 2ms);
  EXPECT_EQ(seen().blocks_behind, 0U);
}

TEST_F(PeerWatches, HideFourBadSecondsAtTheStartOrLater) {
  for (int round = 0; round < 2; ++round) {
    pass(4s, {.round_trip = 1s, .sync = 1s, .executes = false});
    for (int second = 0; second < 12; ++second) {
      EXPECT_LE(seen().round_trip, 1ms);
      EXPECT_LE(seen().sync, 2ms);
      EXPECT_EQ(seen().blocks_behind, 0U);
      pass(1s, {});
    }
  }
}

TEST_F(PeerWatches, DoNotHoldOneSlowSyncAgainstAPeerThatIsIdleSince) {
  pass(20s, {});
  pass(beat, {.sync = 3s});
  pass(20s, {.sync = std::nullopt});
  EXPECT_EQ(seen().sync, std::nullopt);
}

TEST_F(PeerWatches, TellThisReplicasPausesFromAPeersSilence) {
  pass(20s, {.own_delay = 900ms});
  EXPECT_EQ(watch.observations().own_delay, 900ms);
  pass(8s, {.answers = false, .own_delay = 8s});
  EXPECT_EQ(seen().silent_for, beat);
  pass(6s, {.answers = false});
  EXPECT_EQ(seen().silent_for, 6s + beat);
}

}  // namespace
}  // namespace keelhold
