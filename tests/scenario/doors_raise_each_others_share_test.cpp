// Hostile doors in f + 1 seats must not raise each other's share of the blocks without limit.

#include "consensus/lane_writer.hpp"
#include "scenario/attacks.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

class FloodingDoors : public Attacks, public testing::WithParamInterface<int> {};

// The parameter is the number of seats, of four, whose door is hostile. One is the control. No replica is
// faulty.
TEST_P(FloodingDoors, GetOnlyTheirSeatsShares) {
  begin_with_doors();
  // A read of the ledger needs no signature, so a door can make up any number.
  const std::vector<Request> requests(1000, ledger_read({}));
  std::deque<LaneWriter> lanes;
  u64 executed = 0;
  for (Seat seat = 0; seat < GetParam(); ++seat) {
    Process& door = take_over_door(seat);
    LaneWriter& lane = lanes.emplace_back(stage().cluster(), door.lease(), door.runtime());
    lane.begin_epoch(report(0).epoch);
    door.hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
    door.hooks.from_peer = [&, first = door.node().peers().front()](PeerId from, PeerMessage& message) {
      if (const auto* results = as<BlockResults>(message); results != nullptr && from == first) {
        lane.on_executed({results->range.epoch, results->range.last_batch});
        executed += results->range.count;
      }
      return false;
    };
  }

  constexpr Duration duration = 2s;
  for (Duration passed{}; passed < duration; passed += 1ms, stage().run_for(1ms)) {
    for (Seat seat = 0; seat < GetParam(); ++seat) {
      if (lanes[seat].next_batch_at() > stage().now()) continue;
      FakeNode& node = door_of(seat).node();
      node.send(node.peers(), lanes[seat].add(requests));
    }
  }
  for (Seat seat = 0; seat < GetParam(); ++seat) door_of(seat).hooks = {};

  const u64 rate = executed / GetParam() / (duration / 1s);
  std::cout << fmt::format("each hostile door had {} requests a second executed\n", rate);
  EXPECT_GT(rate, 1000U) << "the flood did not happen";
  EXPECT_LT(rate, 60'000U) << "a seat's allowance is 10,000, and the whole cluster's peak 30,000";
}

INSTANTIATE_TEST_SUITE_P(Seats, FloodingDoors, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::sim
