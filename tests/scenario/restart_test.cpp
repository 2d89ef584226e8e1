// Power cuts at the worst moment. Those between a vote and its sending are in view_change_test.cpp.

#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::sim {
namespace {

class Restarts : public Scenario {
 protected:
  // Checkpoints are as rare as in a real cluster, so that it has to catch up by blocks.
  void begin_with_seat_two_cut_off() {
    begin(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000},
                    16min));
    drop([](Seat from, Seat to, const PeerMessage&) { return from == 2 || to == 2; });
  }
};

// Seat 2 lags, and the leader is faulty. Seat 1 alone among the honest executes a checkpoint's block, so no
// two of them vouch for that checkpoint: seat 2 can catch up only if both the others still serve the earlier
// blocks.
TEST_F(Restarts, ACheckpointThatOvertakesTheLogCostsALaggardNoBlocks) {
  begin();
  const Height checkpoint{stage().cluster().genesis().checkpoint_blocks};
  drop([](Seat from, Seat to, const PeerMessage&) { return from == 2 || to == 2; });
  order_blocks_through(checkpoint - 1);

  drop([](Seat, Seat to, const PeerMessage& message) {
    return to == 3 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  drop([](Seat from, Seat, const PeerMessage& message) { return from == 0 && is<Standing>(message); });
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    if (from.lease().terms.seat == 1 && is<Commit>(message)) replica(1).runtime().stall_log(1s);
  };
  order_blocks_through(checkpoint);
  stage().on_send = nullptr;
  ASSERT_EQ(report(1).executed, checkpoint);
  ASSERT_EQ(report(3).executed + 1, checkpoint);
  // Restarted from that file, seat 1 would be past a block that it cannot serve.
  EXPECT_FALSE(replica(1).disk().open(numbered_name(checkpoint_prefix, checkpoint.value)));

  silence(0);
  restart({1});
  heal();
  EXPECT_TRUE(settles());
  EXPECT_GT(report(2).executed, checkpoint);
}

// Fetching a block again is dear, and here everybody waits for the laggard.
TEST_F(Restarts, ALaggardFetchesEachLargeBlockOnce) {
  begin_with_seat_two_cut_off();
  constexpr u64 files = 200;
  for (u64 file = 0; file < files; ++file) {
    submit(0, TestCluster::gateway_key(1), idle_transfers(stage().keys, 1, 1000));
    stage().run_for(12ms);
  }
  silence(3);
  heal();
  u64 fetched = 0;
  stage().on_send = [&](const FakeNode&, const PeerMessage& message) {
    if (const auto* contents = as<Contents>(message)) fetched += contents->batches.size();
  };
  ASSERT_TRUE(eventually([&] { return report(2).executed == report(1).executed; }));
  stage().on_send = nullptr;
  EXPECT_GT(fetched, files / 2);
  EXPECT_LE(fetched, files);
}

// Busy machines read old blocks slowly, though they still vote quickly.
TEST_F(Restarts, ALaggardCatchesUpThoughEverySourceIsSlow) {
  begin_with_seat_two_cut_off();
  machines(2).hold_warden_down(true);  // or it would replace the laggard
  const Height head{1000};
  order_blocks_through(head);
  const Incarnation first = seated(1);
  rebuild(1);  // the lanes start afresh, so the batches must come with their blocks
  ASSERT_TRUE(eventually([&] { return seated(1) > first; }));
  stage().run_for(3s);
  Process& laggard = replica(2);
  int replies = 0;
  laggard.hooks.from_peer = [&](PeerId from, PeerMessage& message) {
    const auto* contents = as<Contents>(message);
    // It stays in its view, since a leader asks f + 1 seats at once.
    if (contents == nullptr) return !is<Progress>(message);
    replies += contents->ends_reply ? 1 : 0;
    laggard.runtime().post(250ms,
                           [&laggard, from, message] { laggard.replica()->on_peer_message(from, message); });
    return false;
  };
  heal();
  EXPECT_TRUE(eventually([&] { return report(2).executed >= head; }));
  laggard.hooks = {};
  EXPECT_GE(replies, 4);
  EXPECT_LE(replies, 8);  // four ranges, each asked for at most twice
  machines(2).hold_warden_down(false);
  machines(2).boot_warden();
  EXPECT_TRUE(settles());
}

// Seat 2 lags, and the leader is faulty. Seat 3 fetches a checkpoint on the word of the leader and of a
// successor, which is then given up. Seat 1 loses that checkpoint's block, so seat 2 needs seat 3's earlier
// blocks.
TEST_F(Restarts, AReplicaThatInstallsACheckpointStillServesItsEarlierBlocks) {
  begin();
  for (Seat seat = 0; seat < 4; ++seat) {
    replica(seat).hooks.from_caller = [](const ToDoor& message) {
      const auto* submit = std::get_if<Submit>(&message);
      return submit == nullptr || !std::holds_alternative<HandoverRequest>(submit->request);
    };
  }
  replica(2).hooks.from_peer = [](PeerId, PeerMessage&) { return false; };
  rebuild(2);
  stage().run_for(1s);
  const Height checkpoint{stage().cluster().genesis().checkpoint_blocks};
  order_blocks_through(checkpoint - 1);

  replica(3).hooks.from_peer = [](PeerId, PeerMessage& message) {
    return !is<Commit>(message) && !is<Attestation>(message) && !is<Blocks>(message);
  };
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    if (from.lease().terms.seat == 1 && is<Commit>(message)) replica(1).runtime().stall_log(10s);
  };
  order_blocks_through(checkpoint);
  stage().on_send = nullptr;
  ASSERT_TRUE(eventually([&] { return report(3).executed == checkpoint; }, 2s));
  stage().run_for(50ms);

  silence(0);
  restart({1, 2, 3});
  ASSERT_TRUE(waits_for_the_word({1, 2, 3}));
  EXPECT_TRUE(settles());
}

