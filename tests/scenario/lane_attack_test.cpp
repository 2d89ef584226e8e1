// Faulty seats and gateways against the lanes and the leader.

#include "protocol/limits.hpp"
#include "protocol/tags.hpp"
#include "scenario/attacks.hpp"
#include "scenario/prompt_word.hpp"
#include "sim/cheap_signature.hpp"

namespace keelhold::sim {
namespace {

// A false signature, with good tags for some seats only.
class HalfForgedRequests : public Attacks {
 protected:
  GatewayRequest tagged_for(std::initializer_list<Seat> seats, GatewayRequest request) {
    request.tags.resize(4);
    const SigningKey own = TestCluster::gateway_key(request.command.gateway);
    for (const Seat seat : seats) {
      const auto key = derive_tag_key(stage().cluster(), own, replica(seat).identity().key.public_key());
      request.tags[seat] = tag_of(key.value(), digest_of(request.command));
    }
    return request;
  }

  GatewayRequest half_forged(std::initializer_list<Seat> seats) {
    GatewayRequest request = stage().keys.read_request(other_gateway, {ReadMember{}});
    request.signature = {};
    return tagged_for(seats, std::move(request));
  }

  // Nothing but a forgery makes a writer start a second run in an epoch.
  static bool is_restart(const PeerMessage& message) {
    const auto* batch = as<SharedBatch>(message);
    return batch != nullptr && (*batch)->run.attempt > 1;
  }

  void count_restarts() {
    stage().on_send = [this](const FakeNode& /*from*/, const PeerMessage& message) {
      if (is_restart(message)) restarts.insert((*as<SharedBatch>(message))->run);
    };
  }

