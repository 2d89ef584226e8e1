// The backstop alone: the ordering that it judges is never polled, so no other rule complains.

#include "consensus/backstop.hpp"

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct Backstops : testing::Test, Voter {
  Backstops() {
    judged.start_voting();
    backstop.on_executed(epoch, {});
    const Summary listing = summary({batch_after(epoch, opening(0))});
    for (const Seat seat : others) judged.on_message(member(seat).lease, sign(member(seat), listing));
  }

  // Or the limit.
  Duration time_to_complain(Height peers_executed = start, Duration limit = 20s) {
    const Time began = runtime.now();
    for (; !judged.views().has_complained() && runtime.now() < began + limit; scheduler.run_for(5ms))
      backstop.poll(judged, peers_executed);
    return runtime.now() - began;
  }

  void move_to(View view) {
    for (const Seat seat : others)
      judged.on_message(member(seat).lease, Progress{.epoch = epoch, .wish = view});
  }

  const Duration patience = 250ms + 6 * gauge.delay();
  EffectQueue effects;
  Ordering judged{process, effects, terms, start, Tips{}};
  Backstop backstop{process};
};

TEST_F(Backstops, TheFirstLeaderHasFourPatiencesAndTheNextThree) {
  EXPECT_NEAR(in_seconds(time_to_complain()), in_seconds(4 * patience), 0.2);
  move_to(View{1});
  EXPECT_NEAR(in_seconds(time_to_complain()), in_seconds(3 * patience), 0.2);
}

TEST_F(Backstops, ASeatThatIsUsedUpHasNoTimeWhenItLeadsAgain) {
  time_to_complain();
  move_to(View{seats});
  EXPECT_LE(time_to_complain(), 5ms);
}

TEST_F(Backstops, ASeatGainsNoTimeByHandingTheLeadToOneThatIsUsedUp) {
  time_to_complain();
  const Time began = runtime.now();
  for (u64 round = 1; round < 1000; ++round) {
    move_to(View{round * seats + 1});
    time_to_complain(start, 5ms);
    if (judged.views().has_complained()) break;
    move_to(View{(round + 1) * seats});
    for (int count = 0; count < 4; ++count, scheduler.run_for(5ms)) backstop.poll(judged, start);
  }
  EXPECT_NEAR(in_seconds(runtime.now() - began), in_seconds(3 * patience), 0.2);
}

TEST_F(Backstops, ThePatienceDoublesOnceAnHonestSeatMustHaveBeenLate) {
  for (u64 view = 1; view <= f; ++view) {
    time_to_complain();
    move_to(View{view});
  }
  EXPECT_NEAR(in_seconds(time_to_complain()), in_seconds(3 * patience + 6 * patience), 0.3);
}

TEST_F(Backstops, AReplicaThatIsFarBehindChargesNobody) {
  time_to_complain(start + limits::pipeline_depth + 1);
  EXPECT_FALSE(judged.views().has_complained());
}

}  // namespace
}  // namespace keelhold