// The statements are in sealed segments, so each is several round trips from the door to a vault.
TEST_F(Restarts, StatementsAskedForDuringABlackoutAreNotFetchedAFewAtATime) {
  begin();
  member().pay(std::vector(200, Payment{.debit = 0, .credit = 1, .amount = 1}));
  member().pay(std::vector(200, Payment{.debit = 2, .credit = 3, .amount = 1}));
  ASSERT_TRUE(settles());
  stage().run_for(5s);
  stage().network.weather = {.shortest_delay = 15ms, .longest_delay = 15ms};
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  for (int reads = 0; reads < 2000; ++reads) member().read(0, 20);
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  const Time back = stage().now();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }, 5min));
  EXPECT_LT(stage().now() - back, 12s);
}

// A lock says that the block a pipeline below it can be learned from those who prepared. That must hold after
// a power cut too, or no view would carry that block over.
TEST_F(Restarts, NoLockOutrunsTheBlocksThatItsVotersHaveOnDisk) {
  begin();
  constexpr GatewayId gateway = 1;
  const Height first = report(1).executed + 1;
  bool first_may_commit = false;
  drop([&](Seat, Seat, const PeerMessage& message) {
    const Commit* commit = as<Commit>(message);
    return commit != nullptr && !(first_may_commit && commit->ballot.height == first);
  });
  drop([](Seat, Seat, const PeerMessage& message) { return is<Progress>(message); });
  for (u64 count = 0; count <= limits::pipeline_depth; ++count) {
    submit(1, TestCluster::gateway_key(gateway), stage().keys.read_request(gateway, {ReadBalance{1}}));
    stage().run_for(30ms);
  }
  replica(2).runtime().stall_log(10s);
  replica(3).runtime().stall_log(10s);
  first_may_commit = true;
  ASSERT_TRUE(eventually([&] { return report(2).executed == first && report(3).executed == first; }));
  stage().run_for(50ms);

  silence(0);
  restart({1, 2, 3});
  heal();
  pay();
  ASSERT_TRUE(waits_for_the_word({1, 2, 3}));
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
