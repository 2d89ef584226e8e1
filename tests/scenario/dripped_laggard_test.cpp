// A hostile replica hands a laggard one old block at a time. The laggard must still turn to a checkpoint.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class DrippedLaggards : public Scenario {
 protected:
  static constexpr Seat laggard = 2;
  static constexpr Seat hostile = 3;

  // The laggard has heard of a thousand blocks without getting their batches, and is then cut off until its
  // peers have dropped those blocks. They offer it newer checkpoints.
  void leave_the_laggard_behind() {
    begin(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = 128,
                     .checkpoint_operations = 300'000}));
    take_over(hostile);
    stage().on_send = [this](const FakeNode& /*from*/, const PeerMessage& message) {
      if (const auto* batch = as<SharedBatch>(message)) batches_[(*batch)->digest()] = *batch;
      if (const auto* attested = as<Attestation>(message)) blocks_[attested->block.height] = attested->block;
    };
    drop([](Seat /*from*/, Seat to, const PeerMessage& message) {
      return to == laggard && (is<SharedBatch>(message) || is<Contents>(message) || is<Piece>(message));
    });
    order_blocks_through(Height{1020});
    const auto crosses = [](Site from, Site to) {
      return (seat_of(from) == laggard) != (seat_of(to) == laggard);
    };
    cut_ = stage().add_cut(crosses);
    stage().network.reset_links(
        [&](const FakeNode& one, const FakeNode& other) { return crosses(one.site(), other.site()); });
    order_blocks_through(Height{1560});
    heal();
  }

  // From here on the network is sound. The hostile replica no longer votes, so the laggard is needed.
  Duration wait_for_a_payment(bool drips) {
    Process& process = replica(hostile);
    process.hooks.send_to_peer = [&process](PeerId to, const PeerMessage& message) {
      if (is<Standing>(message)) process.node().send_to(to, message);
    };
    process.hooks.from_peer = [this, drips, &process](PeerId from, PeerMessage& message) {
      const auto* fetch = as<FetchContents>(message);
      if (fetch == nullptr || !drips) return true;
      Contents reply{.ends_reply = true};
      for (const Tip& tip : blocks_[fetch->first].tips) {
        if (batches_.contains(tip.digest)) reply.batches.push_back(batches_[tip.digest]);
      }
      process.runtime().post(
          95ms, [&process, from, reply] { process.node().send_to(from, RecoveryMessage(reply)); });
      return false;
    };
    stage().remove_cut(cut_);
    const Time healed = stage().now();
    pay();
    EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 10min));
    return stage().now() - healed;
  }

 private:
  std::map<Height, Block> blocks_;
  std::map<Digest, SharedBatch> batches_;
  u64 cut_ = 0;
};

TEST_F(DrippedLaggards, ControlOneFetchesACheckpointBesideASilentSeat) {
  leave_the_laggard_behind();
  EXPECT_LT(in_seconds(wait_for_a_payment(false)), 15);
}

TEST_F(DrippedLaggards, OneFetchesACheckpointBesideASeatThatDripsBlocks) {
  leave_the_laggard_behind();
  EXPECT_LT(in_seconds(wait_for_a_payment(true)), 15);
}

}  // namespace
}  // namespace keelhold::sim
