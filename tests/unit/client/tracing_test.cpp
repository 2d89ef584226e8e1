// What a gateway makes of the trace that comes with an answer.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class TracingGateway : public OneGateway {
 protected:
  void let_doors_claim(const StageTimes& times) {
    for (Manners& manners : service.manners) {
      manners.tamper = [times](FromDoor& message) {
        if (auto* answer = std::get_if<Answer>(&message)) answer->stages = times;
        return true;
      };
    }
  }
};

TEST_F(TracingGateway, NoClaimOfADoorAddsToTheWait) {
  EXPECT_EQ(pay().trace, nullptr);
  let_doors_claim(StageTimes(1000, ~u32{0}));
  const Time called = in(0s);
  const auto trace = pay().trace;
  ASSERT_NE(trace, nullptr);
  EXPECT_EQ(trace->total(), in(0s) - called);
  EXPECT_EQ((*trace)[Stage::gateway_retry], 0s);
}

TEST_F(TracingGateway, TheWaitForASilentDoorIsNotCalledNetwork) {
  let_doors_claim(StageTimes(stage_count));
  const Seat first = first_seat();
  const Duration usual = time_to_pay();
  service.manners[first].withholds = true;
  const auto trace = pay().trace;
  ASSERT_NE(trace, nullptr);
  EXPECT_GT((*trace)[Stage::gateway_retry], usual);
  EXPECT_LT((*trace)[Stage::gateway_network], (*trace)[Stage::gateway_retry]);
}

}  // namespace
}  // namespace keelhold::fakes
