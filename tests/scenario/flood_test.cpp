// Those who ask for all they can get: the stolen gateways of one institution, and f faulty seats.

#include "fakes/fake_store.hpp"
#include "history/entries.hpp"
#include "protocol/limits.hpp"
#include "scenario/attacks.hpp"
#include "sim/mutation.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold::sim {
namespace {

class StolenGateways : public Attacks {
 protected:
  static constexpr GatewayId thieves = 10;
  static constexpr Seat door = 1;

  void SetUp() override {
    begin_with_doors(16min, 2 * (thieves + 1));
    // Work takes no simulated time, so something else has to make payments late: each batch is lost once.
    drop([sent = std::set<std::pair<Seat, u64>>()](Seat from, Seat to, const PeerMessage& message) mutable {
      const auto* batch = as<SharedBatch>(message);
      return from == door && batch != nullptr && sent.emplace(to, (*batch)->number).second;
    });
  }

  // For two seconds, while one gateway of their institution and one of another go on as usual. Returns how
  // many of their messages the door has read.
  std::size_t flood(Duration gap, const std::function<ToDoor(GatewayId)>& message, bool redials = false) {
    std::size_t read = 0;
    door_of(door).hooks.from_caller = [&](const ToDoor& /*message*/) { return ++read > 0; };
    const Address address = door_of(door).lease().terms.addresses.door;
    for (Duration passed{}; passed < 2s; passed += gap) {
      for (GatewayId thief = 0; thief < thieves; ++thief) {
        const GatewayId gateway = other_gateway + 2 * (thief + 1);
        std::optional<Thief>& one = callers_[gateway];
        if (!one || redials)
          one.emplace(stage(), gateway).caller.send(address, FindVerdict{.gateway = gateway});
        one->caller.send(address, message(gateway));
      }
      if (passed % 100ms == 0s) {
        for (const GatewayId gateway : {GatewayId{2}, other_gateway}) {
          usual_.push_back(stage().keys.read_request(gateway, {ReadBalance{usual_.size()}}));
          submit(door, TestCluster::gateway_key(gateway), usual_.back());
        }
      }
      stage().run_for(gap);
    }
    stage().run_for(100ms);
    door_of(door).hooks = {};
    EXPECT_TRUE(std::ranges::all_of(usual_, [&](const Request& one) { return result_of(one).has_value(); }));
    EXPECT_GT(read, usual_.size() + 100);
    callers_.clear();
    return read - usual_.size();
  }

  ToDoor file_of(GatewayId gateway) {
    return Submit{stage().keys.read_request(
        gateway, std::vector<LedgerRead>(limits::operations_per_request, ReadBalance{++files_}))};
  }

 private:
  struct Thief {
    Thief(Stage& stage, GatewayId gateway)
        : runtime(stage.scheduler),
          caller(stage, runtime, first_outside_site, TestCluster::gateway_key(gateway).public_key(),
                 [](const Address& /*door*/, const FromDoor& /*reply*/) {}) {}

    FakeRuntime runtime;
    Caller caller;
  };

