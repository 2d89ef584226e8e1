#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "replica/roll_call.hpp"

namespace keelhold {
namespace {

// Of eight seats, five decide a block. Three may have missed it, though f + 1 is two.
struct RollCallsWithSpares : testing::Test {
  // Twice, since a process's very first answer begins a new round.
  void answer(std::initializer_list<Seat> from, View view) {
    for (int time = 0; time < 2; ++time) {
      for (const Seat seat : from) {
        call.on_answer(keys.identity(seat).lease,
                       {.round = call.question({}).round, .memory = Memory::sure, .view = view});
      }
    }
  }

  fakes::TestCluster keys{{.seats = 8}};
  const Cluster& cluster = keys.cluster();
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  Identity identity = keys.identity(0);
  Verifier verifier{cluster};
  DelayGauge gauge{cluster, 0};
  TagKeys tag_keys{cluster, identity, runtime};
  Process process{cluster, identity, runtime, verifier, gauge, tag_keys};
  RollCall call{process, {.roster = Roster(8, Incarnation{1})}};
};

TEST_F(RollCallsWithSpares, BothAnswersMustComeFromEnoughToMeetEveryQuorum) {
  answer({1, 2, 3}, View{2});
  EXPECT_EQ(call.question({}).wanted, View{});
  answer({4}, View{4});
  EXPECT_EQ(call.question({}).wanted, View{5});
  answer({1, 2, 3}, View{5});
  EXPECT_FALSE(call.outcome(View{5}, {}, {}));
  answer({4}, View{5});
  EXPECT_TRUE(call.outcome(View{5}, {}, {}));
}

}  // namespace
}  // namespace keelhold