  static constexpr GatewayId honest_gateway = 0;
  std::set<RunId> restarts;
};

TEST_F(HalfForgedRequests, HoldUpALaneOnlyOnceAndTheirNeighboursAreAnswered) {
  begin();
  stage().run_for(200ms);
  count_restarts();
  for (int round = 0; round < 5; ++round) {
    const Request forged = half_forged({1});
    const Request honest =
        tagged_for({0, 1, 2, 3}, stage().keys.read_request(honest_gateway, {ReadMember{}}));
    submit(1, TestCluster::gateway_key(other_gateway), forged);
    submit(1, TestCluster::gateway_key(honest_gateway), honest);
    EXPECT_TRUE(eventually([&] { return result_of(honest).has_value(); }, 500ms));
    stage().run_for(200ms);
    EXPECT_FALSE(result_of(forged));
  }
  EXPECT_EQ(restarts.size(), 1U);
  stage().on_send = nullptr;
  EXPECT_TRUE(settles());
}

TEST_F(HalfForgedRequests, AreNotExecutedThoughOnlySomeSeatsHearOfTheNewRun) {
  begin();
  stage().run_for(200ms);
  count_restarts();
  drop([](Seat /*from*/, Seat to, const PeerMessage& message) { return to != 0 && is_restart(message); });
  const Request forged = half_forged({1});
  submit(1, TestCluster::gateway_key(other_gateway), forged);
  stage().run_for(250ms);
  submit(1, TestCluster::gateway_key(honest_gateway),
         stage().keys.read_request(honest_gateway, {ReadMember{}}));
  stage().run_for(250ms);
  EXPECT_EQ(restarts.size(), 1U);
  heal();
  read_as_other_gateway(1, {ReadMember{}});
  EXPECT_FALSE(result_of(forged));
  stage().on_send = nullptr;
  EXPECT_TRUE(settles());
}

TEST_F(HalfForgedRequests, ThatAllButOneSeatTakeDoNotStallTheLaneWhileAnotherIsSilent) {
  begin();
  stage().run_for(200ms);
  silence(3);
  submit(1, TestCluster::gateway_key(other_gateway), half_forged({0, 1, 3}));
  stage().run_for(5ms);
  const Request honest = stage().keys.read_request(honest_gateway, {ReadMember{}});
  submit(1, TestCluster::gateway_key(honest_gateway), honest);
  EXPECT_TRUE(eventually([&] { return result_of(honest).has_value(); }, 500ms));
}

// The replica has a new key, so it checks its lane's old batch again. Meanwhile it hears that two seats have
// the batch. One of those is faulty, and its summary is of no use to the leader.
TEST_F(HalfForgedRequests, DoNotStallTheLaneOfADoorThatRestarts) {
  begin();
  stage().run_for(200ms);
  Process& liar = take_over(3);
  liar.hooks.send_to_peer = [&](PeerId peer, PeerMessage message) {
    if (const auto* honest = as<SharedSummary>(message)) {
      message = OrderingMessage(
          std::make_shared<const SignedSummary>((*honest)->summary, Endorsement{liar.lease(), {}}));
    }
    if (!is<Reminder>(message)) liar.node().send_to(peer, message);
  };
  const auto takes_no_handover = [](const ToDoor& message) {
    const auto* submit = std::get_if<Submit>(&message);
    return submit == nullptr || !std::holds_alternative<HandoverRequest>(submit->request);
  };
  for (const Seat seat : {0, 2, 3}) replica(seat).hooks.from_caller = takes_no_handover;
  std::set<Seat> heard_by_door;
  drop([&](Seat from, Seat to, const PeerMessage& message) {
    return to == 1 && is<SharedSummary>(message) && !heard_by_door.contains(from);
  });
  submit(1, TestCluster::gateway_key(other_gateway), half_forged({0, 1, 3}));
  stage().run_for(100ms);

  restart({1});
  ASSERT_TRUE(eventually([&] { return machines(1).incumbent()->process() != nullptr; }));
  replica(1).hooks.from_caller = takes_no_handover;
  replica(1).runtime().stall_compute(1s);
  ASSERT_EQ(give_the_word_at_once(world()), std::set<Seat>{1});
  ASSERT_TRUE(machines(1).is_voting());
  heard_by_door = {2};
  stage().run_for(200ms);
  heal();
  stage().run_for(1s);
  const Request honest = stage().keys.read_request(honest_gateway, {ReadMember{}});
  submit(1, TestCluster::gateway_key(honest_gateway), honest);
  EXPECT_TRUE(eventually([&] { return result_of(honest).has_value(); }, 1s));
}

// Three faulty lanes go into one block, and each honest seat lacks one of them. Each owner then opens
// another run, after which only faulty seats list its batch.
TEST_F(Attacks, ADecidedBatchIsFetchedFromSeatsThatNoLongerListIt) {
  begin(10);
  const std::map<Seat, std::set<Seat>> left_out{{7, {0, 1, 2}}, {8, {3, 4, 5}}, {9, {6, 0, 1}}};
  bool holds_summaries = true;
  bool holds_commits = true;
  drop([&](Seat from, Seat to, const PeerMessage& message) {
    if (is<SharedSummary>(message)) return holds_summaries;
    if (!left_out.contains(from)) return holds_commits && is<Commit>(message);
    const auto* batch = as<SharedBatch>(message);
    return is<Contents>(message) || (batch != nullptr && left_out.contains((*batch)->lane.seat) &&
                                     left_out.at((*batch)->lane.seat).contains(to));
  });
  const Height before = report(0).executed;
  for (const auto& [owner, seats] : left_out) {
    inject(take_over(owner), TestCluster::gateway_key(other_gateway).public_key(),
           stage().keys.read_request(other_gateway, {ReadMember{}}));
  }
  stage().run_for(100ms);
  holds_summaries = false;
  ASSERT_TRUE(next_from<Commit>(0));
  for (const auto& [owner, seats] : left_out) {
    FakeNode& node = replica(owner).node();
    for (const PeerId peer : node.peers()) {
      if (left_out.contains(node.peer(peer)->lease().terms.seat)) continue;
      const BatchHeader header{Epoch{}, {owner}, {node.lease().terms.number, 2}, 40};
      node.send_to(peer, OrderingMessage(make_batch(header, {GatewayRequest{}})));
    }
  }
  stage().run_for(100ms);
  holds_commits = false;
  EXPECT_TRUE(eventually([&] { return report(0).executed > before; }, 5s));
}

// Seat 3 fills lanes with batches, and opens new runs to get its credit back.
class SupersededBatches : public Attacks {
 protected:
  void SetUp() override {
    begin();
    stage().run_for(50ms);
    take_over(owner).hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
    end = {{owner}, {replica(owner).lease().terms.number, 2}};
  }

  void send(const SharedBatch& batch) {
    replica(owner).node().send(replica(owner).node().peers(), OrderingMessage(batch));
  }

  void append(const std::vector<Request>& requests) {
    const SharedBatch batch = make_batch(header_after(Epoch{}, end), requests);
    send(batch);
    end = batch->tip();
    bytes += batch->bytes();
  }

  // Opens the next run with a batch that no replica keeps, and tries again until a block has taken that in.
  bool supersede() {
    end = {end.lane, {end.run.lease, end.run.attempt + 1}};
    bool is_executed = false;
    stage().on_send = [&](const FakeNode& /*from*/, const PeerMessage& message) {
      if (const auto* attestation = as<Attestation>(message))
        is_executed = is_executed || tip_in(attestation->block.tips, end.lane) == end;
    };
    for (int tries = 0; tries < 100 && !is_executed; ++tries) {
      send(make_batch({Epoch{}, end.lane, end.run, 1000}, {GatewayRequest{}}));
      (void)eventually([&] { return is_executed; }, 10ms);
    }
    stage().on_send = nullptr;
    return is_executed;
  }

