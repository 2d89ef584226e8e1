// Hostile doors use their whole credit, and give the batches to the honest leader and to their own seats
// only. Those seats list them, so the leader proposes them, and its links must then carry them to every
// follower.

#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"
#include "sim/held_seats.hpp"

namespace keelhold::sim {
namespace {

enum class Batches : u8 { scattered, large };

constexpr Seat seats = 7;
constexpr GatewayId gateway = 1;

class HeavySplitDoors : public Scenario, public testing::WithParamInterface<Batches> {
 protected:
  static bool is_large() { return GetParam() == Batches::large; }

  void SetUp() override {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan(
        {.seats = seats, .opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 300'000}));
    stage().run_for(1s);
    for (auto seat = static_cast<Seat>(stage().cluster().quorum()); seat < seats; ++seat) turn(seat);
    stage().run_for(500ms);
    filling_ = {read()};
    if (!is_large()) return;
    const Request bulk =
        stage().keys.request(gateway, std::vector<CallOperation>(800, MakeTransfer{1, 0, 1}));
    filling_.assign((limits::batch_bytes - kib) / encoded_size(bulk), bulk);
  }

  void write_for(SeatBits favoured) {
    for (Door& door : doors_) write(door, favoured | hostile_);
  }

  // Of reads through an honest seat, while the doors write for the hostile seats and `favoured`.
  Duration longest_wait_beside_batches_for(SeatBits favoured) {
    Duration longest{};
    for (const Time end = stage().now() + 2s; stage().now() < end && report(1).view == View{};) {
      const Request request = read();
      const Time began = stage().now();
      submit(2, TestCluster::gateway_key(gateway), request);
      for (; !result_of(request) && stage().now() < began + 5s; stage().run_for(500us)) write_for(favoured);
      longest = std::max(longest, stage().now() - began);
    }
    EXPECT_GT(tip_in(executed_, doors_.front().end.lane).number, 0U) << "the door's batches were not ordered";
    return longest;
  }

 private:
  struct Door {
    Door(Stage& stage, const LeaseTerms& terms) : process(stage, terms), lane(process.identity.lease) {}

    ForgedProcess process;
    LaneForger lane;
    Tip end;
  };

  GatewayRequest read() { return stage().keys.read_request(gateway, {ReadMember{}}); }

  void turn(Seat seat) {
    hostile_.set(seat);
    Process& process = take_over(seat);
    process.hooks.send_to_peer = [&process](PeerId peer, PeerMessage message) {
      if (is<Prepare>(message) || is<Commit>(message) || is<SharedBatch>(message)) return;
      if (auto* progress = std::get_if<Progress>(std::get_if<OrderingMessage>(&message)))
        progress->wish = progress->view + 1;
      process.node().send_to(peer, message);
    };
    process.hooks.from_peer = [this, &process](PeerId peer, PeerMessage& message) {
      const FakeNode* from = process.node().peer(peer);
      const auto* attestation = as<Attestation>(message);
      if (attestation != nullptr && from != nullptr && from->lease().terms.seat == 0)
        raise_tips(executed_, attestation->block.tips);
      return true;
    };
    LeaseTerms terms = process.lease().terms;
    terms.role = Role::door;
    const u8 lanes = is_large() ? 2 : 32;
    for (terms.slot = 1; terms.slot <= lanes; ++terms.slot) doors_.emplace_back(stage(), terms);
  }

  void write(Door& door, SeatBits to) {
    const u64 credit = is_large() ? limits::lane_bytes / limits::batch_bytes : 2;
    while (door.end.number < tip_in(executed_, door.end.lane).number + credit) {
      const SharedBatch batch = door.lane.append(Epoch{}, filling_);
      door.end = batch->tip();
      tell(door.process.node, to, OrderingMessage(batch));
    }
  }

  SeatBits hostile_;
  std::vector<Request> filling_;  // of each batch
  std::deque<Door> doors_;
  Tips executed_;  // by the leader
};

using SoakHeavySplitDoors = HeavySplitDoors;

// The control.
TEST_P(SoakHeavySplitDoors, ThatWriteForEverySeatDeposeNobody) {
  EXPECT_LT(longest_wait_beside_batches_for(~SeatBits()), 50ms);
  EXPECT_EQ(report(1).view, View{});
}

TEST_P(HeavySplitDoors, ThatWriteForTheLeaderAloneDeposeNobody) {
  EXPECT_LT(longest_wait_beside_batches_for(SeatBits().set(0)), 50ms);
  EXPECT_EQ(report(1).view, View{});
}

TEST_P(SoakHeavySplitDoors, ThatWriteForFollowersAloneDeposeNobody) {
  EXPECT_LT(longest_wait_beside_batches_for(~(~SeatBits() << (seats / 3 + 1)) << 1), 50ms);
  EXPECT_EQ(report(1).view, View{});
}

TEST_P(SoakHeavySplitDoors, ThatLeaveOutTheFewestDeposeNobody) {
  EXPECT_LT(longest_wait_beside_batches_for(~(~SeatBits() << (seats / 3 + 1))), 50ms);
  EXPECT_EQ(report(1).view, View{});
}

// In each pause, the leader stops sending copies.
TEST_P(SoakHeavySplitDoors, ThatWriteForTheLeaderInBurstsDeposeNobody) {
  for (int burst = 0; burst < 10; ++burst) {
    write_for(SeatBits().set(0));
    for (int count = 0; count < 20; ++count, stage().run_for(3ms)) pay();
    stage().run_for(2500ms);
  }
  EXPECT_EQ(report(1).view, View{});
}

INSTANTIATE_TEST_SUITE_P(, HeavySplitDoors, testing::Values(Batches::scattered, Batches::large));
INSTANTIATE_TEST_SUITE_P(, SoakHeavySplitDoors, testing::Values(Batches::scattered, Batches::large));

}  // namespace
}  // namespace keelhold::sim
