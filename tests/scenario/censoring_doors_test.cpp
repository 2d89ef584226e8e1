// The f seats that a gateway likes best drop all its payments, and the whole cluster stalls again and again.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class CensoringDoors : public Scenario, public testing::WithParamInterface<int> {
 protected:
  // Five times a second. Returns the longest wait of these payments and of any that were still unanswered.
  Duration pay_for(Duration duration) {
    Duration longest{};
    std::deque<Time> unanswered{stage().scheduler.now()};
    for (Duration passed{}; passed < duration; passed += 1ms) {
      const Time now = stage().scheduler.now();
      if (passed % 200ms == 0ms) {
        pay();
        unanswered.push_back(now);
      }
      stage().run_for(1ms);
      while (!unanswered.empty() && member().is_answered(unanswered.front())) unanswered.pop_front();
      if (!unanswered.empty()) longest = std::max(longest, now - unanswered.front());
    }
    return longest;
  }
};

TEST_P(CensoringDoors, AStallOfAllSeatsBuysThemNoTime) {
  const auto seats = static_cast<Seat>(GetParam());
  const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
  Plan plan = calm_plan({.seats = seats, .opening = opening, .door_hosts = 2}, 16min);
  plan.wardens.doors = 1;
  prepare(plan);
  ASSERT_TRUE(eventually([&] { return member().is_started(); }));
  stage().run_for(10s);  // until it has its favourite seats, whichever opened first
  const auto favourites = preferred_seats(stage().cluster(), TestCluster::gateway_key(0).public_key());
  int dropped = 0;
  const auto censor = [&](const ToDoor& message) {
    const bool is_payment = !calls_in(message).empty();
    dropped += is_payment ? 1 : 0;
    return !is_payment;
  };

  Duration longest{};
  for (int stalls = 0; stalls < 2; ++stalls) {
    pay_for(1s);
    drop([](Seat /*from*/, Seat /*to*/, const PeerMessage& /*message*/) { return true; });
    for (const Seat seat : std::span(favourites).first(stage().cluster().f()))
      take_over_door(seat).hooks.from_caller = censor;
    pay_for(10s);
    heal();
    longest = std::max(longest, pay_for(4s));
  }
  std::cout << fmt::format("longest wait after a stall: {} ms\n", longest / 1ms);
  EXPECT_LT(longest, 500ms);
  EXPECT_GT(dropped, 0);
  EXPECT_TRUE(settles());
}

INSTANTIATE_TEST_SUITE_P(Seats, CensoringDoors, testing::Values(4, 7, 13), testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::sim
