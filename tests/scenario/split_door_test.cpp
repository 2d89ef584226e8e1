// A hostile door gives a batch to some seats only, and something else to the rest. f hostile seats list it,
// vote for nothing and complain of every leader, so each block needs every honest seat.

#include "protocol/tags.hpp"
#include "scenario/scenario.hpp"
#include "sim/held_seats.hpp"

namespace keelhold::sim {
namespace {

// What the other seats get.
enum class Trick : u8 { nothing, rival, junk, bad_tag };

constexpr Duration hop = 10ms;
constexpr GatewayId gateway = 1;

class SplitDoors : public Scenario, public testing::WithParamInterface<std::tuple<Seat, Trick>> {
 protected:
  struct Waits {
    Duration median;
    Duration longest;
  };

  static Seat seats() { return std::get<Seat>(GetParam()); }
  static Seat f() { return seats() / 3; }
  // A sync and a round of checks, and the leader's gap between blocks.
  Duration slack() { return 2 * ClockSlots(stage().cluster()).length() + hop / 2; }

  void begin_with_hostile_seats_from(Seat first) {
    begin(seats());
    stage().network.weather = {.shortest_delay = hop, .longest_delay = hop + 200us};
    stage().run_for(2s);
    for (Seat seat = first; seat < static_cast<Seat>(first + f()); ++seat) turn(seat);
    LeaseTerms terms = replica(first).lease().terms;
    terms.role = Role::door;
    terms.slot = 1;
    door_.emplace(stage(), terms);
    lane_.emplace(door_->identity.lease);
    stage().run_for(500ms);
  }

  // Of reads through an honest seat, while the door writes for the hostile seats and `favoured`.
  Waits waits_beside_batches_for(SeatBits favoured) {
    std::vector<Duration> waits;
    Time write_at;
    while (waits.size() < 12) {
      const Request request = read();
      const Time began = stage().now();
      submit(2, TestCluster::gateway_key(gateway), request);
      for (; !result_of(request) && stage().now() < began + 1s; stage().run_for(500us)) {
        if (stage().now() < write_at) continue;
        write_at = stage().now() + 7ms;
        write(favoured | hostile_);
      }
      waits.push_back(stage().now() - began);
    }
    stage().run_for(300ms);
    EXPECT_EQ(executed_, written_) << "the door's batches were not ordered, so they delayed nothing";
    std::ranges::sort(waits);
    return {waits[waits.size() / 2], waits.back()};
  }

 private:
  GatewayRequest read() { return stage().keys.read_request(gateway, {ReadMember{}}); }

  void turn(Seat seat) {
    hostile_.set(seat);
    Process& process = take_over(seat);
    process.hooks.send_to_peer = [this, &process](PeerId peer, PeerMessage message) {
      const FakeNode* to = process.node().peer(peer);
      if (const auto* attestation = as<Attestation>(message); attestation != nullptr && door_)
        executed_ = std::max(executed_, tip_in(attestation->block.tips, {door_->identity.seat(), 1}).number);
      if (to == nullptr || is<Prepare>(message) || is<Commit>(message) || is<SharedBatch>(message)) return;
      if (is<Contents>(message) || (is<SharedSummary>(message) && to->lease().terms.seat != 0)) return;
      auto* ordering = std::get_if<OrderingMessage>(&message);
      if (auto* progress = std::get_if<Progress>(ordering)) progress->wish = progress->view + 1;
      if (auto* proposal = std::get_if<Proposal>(ordering)) proposal->summaries.clear();
      if (!hostile_[0] || !is<Progress>(message)) process.node().send_to(peer, message);
    };
  }

  GatewayRequest tagged_only_for(SeatBits favoured) {
    GatewayRequest request = read();
    request.signature = {};
    request.tags.resize(seats());
    for (Seat seat = 0; seat < seats(); ++seat) {
      const auto key = derive_tag_key(stage().cluster(), TestCluster::gateway_key(gateway),
                                      replica(seat).lease().terms.key);
      if (favoured[seat]) request.tags[seat] = tag_of(key.value(), request_digest(request));
    }
    return request;
  }

  void write(SeatBits favoured) {
    const Trick trick = std::get<Trick>(GetParam());
    const SharedBatch batch = lane_->append(Epoch{}, {tagged_only_for(favoured)});
    written_ = batch->number;
    tell(door_->node, trick == Trick::bad_tag ? ~SeatBits() : favoured, OrderingMessage(batch));
    const u64 rivals = trick == Trick::junk ? limits::seat_batches : trick == Trick::rival ? 1 : 0;
    const Request filling = read();
    for (BatchHeader header = *batch; header.number < batch->number + rivals; ++header.number)
      tell(door_->node, ~favoured, OrderingMessage(make_batch(header, {filling})));
  }

  SeatBits hostile_;
  std::optional<ForgedProcess> door_;
  std::optional<LaneForger> lane_;
  u64 written_ = 0;
  u64 executed_ = 0;
};

TEST_P(SplitDoors, UnderAnHonestLeaderCostOneFetchAndThenNoMessageDelay) {
  begin_with_hostile_seats_from(seats() - f());
  const Waits calm = waits_beside_batches_for(~SeatBits());
  const Waits split = waits_beside_batches_for(SeatBits().set(0));
  EXPECT_LT(split.median, calm.median + hop / 2);
  EXPECT_LT(split.longest, calm.longest + 2 * hop + slack());
  EXPECT_EQ(report(2).view, View{});
}

TEST_P(SplitDoors, WithTheLeaderCostThreeMessageDelays) {
  begin_with_hostile_seats_from(0);
  const Waits calm = waits_beside_batches_for(~SeatBits());
  const Waits split = waits_beside_batches_for(~(~SeatBits() << (seats() - f())));
  EXPECT_LT(split.longest, calm.longest + 3 * hop + slack());
  EXPECT_EQ(report(2).view, View{}) << "the leader was deposed, so the attack ended early";
}

INSTANTIATE_TEST_SUITE_P(Tricks, SplitDoors,
                         testing::Combine(testing::Values(Seat{4}, Seat{7}),
                                          testing::Values(Trick::nothing, Trick::rival, Trick::junk,
                                                          Trick::bad_tag)));

}  // namespace
}  // namespace keelhold::sim
