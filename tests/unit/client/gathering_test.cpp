// When a gateway holds calls back, so that they share a request. Its seats are far apart, and their quickest
// answer takes 45 ms. All times here are simulated.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class Gathering : public OneGateway {
 protected:
  Gathering() : OneGateway(7, Questions::held) {
    answer_after(41ms);
    service.network.on_caller_send = [this](const FakeNode&, const FakeNode&, const ToDoor& message) {
      for (const Call& call : body_of(message).calls) {
        Time& due = unsent_.at(std::get<Payment>(call.operations.front()).amount - 1);
        if (due != never) longest_hold = std::max(longest_hold, in(0s) - std::exchange(due, never));
      }
    };
  }

  void answer_after(Duration delay) { std::ranges::fill(service.manners, Manners{.delay = delay}); }

  // Returns how many requests were made.
  u64 pay_for(Duration span, Duration gap) {
    const u64 before = gateway()->router().counts().requests;
    longest_hold = {};
    for (const Time end = in(span); in(0s) < end; run_for(gap)) {
      unsent_.push_back(in(0s));
      const Payment payment{0, 1, unsent_.size()};
      EXPECT_TRUE(gateway().transfer({&payment, 1}, never, [](auto /*replies*/) {}));
    }
    return gateway()->router().counts().requests - before;
  }

  Duration longest_hold{};

 private:
  std::vector<Time> unsent_;  // by amount: when it was due, or never once it has been sent
};

TEST_F(Gathering, NoCallWaitsWhileAnswersTakeUpTo250Ms) {
  pay_for(1s, 10ms);
  for (const Duration delay : {100ms, 246ms, 150ms, 246ms}) {
    answer_after(delay);
    pay_for(1s, 10ms);
    EXPECT_LT(longest_hold, 100us) << delay / 1ms;
  }
}

TEST_F(Gathering, AVeryBusyGatewaySpreadsItsWindowOverTheRoundTrip) {
  pay_for(500ms, 1ms);
  answer_after(246ms);
  pay_for(1s, 250us);
  EXPECT_LT(longest_hold, 5ms);
}

TEST_F(Gathering, AnswersThatAreALittleLateHoldACallUpALittle) {
  pay_for(1s, 10ms);
  answer_after(400ms);
  pay_for(3s, 10ms);
  EXPECT_LT(longest_hold, 100ms);
}

TEST_F(Gathering, ADeepOverloadLeavesAboutTwoRequestsInFlight) {
  pay_for(1s, 100ms);
  answer_after(4s);
  pay_for(8s, 500ms);
  EXPECT_LE(pay_for(40s, 500ms), 25U);
}

// More gathers in one round trip than a request holds.
TEST_F(Gathering, ABusyGatewayKeepsPaceInADeepOverloadThoughItAlsoReads) {
  pay_for(1s, 10ms);
  answer_after(4400ms);
  Duration longest{};
  for (int span = 0; span < 300; ++span) {
    gateway()->balance(0, never, [](const auto& /*reply*/) {});
    pay_for(100ms, 6250us);
    longest = std::max(longest, longest_hold);
  }
  EXPECT_LT(longest / 1ms, 4400);
}

}  // namespace
}  // namespace keelhold::fakes
