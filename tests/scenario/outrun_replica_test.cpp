// Hostile lanes in f + 1 seats, and one hostile source, must not make a successor or a laggard fall behind.

#include "consensus/cut.hpp"
#include "protocol/limits.hpp"
#include "protocol/tags.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// Each hostile writer packs one real request again and again, at 40 MB/s if it is let. That is a quarter of
// the pace at which doors are read.
class OutrunReplicas : public Scenario {
 protected:
  static constexpr Duration batch_gap = 5500us;

  void SetUp() override {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    Plan plan = calm_plan(
        {.opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 300'000, .door_hosts = 2});
    plan.wardens.doors = 1;
    prepare(plan);
    ASSERT_TRUE(eventually([&] { return member().is_started(); }));
    stage().run_for(5s);
    ASSERT_TRUE(settles());
    GatewayRequest request = idle_transfers(stage().keys, 1, limits::operations_per_request);
    for (Seat seat = 0; seat < 4; ++seat) {
      const PublicKey key = replica(seat).identity().key.public_key();
      const auto tag_key = derive_tag_key(stage().cluster(), TestCluster::gateway_key(1), key);
      request.tags.push_back(tag_of(tag_key.value(), digest_of(request.command)));
    }
    requests_.assign(limits::batch_bytes / encoded_size(request), request);
    stage().on_send = [this](const FakeNode& /*from*/, const PeerMessage& message) {
      const auto* attestation = as<Attestation>(message);
      if (attestation == nullptr) return;
      for (const Tip& tip : attestation->block.tips) {
        const u64 before = tip_in(executed_, tip.lane).number_in(tip.run);
        batches_in_[attestation->block.height] += tip.number - std::min(tip.number, before);
      }
      raise_tips(executed_, attestation->block.tips);
    };
  }

  void TearDown() override {
    stage().on_send = nullptr;
    Scenario::TearDown();
  }

  void flood_from(Process& process) {
    const LeaseTerms& terms = process.lease().terms;
    process.hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
    process.hooks.from_peer = [](PeerId /*from*/, PeerMessage& message) {
      return !is<BlockResults>(message);
    };
    writers_.push_back({&process, {{terms.seat, terms.slot}, {terms.number, 1000}}});
  }

  // It answers each FetchContents with one block's batches, just in time.
  void trickle_from(Process& process) {
    process.hooks.from_peer = [this](PeerId from, PeerMessage& message) {
      if (const auto* fetch = as<FetchContents>(message)) batches_due_[from] = batches_in_[fetch->first];
      return true;
    };
    process.hooks.send_to_peer = [this, &process](PeerId peer, const PeerMessage& message) {
      const auto* contents = as<Contents>(message);
      if (is_mute_ && std::holds_alternative<OrderingMessage>(message)) return;
      if (contents == nullptr) return process.node().send_to(peer, message);
      Contents part{.batches = contents->batches};
      part.batches.resize(std::min(part.batches.size(), batches_due_[peer]));
      batches_due_[peer] -= part.batches.size();
      if (!part.batches.empty()) process.node().send_to(peer, RecoveryMessage(part));
      if (!contents->ends_reply) return;
      process.runtime().post(95ms, [&process, peer] {
        process.node().send_to(peer, RecoveryMessage(Contents{.ends_reply = true}));
      });
    };
  }

  // Successors are sent none of the batches, and nor is the seat that is left out.
  void flood_until(const std::function<bool()>& done, Duration limit) {
    for (const Time end = stage().now() + limit; stage().now() < end && !stage().failure() && !done();
         stage().run_for(batch_gap)) {
      for (Writer& writer : writers_) {
        if (writer.end.number >= tip_in(executed_, writer.end.lane).number_in(writer.end.run) + 4) continue;
        const SharedBatch batch = make_batch(header_after(Epoch{}, writer.end), requests_);
        writer.end = batch->tip();
        writer.bytes += batch->bytes();
        std::vector<PeerId> members = writer.process->node().peers();
        std::erase_if(members, [&](PeerId peer) {
          const FakeNode* to = writer.process->node().peer(peer);
          return to == nullptr || to->lease().terms.role != Role::replica ||
                 to->lease().terms.incarnation != Incarnation{1} || to->lease().terms.seat == left_out_;
        });
        writer.process->node().send(members, OrderingMessage(batch));
      }
    }
  }

  double megabytes_a_second() {
    flood_until([] { return false; }, 2s);
    return static_cast<double>(writers_.front().bytes) / 2e6;
  }

  void expect_a_rebuild() {
    flood_until([] { return false; }, 3s);
    rebuild(2);
    const Time began = stage().now();
    flood_until([&] { return seated(2) > Incarnation{1}; }, 12s);
    std::string successors;
    for (const SeatMachines::Room& room : machines(2).rooms()) {
      Process* process = room.process();
      if (process != nullptr && process->replica() != nullptr)
        successors += fmt::format(" {}", process->replica()->report().executed.value);
    }
    EXPECT_GT(seated(2).value, 1U) << "after " << in_seconds(stage().now() - began)
                                   << " s, seat 2's replicas are at blocks" << successors;
  }

  // Seat 2 hiccups once. Ten seconds later the hostile replica stops voting.
  void expect_no_stall() {
    left_out_ = 2;
    flood_until([] { return false; }, 1s);
    replica(2).runtime().pause_for(200ms);
    flood_until([] { return false; }, 10s);
    const u64 lag = report(1).executed.value - report(2).executed.value;
    is_mute_ = true;
    stage().run_for(10ms);
    const Time began = stage().now();
    pay();
    EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
    EXPECT_LT(in_seconds(stage().now() - began), 2) << "seat 2 was " << lag << " blocks behind";
  }

 private:
  struct Writer {
    Process* process = nullptr;
    Tip end;
    std::size_t bytes = 0;
  };

  std::vector<Request> requests_;
  std::vector<Writer> writers_;
  std::map<Height, std::size_t> batches_in_;
  std::map<PeerId, std::size_t> batches_due_;
  Tips executed_;
  std::optional<Seat> left_out_;
  bool is_mute_ = false;
};

// The control. The quota is 400,000 operations a second.
TEST_F(OutrunReplicas, OneHostileDoorIsHeldToItsQuota) {
  flood_from(take_over_door(1));
  EXPECT_LT(megabytes_a_second(), 25);
}

TEST_F(OutrunReplicas, TwoHostileDoorsAreHeldToTheirQuotas) {
  flood_from(take_over_door(1));
  flood_from(take_over_door(3));
  EXPECT_LT(megabytes_a_second(), 25);
}

class SoakOutrunReplicas : public OutrunReplicas {};

// The controls: each half of the attack on its own.
TEST_F(SoakOutrunReplicas, OneHostileSeatHoldsUpNoRebuild) {
  flood_from(take_over_door(3));
  trickle_from(take_over(3));
  expect_a_rebuild();
}

TEST_F(SoakOutrunReplicas, TwoHostileDoorsHoldUpNoRebuild) {
  flood_from(take_over_door(1));
  flood_from(take_over_door(3));
  expect_a_rebuild();
}

TEST_F(SoakOutrunReplicas, OneHostileSeatAndAnotherSeatsDoorHoldUpNoRebuild) {
  flood_from(take_over_door(1));
  flood_from(take_over_door(3));
  trickle_from(take_over(3));
  expect_a_rebuild();
}

// The control.
TEST_F(SoakOutrunReplicas, OneHostileSeatLeavesNoVoterBehind) {
  flood_from(take_over_door(3));
  trickle_from(take_over(3));
  expect_no_stall();
}

TEST_F(SoakOutrunReplicas, OneHostileSeatAndAnotherSeatsDoorLeaveNoVoterBehind) {
  flood_from(take_over_door(1));
  flood_from(take_over_door(3));
  trickle_from(take_over(3));
  expect_no_stall();
}

}  // namespace
}  // namespace keelhold::sim