  static constexpr Seat owner = 3;
  Tip end;
  std::size_t bytes = 0;
};

// Nobody need authenticate them, so one request may be padded to fill a batch.
TEST_F(SupersededBatches, GetNoMoreOfTheLogThanAnyOthers) {
  GatewayRequest padded = stage().keys.read_request(other_gateway, {ReadMember{}});
  padded.tags.resize((limits::batch_bytes - kib) / sizeof(Tag));
  for (const Time deadline = stage().now() + 500ms; stage().now() < deadline;) {
    for (int count = 0; count < 4; ++count) append({padded});
    ASSERT_TRUE(supersede());
  }
  EXPECT_LT(bytes, 16 * mib);
  EXPECT_TRUE(settles());
}

// Otherwise the lane's credit would not bound the backlog, and handovers wait in the same queue.
TEST_F(SupersededBatches, LeaveNoBacklogOfSignaturesToCheck) {
  const std::vector<Request> untagged(200, stage().keys.read_request(other_gateway, {ReadMember{}}));
  // Long enough for twenty runs, at the rate at which replicas open them.
  const Time idle_at = stage().now() + 10s;
  for (Seat seat = 0; seat < owner; ++seat) replica(seat).runtime().stall_compute(10s);
  for (int round = 0; round < 20; ++round) {
    append(untagged);
    stage().run_for(30ms);
    ASSERT_TRUE(supersede());
  }
  ASSERT_LT(stage().now(), idle_at);
  stage().run_for(idle_at - stage().now());
  const u64 before = signatures_checked();
  stage().run_for(10ms);
  EXPECT_LT(signatures_checked() - before, untagged.size());
  EXPECT_TRUE(settles());
}

// A faulty lane can keep those threads busy at will, with real requests that it has stripped of their tags.
TEST_F(Attacks, NoVoteWaitsBehindTheSignaturesOfRequests) {
  begin(7);
  ASSERT_TRUE(settles());
  for (Seat seat = 0; seat < 7; ++seat) replica(seat).runtime().stall_compute(10s);
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 1s));
  EXPECT_EQ(report(1).view, View{});
}

TEST_F(HalfForgedRequests, AFalseComplaintOfOneStartsNoRun) {
  begin();
  Process& liar = take_over(3);
  int complaints = 0;
  liar.hooks.send_to_peer = [&](PeerId peer, PeerMessage message) {
    if (const auto* summary = as<SharedSummary>(message)) {
      for (const LaneAck& ack : (*summary)->summary.lanes) {
        const LaneReport lie{.lane = ack.lane, .sent = {ack.run}, .forgery = Forgery{ack.first, 0}};
        liar.node().send_to(peer, OrderingMessage(lie));
        ++complaints;
      }
    }
    liar.node().send_to(peer, message);
  };
  count_restarts();
  for (int count = 0; count < 20; ++count) read_as_other_gateway(1, {ReadMember{}});
  EXPECT_GT(complaints, 0);
  EXPECT_TRUE(restarts.empty());
}

TEST_F(Attacks, LargeBatchesGoToEveryoneButTheLeader) {
  begin();
  // The door throttles this load while it remembers another institution, which may have called at its start.
  read_as_other_gateway(3, {ReadMember{}});
  stage().run_for(600ms);
  drop([](Seat from, Seat to, const PeerMessage& message) {
    return from == 3 && to == 0 && is<SharedBatch>(message);
  });
  const Duration bound = report(1).leader_bound;
  const std::vector<LedgerRead> reads(limits::operations_per_request, ReadBalance{1});
  for (int count = 0; count < 300; ++count) {
    submit(3, TestCluster::gateway_key(other_gateway), stage().keys.read_request(other_gateway, reads));
    stage().run_for(2ms);
  }
  EXPECT_GT(report(1).executed, Height{101});
  EXPECT_EQ(report(1).view, View{});
  EXPECT_LT(report(1).leader_bound, 2 * bound);
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, ARealRequestIsRepackedWithoutEnd) {
  begin();
  Process& door = take_over(find_door());
  std::optional<Request> real;
  door.hooks.from_caller = [&](const ToDoor& message) {
    if (!real && !calls_in(message).empty()) real = std::get<Submit>(message).request;
    return true;
  };
  pay();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
  for (int round = 0; round < 1000; ++round) {
    inject(door, TestCluster::gateway_key(0).public_key(), real.value());
    if (round % 100 == 0) pay();
    stage().run_for(1ms);
  }
  EXPECT_GT(report(1).executed, Height{100});
  EXPECT_TRUE(member().is_answered(never));
  EXPECT_EQ(report(1).journal_size, member().operations());
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
