// With the keys of its seat's retired processes, a hostile replica must not keep its successors from the
// state.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// A supplier keeps an account for three processes of a seat, and one more for all the rest. The seat's warden
// is honest, and no successor is broken into.
class StarvedSuccessors : public Scenario {
 protected:
  static constexpr Seat hostile = 3;

  testing::AssertionResult is_replaced_beside(int retired_keys) {
    begin(calm_plan({.opening = {.accounts = 2'000'000, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000}));
    // The attacker takes the seat's replica, and crashes it for the next. Their leases live on.
    std::vector<Lease> retired;
    for (; retired_keys > 0; --retired_keys) {
      retired.push_back(take_over(hostile).lease());
      const SeatMachines::Room room = machines(hostile).incumbent().value();
      room.host->crash(room.bay, "killed");
      EXPECT_TRUE(eventually([&] {
        return seated(hostile) > retired.back().terms.incarnation && machines(hostile).is_voting();
      }));
      stage().run_for(1s);
    }
    Process& incumbent = take_over(hostile);
    const Incarnation held = seated(hostile);
    incumbent.hooks.from_peer = [](PeerId /*from*/, PeerMessage& message) {
      return !is<FetchManifest>(message) && !is<FetchPiece>(message);  // it supplies nobody
    };
    stage().run_for(15s);
    const CheckpointName checkpoint = next_from<Standing>(0).value().checkpoints.at(0);

    for (Duration passed{}; passed < 2min; passed += 1ms, stage().run_for(1ms)) {
      if (passed % 5s == 0s) {
        for (const Lease& lease : retired) keep_account_open(lease);
      }
      incumbent.node().send(incumbent.node().peers(), RecoveryMessage(FetchPiece{checkpoint, 0}));
      if (passed == 5s) rebuild(hostile);
      if (seated(hostile) > held) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << "not in two minutes" << world().describe_seats();
  }

 private:
  // One link at a time, so the mesh's limit of four for a seat is kept.
  void keep_account_open(const Lease& lease) {
    for (Seat seat = 0; seat < hostile; ++seat) {
      Replica& supplier = *replica(seat).replica();
      supplier.on_peer_up(--link_, lease);
      supplier.on_peer_message(link_, RecoveryMessage(FetchContents{}));
      supplier.on_peer_down(link_);
      replica(seat).runtime().wake();
    }
  }

  PeerId link_ = ~PeerId{0};
};

TEST_F(StarvedSuccessors, ControlOneIsSuppliedBesideTwoRetiredKeys) {
  EXPECT_TRUE(is_replaced_beside(2));
}

TEST_F(StarvedSuccessors, OneIsSuppliedBesideThreeRetiredKeys) {
  EXPECT_TRUE(is_replaced_beside(3));
}

}  // namespace
}  // namespace keelhold::sim
