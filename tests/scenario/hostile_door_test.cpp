// A door is trusted with nothing, and trusts no one replica.

#include "protocol/limits.hpp"
#include "scenario/attacks.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

class DoorsAndReplicas : public Attacks {
 protected:
  static constexpr Seat honest = 1;

  // The longest wait of some transfers, straight through the honest seat's door.
  Duration pay_through_honest_door(const std::function<void()>& meanwhile = [] {}) {
    Duration longest{};
    for (int count = 0; count < 50; ++count) {
      meanwhile();
      const Time sent = stage().now();
      const CallResult result = pay_as_other_gateway(honest);
      EXPECT_TRUE(result.disposition == Disposition::executed && result.verdict == Verdict::ok);
      longest = std::max(longest, stage().now() - sent);
      stage().run_for(20ms);
    }
    return longest;
  }

  bool order(u64 serial, const NumberedAction& action) {
    const Request request = stage().keys.request(numbered_command(serial, action));
    submit(honest, TestCluster::operator_key(0), request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    stage().run_for(100ms);
    return is_done(result_of(request).value());
  }
};

TEST_F(DoorsAndReplicas, TheDoorsOfEveryOtherSeatCannotForgeATransferOrDelayAnHonestDoor) {
  begin_with_doors();
  u32 attempt = 100;
  const auto attack = [&] {
    ++attempt;
    for (const Seat seat : {0, 2, 3}) {
      Process& door = take_over_door(seat);
      const LeaseTerms& terms = door.lease().terms;
      for (const PeerId peer : door.node().peers()) {
        // Another forgery for each replica, in its own lane and in the honest door's.
        GatewayRequest forged = stage().keys.request(0, {MakeTransfer{0, 1, 1}});
        raise_payment(forged, 1 + peer % 2);
        for (const LaneId lane : {LaneId{seat, terms.slot}, LaneId{honest, terms.slot}})
          door.node().send_to(peer, make_batch({{}, lane, {terms.number + 1, attempt}, 1}, {forged}));
        door.node().send_to(peer, make_batch({{}, {seat, terms.slot}, {terms.number, attempt}, 1}, {forged}));
        door.node().send_to(peer, FetchRegistryPage{attempt});
        door.node().send_to(peer, ForwardedQuery{attempt, forged.command.key, FindVerdict{}});
      }
    }
  };
  EXPECT_LT(pay_through_honest_door(attack), 50ms);
  EXPECT_EQ(report(honest).journal_size, 50U);
  EXPECT_EQ(report(honest).view_changes, 0U);
}

TEST_F(DoorsAndReplicas, ADoorServesWhileItsOwnSeatsReplicaIsDown) {
  begin_with_doors();
  machines(honest).stop_warden();
  const SeatMachines::Room room = machines(honest).incumbent().value();
  room.host->crash(room.bay, "killed");
  EXPECT_LT(pay_through_honest_door(), 50ms);
  EXPECT_EQ(report(0).journal_size, 50U);
}

class LyingReplica : public DoorsAndReplicas, public testing::WithParamInterface<Seat> {};

TEST_P(LyingReplica, CannotSpoilADoor) {
  begin_with_doors();
  Process& liar = take_over(GetParam());
  liar.hooks.send_to_peer = [&](PeerId peer, PeerMessage message) {
    const FakeNode* to = liar.node().peer(peer);
    if (to != nullptr && to->lease().terms.role == Role::door) {
      mutate(message, stage().random());
      sign_again(message, stage().cluster(), liar.identity());
    }
    liar.node().send_to(peer, message);
  };
  // A new link gets a new hearing.
  const auto link_again = [&] {
    stage().network.reset_links([&](const FakeNode& one, const FakeNode& other) {
      const std::set<const FakeNode*> ends{&one, &other};
      return ends == std::set<const FakeNode*>{&liar.node(), &door_of(honest).node()} &&
             stage().random().percent(20);
    });
  };
  EXPECT_LT(pay_through_honest_door(link_again), 50ms);
  liar.hooks = {};
}

INSTANTIATE_TEST_SUITE_P(OfItsOwnSeatOrAnother, LyingReplica, testing::Values(1, 2));

TEST_F(DoorsAndReplicas, DoorsLearnOfAdmissionsAndRevocations) {
  begin_with_doors();
  constexpr GatewayId newcomer = 2;
  const PublicKey key = TestCluster::gateway_key(newcomer).public_key();
  const auto doors_that_know_it = [&] {
    return std::ranges::count_if(
        world().seats, [&](const auto& seat) { return door_of(seat->seat()).door()->is_gateway(key); });
  };
  EXPECT_EQ(doors_that_know_it(), 0);
  ASSERT_TRUE(order(1, AdmitGateway{newcomer, 0, key}));
  EXPECT_EQ(doors_that_know_it(), 4);
  ASSERT_TRUE(order(2, RevokeGateway{newcomer}));
  EXPECT_EQ(doors_that_know_it(), 0);
}

TEST_F(DoorsAndReplicas, AReplicaWhoseSeatHasDoorsServesNoGateway) {
  begin_with_doors();
  const Request request = stage().keys.request(other_gateway, {MakeTransfer{1, 0, 1}});
  inject(replica(honest), TestCluster::gateway_key(other_gateway).public_key(), request);
  stage().run_for(1s);
  EXPECT_EQ(report(honest).journal_size, 0U);
}

}  // namespace
}  // namespace keelhold::sim
