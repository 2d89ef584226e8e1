// When the doors of other seats pass nothing on, every gateway crowds into those that are left.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class SoakCrowdedSeats : public Scenario {
 protected:
  // 30,000 transfers a second, from 6,000 real gateways of 40 members.
  void expect_the_peak_through(Seat honest_doors) {
    constexpr AccountId accounts = 40;
    const Opening opening{.accounts = accounts, .gateways = 6000, .institutions = 40, .balance = 100'000'000};
    Plan plan = calm_plan({.opening = opening,
                           .segment_bits = 16,
                           .checkpoint_blocks = 4096,
                           .checkpoint_operations = 300'000,
                           .door_hosts = 2},
                          19min);
    plan.wardens.doors = 1;
    prepare(plan);
    stage().run_for(10s);
    for (Seat seat = honest_doors; seat < 4; ++seat) {
      take_over_door(seat).hooks.from_caller = [](const ToDoor& message) {
        return !std::holds_alternative<Submit>(message);
      };
    }

    const auto& members = world().members;
    fakes::Random random(1);
    for (Duration passed{}; passed < 6s; passed += 1ms, stage().run_for(1ms)) {
      for (int count = 0; count < 30; ++count) {
        Member& payer = *members[random.below(members.size())];
        const AccountId debit = payer.id() % accounts;
        payer.pay(std::array{Payment{.debit = debit, .credit = (debit + 1) % accounts, .amount = 1}});
      }
    }
    const auto is_behind = [&](const auto& one) { return !one->is_answered(stage().now() - 2s); };
    EXPECT_EQ(std::ranges::count_if(members, is_behind), 0) << "gateways have waited for more than 2 s";
  }
};

TEST_F(SoakCrowdedSeats, TwoCarryThePeak) {
  expect_the_peak_through(2);
}

TEST_F(SoakCrowdedSeats, OneCarriesThePeak) {
  expect_the_peak_through(1);
}

}  // namespace
}  // namespace keelhold::sim
