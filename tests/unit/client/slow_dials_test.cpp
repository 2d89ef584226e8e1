// Gateways that start together wait long for their handshakes and first answers.

#include <gtest/gtest.h>

#include "client/core/door_scores.hpp"
#include "fakes/fake_runtime.hpp"

namespace keelhold::fakes {
namespace {

class SlowDials : public testing::Test {
 protected:
  SlowDials() {
    for (const Route& route : routes) scores.on_connected(route.seat, 500ms);
  }

  Scheduler scheduler;
  FakeRuntime runtime{scheduler};
  DoorScores scores{runtime, Thresholds()};
  std::vector<Route> routes{{.door = 1, .seat = 0}, {.door = 2, .seat = 1}};
};

TEST_F(SlowDials, BuyASilentDoorNoTime) {
  EXPECT_EQ(scores.timeout(routes), 45ms);
}

using Challenges = SlowDials;

TEST_F(Challenges, EjectADoorThatHurriesOnlyBesideCanariesAfterThreeSlowAnswers) {
  int slow_answers = 0;
  for (int request = 0; request < 100 && scores.ejection(0) == 0; ++request) {
    const bool is_raced = scores.next_canary(routes).has_value();
    if (is_raced) scores.on_canary_answer(1, 5ms, 0);
    scores.on_answer(0, is_raced ? 5ms : 25ms, scores.timeout(routes));
    slow_answers += is_raced ? 0 : 1;
  }
  EXPECT_EQ(slow_answers, 3);
}

TEST_F(Challenges, CostASlowClusterOneCanary) {
  int canaries = 0;
  for (int request = 0; request < 100; ++request) {
    if (scores.next_canary(routes)) {
      ++canaries;
      scores.on_canary_answer(1, 25ms, 0);
    }
    scores.on_answer(0, 25ms, scores.timeout(routes));
  }
  EXPECT_EQ(canaries, 1);
  EXPECT_EQ(scores.ejection(0), 0U);
}

}  // namespace
}  // namespace keelhold::fakes
