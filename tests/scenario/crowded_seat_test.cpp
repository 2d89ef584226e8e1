// When the doors of other seats pass nothing on, every gateway crowds into those that are left.

#include "consensus/lane_writer.hpp"
#include "scenario/scenario.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

class SoakCrowdedSeats : public Scenario {
 protected:
  // 30,000 transfers a second, from 6,000 real gateways of 40 members.
  // The other doors each make up `imitated` requests a second.
  void expect_the_peak_through(Seat honest_doors, std::size_t imitated = 0, Duration duration = 6s) {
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

    std::deque<LaneWriter> lanes;
    for (Seat seat = honest_doors; seat < 4 && imitated > 0; ++seat) {
      Process& door = door_of(seat);
      LaneWriter& lane = lanes.emplace_back(stage().cluster(), door.lease(), door.runtime());
      lane.begin_epoch(report(0).epoch);
      door.hooks.from_peer = [&lane](PeerId /*from*/, PeerMessage& message) {
        if (const auto* results = as<BlockResults>(message))
          lane.on_executed({results->range.epoch, results->range.last_batch});
        return true;
      };
    }
    // A read of the ledger needs no signature, so a door can make up any number.
    const std::vector<Request> made_up(imitated / 100, ledger_read({}));

    const auto& members = world().members;
    fakes::Random random(1);
    for (Duration passed{}; passed < duration; passed += 1ms, stage().run_for(1ms)) {
      for (LaneWriter& lane : lanes) {
        if (passed % 10ms != 0ms || lane.next_batch_at() > stage().now()) continue;
        FakeNode& node = door_of(lane.lane().seat).node();
        node.send(node.peers(), lane.add(made_up));
      }
      for (int count = 0; count < 30; ++count) {
        Member& payer = *members[random.below(members.size())];
        const AccountId debit = payer.id() % accounts;
        payer.pay(std::array{Payment{.debit = debit, .credit = (debit + 1) % accounts, .amount = 1}});
      }
    }
    const auto is_behind = [&](const auto& one) { return !one->is_answered(stage().now() - 2s); };
    EXPECT_EQ(std::ranges::count_if(members, is_behind), 0) << "gateways have waited for more than 2 s";
    for (Seat seat = honest_doors; seat < 4; ++seat) door_of(seat).hooks = {};
  }
};

TEST_F(SoakCrowdedSeats, TwoCarryThePeak) {
  expect_the_peak_through(2);
}

TEST_F(SoakCrowdedSeats, OneCarriesThePeak) {
  expect_the_peak_through(1);
}

// This much leaves the honest seat least: 20,000 requests a second.
TEST_F(SoakCrowdedSeats, OneCarriesThePeakBesideDoorsThatImitateLoad) {
  expect_the_peak_through(1, 6700, 10s);
}

}  // namespace
}  // namespace keelhold::sim