  std::map<GatewayId, std::optional<Thief>> callers_;
  std::vector<Request> usual_;
  u64 files_ = 0;
};

TEST_F(StolenGateways, HaveFewOfAThousandFilesRead) {
  EXPECT_LT(flood(20ms, [&](GatewayId gateway) { return file_of(gateway); }), 200U);
}

TEST_F(StolenGateways, AreLikeAnyBusyMemberWhileNobodyIsKeptWaiting) {
  heal();
  EXPECT_GT(flood(40ms, [&](GatewayId gateway) { return file_of(gateway); }), 300U);
}

TEST_F(StolenGateways, GainLittleByCallingAgainForEachFile) {
  // Two messages for each.
  EXPECT_LT(flood(20ms, [&](GatewayId gateway) { return file_of(gateway); }, true), 400U);
}

TEST_F(StolenGateways, HaveFewOfTwentyThousandProbesRead) {
  EXPECT_LT(flood(1ms, [](GatewayId /*gateway*/) { return Probe{}; }), 7000U);
}

TEST_F(StolenGateways, HaveFewOfAHundredThousandSmallRequestsRead) {
  std::map<GatewayId, Request> requests;
  for (GatewayId gateway = 0; gateway < 2 * (thieves + 1); ++gateway)
    requests[gateway] = stage().keys.read_request(gateway, {ReadMember{}});
  EXPECT_LT(flood(200us, [&](GatewayId gateway) { return Submit{requests[gateway]}; }), 35'000U);
}

class GreedyReplicas : public Attacks, public testing::WithParamInterface<Seat> {
 protected:
  // The last f seats never tell seat 1 how far they have executed.
  void begin_with_hidden_heights() {
    drop([](Seat from, Seat to, const PeerMessage& message) {
      return from > 2 * GetParam() / 3 && to == 1 && (is<Standing>(message) || is<Attestation>(message));
    });
    begin(GetParam());
  }

  // The last f seats ask seat 1's process in that role a thousand times in a second. Returns how often it
  // serves them.
  std::size_t served(Role role, const PeerMessage& fetch) {
    std::size_t replies = 0;
    const auto is_victim = [&](const FakeNode& node) {
      return node.lease().terms.seat == 1 && node.lease().terms.role == role;
    };
    stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
      const auto* slice = as<Chunks>(message);
      const auto* contents = as<Contents>(message);
      const bool serves = is<Piece>(message) || is<Manifest>(message) || is<Blocks>(message) ||
                          is<SharedBatch>(message) || is<Roots>(message) ||
                          (contents != nullptr && !contents->batches.empty()) ||
                          (slice != nullptr && !slice->chunks.empty());
      replies += serves && is_victim(from) ? 1 : 0;
    };
    for (Duration passed{}; passed < 1s; passed += 1ms) {
      for (Seat seat = GetParam() - static_cast<Seat>(stage().cluster().f()); seat < GetParam(); ++seat) {
        FakeNode& node = replica(seat).node();
        for (const PeerId peer : node.peers()) {
          if (is_victim(*node.peer(peer))) node.send_to(peer, fetch);
        }
      }
      stage().run_for(1ms);
    }
    stage().on_send = nullptr;
    return replies;
  }
};

TEST_P(GreedyReplicas, TogetherGetNoMoreOfACheckpointThanOneAmongFour) {
  begin_with_hidden_heights();
  const CheckpointName checkpoint = next_from<Standing>(1).value().checkpoints.at(0);
  const std::size_t bytes = served(Role::replica, FetchPiece{checkpoint, 0}) * piece_bytes;
  EXPECT_GT(bytes, 5 * mib);
  EXPECT_LT(bytes, 15 * mib);
}

TEST_P(GreedyReplicas, AreSentNothingThatTheyHaveSaidTheyExecuted) {
  begin(GetParam());
  order_blocks_through({5});
  stage().run_for(1s);
  const CheckpointName checkpoint = next_from<Standing>(1).value().checkpoints.at(0);
  EXPECT_EQ(served(Role::replica, FetchPiece{checkpoint, 0}), 0U);
  EXPECT_EQ(served(Role::replica, FetchManifest{checkpoint}), 0U);
  EXPECT_EQ(served(Role::replica, FetchBlocks{{1}}), 0U);
  EXPECT_EQ(served(Role::replica, FetchContents{.first = {1}}), 0U);
}

TEST_P(GreedyReplicas, SayHowFarTheyHaveExecutedByFetchingTheNextBlock) {
  begin_with_hidden_heights();
  order_blocks_through({5});
  const CheckpointName checkpoint = next_from<Standing>(1).value().checkpoints.at(0);
  const FetchContents first_four{.first = {1}, .length = 4 * limits::least_block_bytes};
  EXPECT_GT(served(Role::replica, first_four), 0U);
  served(Role::replica, FetchContents{.first = {5}});
  stage().run_for(1s);
  EXPECT_EQ(served(Role::replica, first_four), 0U);
  EXPECT_EQ(served(Role::replica, FetchPiece{checkpoint, 0}), 0U);
}

TEST_P(GreedyReplicas, TogetherGetNoMoreHistoryThanOneAmongFour) {
  // With smaller segments the disk would be the limit.
  const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
  begin(calm_plan({.seats = GetParam(), .opening = opening, .segment_bits = 9}, 16min));
  member().pay(std::vector(600, Payment{.debit = 0, .credit = 1, .amount = 1}));
  ASSERT_TRUE(settles());
  ASSERT_TRUE(eventually([&] { return report(0).archive.safe_below == report(0).archive.sealed; }));
  const TreeShape shape(stage().cluster());
  const Digest root = object_in_file(segment_file(machines(1).store(), 0).value())->id.root;
  const FetchChunks whole{1, 0, root, 0, static_cast<u32>(shape.chunks())};
  const std::size_t bytes = served(Role::vault, HistoryMessage{whole}) * nominal_segment_bytes(shape);
  EXPECT_GT(bytes, 15 * mib / 4);
  EXPECT_LT(bytes, 8 * mib);
}

TEST_P(GreedyReplicas, SayHowFarTheyHaveExecutedByVoting) {
  begin_with_hidden_heights();
  const CheckpointName checkpoint = next_from<Standing>(1).value().checkpoints.at(0);
  order_blocks_through({limits::pipeline_depth + 5});
  stage().run_for(100ms);
  EXPECT_EQ(served(Role::replica, FetchContents{.first = {1}, .length = 4 * limits::least_block_bytes}), 0U);
  EXPECT_EQ(served(Role::replica, FetchPiece{checkpoint, 0}), 0U);
}

TEST_P(GreedyReplicas, AreSeldomSentABatchThatTheyHaveHad) {
  begin(GetParam());
  member().pay(std::vector(1000, Payment{.debit = 0, .credit = 1, .amount = 1}));
  SharedBatch largest;
  stage().on_send = [&](const FakeNode& /*from*/, const PeerMessage& message) {
    const auto* batch = as<SharedBatch>(message);
    if (batch != nullptr && (!largest || (*batch)->bytes() > largest->bytes())) largest = *batch;
  };
  ASSERT_TRUE(settles());
  stage().on_send = nullptr;
  ASSERT_GT(largest->bytes(), 25 * kib);
  const FetchBatches fetch{largest->epoch, largest->number - 1, largest->tip()};
  const std::size_t bytes = served(Role::replica, fetch) * largest->bytes() / stage().cluster().f();
  EXPECT_GT(bytes, 5 * mib);
  EXPECT_LT(bytes, 12 * mib);
}

// These find nothing, so the vault's own limit would let three times as many through.
TEST_P(GreedyReplicas, TogetherHaveFewRequestsForHistoryRead) {
  begin(GetParam());
  const std::size_t replies = served(Role::vault, HistoryMessage{FetchRoots{1, {0, 1'000'000}}});
  EXPECT_GT(replies, 450U);
  EXPECT_LT(replies, 700U);
}

INSTANTIATE_TEST_SUITE_P(Attacks, GreedyReplicas, testing::Values(4, 7));

}  // namespace
}  // namespace keelhold::sim
