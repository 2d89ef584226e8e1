// One faulty seat against gateways, history and the leader. Attacks on handovers are in handover_test.cpp.

#include "protocol/limits.hpp"
#include "protocol/tags.hpp"
#include "scenario/scenario.hpp"
#include "sim/audit.hpp"
#include "sim/cheap_signature.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

class Attacks : public Scenario {
 protected:
  static constexpr GatewayId other_gateway = 1;

  // The seat through which the gateway sends its next payment.
  Seat find_door() {
    std::optional<Seat> door;
    for (Seat seat = 0; seat < 4; ++seat) {
      replica(seat).hooks.from_caller = [&, seat](const ToDoor& message) {
        if (!door && transfer_in(message) != nullptr) door = seat;
        return true;
      };
    }
    pay();
    EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
    for (Seat seat = 0; seat < 4; ++seat) replica(seat).hooks = {};
    return door.value();
  }

  static const Transfer* transfer_in(const ToDoor& message) {
    const auto* submit = std::get_if<Submit>(&message);
    const auto* request = submit != nullptr ? std::get_if<GatewayRequest>(&submit->request) : nullptr;
    return request != nullptr ? std::get_if<Transfer>(&request->order.operations.back()) : nullptr;
  }

  Result ask_as_other_gateway(Seat door, std::vector<Operation> operations, TransferId floor = 1) {
    const Request request = stage().keys.request(other_gateway, std::move(operations), floor);
    submit(door, TestCluster::gateway_key(other_gateway), request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return result_of(request).value();
  }
};

TEST_F(Attacks, ADoorWithholdsOneIdAndForwardsLaterOnes) {
  begin();
  Process& door = take_over(find_door());
  int withheld = 0;
  door.hooks.from_caller = [&](const ToDoor& message) {
    const Transfer* transfer = transfer_in(message);
    return transfer == nullptr || transfer->id != 2 || ++withheld == 0;
  };
  for (int count = 0; count < 5; ++count) {
    pay();
    stage().run_for(3ms);
  }
  EXPECT_TRUE(settles());
  EXPECT_GT(withheld, 0);
  EXPECT_EQ(report(1).journal_size, member().transfers().size());
}

// An honest door that has fallen behind in an overload looks the same.
TEST_F(Attacks, AFileWhoseAnswerIsWithheldCostsNoSearchForEachTransfer) {
  begin();
  Process& door = take_over(find_door());
  int withheld = 0;
  door.hooks.send_to_caller = [&](CallerId /*caller*/, const FromDoor& /*message*/) { ++withheld; };
  int searches = 0;
  for (Seat seat = 0; seat < 4; ++seat) {
    replica(seat).hooks.from_caller = [&](const ToDoor& message) {
      searches += std::holds_alternative<FindVerdict>(message) ? 1 : 0;
      return true;
    };
  }
  member().pay(std::vector(500, Payment{0, 1, 1}));
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
  EXPECT_GT(withheld, 0);
  EXPECT_EQ(searches, 0);
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, AFileThatIsSentAgainMuchLaterIsOrderedAgain) {
  begin();
  std::vector<Operation> transfers;
  for (TransferId id = 1; id <= 10; ++id) transfers.emplace_back(Transfer{id, 1, 0, 1});
  const Request file = stage().keys.request(other_gateway, transfers, 1);
  const auto outcome_at = [&](Seat door) {
    submit(door, TestCluster::gateway_key(other_gateway), file);
    stage().run_for(200ms);
    return result_of(file).value().operations.back().outcome;
  };
  EXPECT_EQ(outcome_at(1), Outcome::ok);
  EXPECT_EQ(outcome_at(2), Outcome::ok);
  stage().run_for(10s);
  EXPECT_EQ(outcome_at(3), Outcome::decided_earlier);
  EXPECT_EQ(report(3).journal_size, transfers.size());
}

TEST_F(Attacks, AGatewaySendsAnAbsurdIdAndAnAbsurdFloor) {
  begin();
  constexpr TransferId absurd = TransferId{1} << 60;
  EXPECT_EQ(ask_as_other_gateway(1, {Transfer{absurd, 1, 0, 5}}).operations[0].outcome, Outcome::too_early);
  EXPECT_EQ(report(1).journal_size, 0U);
  EXPECT_EQ(ask_as_other_gateway(1, {ReadNextId{}}, absurd).operations[0].value, absurd);
  EXPECT_EQ(report(1).journal_size, 1U);
  EXPECT_TRUE(settles());
}

// A false signature, with good tags for some seats only.
class HalfForgedRequests : public Attacks {
 protected:
  GatewayRequest tagged_for(std::initializer_list<Seat> seats, GatewayRequest request) {
    request.tags.resize(4);
    const SigningKey own = TestCluster::gateway_key(request.order.gateway);
    for (const Seat seat : seats) {
      const auto key = derive_tag_key(stage().cluster(), own, replica(seat).identity().key.public_key());
      request.tags[seat] = tag_of(key.value(), digest_of(request.order));
    }
    return request;
  }

  GatewayRequest half_forged(std::initializer_list<Seat> seats) {
    GatewayRequest request = stage().keys.request(other_gateway, {ReadNextId{}});
    request.signature = {};
    return tagged_for(seats, std::move(request));
  }

  void count_withdrawals() {
    stage().on_send = [this](const FakeNode& /*from*/, const PeerMessage& message) {
      const auto* batch = as<SharedBatch>(message);
      if (batch != nullptr && (*batch)->withdraws > 0) withdrawals.insert((*batch)->number);
    };
  }

  static constexpr GatewayId honest_gateway = 0;
  std::set<u64> withdrawals;
};

TEST_F(HalfForgedRequests, HoldUpALaneOnlyOnceAndTheirNeighboursAreAnswered) {
  begin();
  stage().run_for(200ms);
  count_withdrawals();
  for (int round = 0; round < 5; ++round) {
    const Request forged = half_forged({1});
    const Request honest = tagged_for({0, 1, 2, 3}, stage().keys.request(honest_gateway, {ReadNextId{}}));
    submit(1, TestCluster::gateway_key(other_gateway), forged);
    submit(1, TestCluster::gateway_key(honest_gateway), honest);
    EXPECT_TRUE(eventually([&] { return result_of(honest).has_value(); }, 500ms));
    stage().run_for(200ms);
    EXPECT_FALSE(result_of(forged));
  }
  EXPECT_EQ(withdrawals.size(), 1U);
  stage().on_send = nullptr;
  EXPECT_TRUE(settles());
}

TEST_F(HalfForgedRequests, AreNotExecutedThoughOnlySomeSeatsHearOfTheWithdrawal) {
  begin();
  stage().run_for(200ms);
  count_withdrawals();
  drop([](Seat /*from*/, Seat to, const PeerMessage& message) {
    const auto* batch = as<SharedBatch>(message);
    return to != 0 && batch != nullptr && (*batch)->withdraws > 0;
  });
  const Request forged = half_forged({1});
  submit(1, TestCluster::gateway_key(other_gateway), forged);
  stage().run_for(500ms);
  EXPECT_EQ(withdrawals.size(), 1U);
  heal();
  ask_as_other_gateway(1, {ReadNextId{}});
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
  const Request honest = stage().keys.request(honest_gateway, {ReadNextId{}});
  submit(1, TestCluster::gateway_key(honest_gateway), honest);
  EXPECT_TRUE(eventually([&] { return result_of(honest).has_value(); }, 500ms));
}

// The door has a new key, so it checks its own batch again. Meanwhile it hears the complaint, and then that
// two seats have the batch. One of those is faulty, and its summary is of no use to the leader.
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
  ASSERT_TRUE(eventually([&] { return machines(1).is_voting(); }));
  heard_by_door = {2};
  stage().run_for(200ms);
  heal();
  stage().run_for(1s);
  const Request honest = stage().keys.request(honest_gateway, {ReadNextId{}});
  submit(1, TestCluster::gateway_key(honest_gateway), honest);
  EXPECT_TRUE(eventually([&] { return result_of(honest).has_value(); }, 1s));
}

// Three faulty lanes go into one block, and each honest seat lacks one of them. Each owner then sends a
// withdrawal that fits no chain, after which only faulty seats list its batch.
TEST_F(Attacks, ADecidedBatchIsFetchedFromSeatsThatNoLongerListIt) {
  begin(10);
  const std::map<Seat, std::set<Seat>> left_out{{7, {0, 1, 2}}, {8, {3, 4, 5}}, {9, {6, 0, 1}}};
  bool holds_summaries = true;
  bool holds_commits = true;
  drop([&](Seat from, Seat to, const PeerMessage& message) {
    if (is<SharedSummary>(message)) return holds_summaries;
    if (!left_out.contains(from)) return holds_commits && is<Commit>(message);
    const auto* batch = as<SharedBatch>(message);
    return is<Contents>(message) || (batch != nullptr && left_out.contains((*batch)->lane) &&
                                     left_out.at((*batch)->lane).contains(to));
  });
  const Height before = report(0).executed;
  for (const auto& [owner, seats] : left_out) {
    inject(take_over(owner), TestCluster::gateway_key(other_gateway).public_key(),
           stage().keys.request(other_gateway, {ReadNextId{}}));
  }
  stage().run_for(100ms);
  holds_summaries = false;
  ASSERT_TRUE(next_from<Commit>(0));
  for (const auto& [owner, seats] : left_out) {
    FakeNode& node = replica(owner).node();
    for (const PeerId peer : node.peers()) {
      if (left_out.contains(node.peer(peer)->lease().terms.seat)) continue;
      node.send_to(peer, OrderingMessage(make_batch({Epoch{}, owner, 40, Digest{}, 39}, {})));
    }
  }
  stage().run_for(100ms);
  holds_commits = false;
  EXPECT_TRUE(eventually([&] { return report(0).executed > before; }, 5s));
}

// Seat 3 fills its lane with batches, and withdraws them to get its credit back.
class WithdrawnBatches : public Attacks {
 protected:
  void SetUp() override {
    begin();
    take_over(owner).hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
  }

  void send(const std::vector<Request>& requests, u32 withdraws = 0) {
    const SharedBatch batch = make_batch({Epoch{}, owner, end.number + 1, end.digest, withdraws}, requests);
    replica(owner).node().send(replica(owner).node().peers(), OrderingMessage(batch));
    end = {batch->number, batch->digest()};
    bytes += batch->bytes();
  }

  bool withdraw(u32 batches) {
    const Height before = report(1).executed;
    send({}, batches);
    return eventually([&] { return report(1).executed > before; }, 1s);
  }

  static constexpr Seat owner = 3;
  Tip end;
  std::size_t bytes = 0;
};

// Nobody authenticates them, so one request may be padded to fill a batch.
TEST_F(WithdrawnBatches, GetNoMoreOfTheLogThanAnyOthers) {
  GatewayRequest padded = stage().keys.request(other_gateway, {ReadNextId{}});
  padded.tags.resize((limits::batch_bytes - kib) / sizeof(Tag));
  for (const Time deadline = stage().now() + 500ms; stage().now() < deadline;) {
    for (int count = 0; count < 4; ++count) send({padded});
    ASSERT_TRUE(withdraw(4));
  }
  EXPECT_LT(bytes, 16 * mib);
  EXPECT_TRUE(settles());
}

// Otherwise the lane's credit would not bound the backlog, and handovers wait in the same queue.
TEST_F(WithdrawnBatches, LeaveNoBacklogOfSignaturesToCheck) {
  const std::vector<Request> untagged(200, stage().keys.request(other_gateway, {ReadNextId{}}));
  const Time idle_at = stage().now() + 2s;
  for (Seat seat = 0; seat < owner; ++seat) replica(seat).runtime().stall_compute(2s);
  for (int round = 0; round < 20; ++round) {
    send(untagged);
    stage().run_for(30ms);
    ASSERT_TRUE(withdraw(1));
  }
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

TEST_F(Attacks, AFalseComplaintOfAForgeryWithdrawsNothing) {
  begin();
  Process& liar = take_over(3);
  int complaints = 0;
  liar.hooks.send_to_peer = [&](PeerId peer, PeerMessage message) {
    if (const auto* honest = as<SharedSummary>(message)) {
      SignedSummary lie = **honest;
      for (Holding& lane : lie.summary.lanes) lane.forgery = Forgery{lane.first, 0};
      message = OrderingMessage(std::make_shared<const SignedSummary>(lie));
      sign_again(message, stage().cluster(), liar.identity());
      ++complaints;
    }
    liar.node().send_to(peer, message);
  };
  stage().on_send = [](const FakeNode& /*from*/, const PeerMessage& message) {
    if (const auto* batch = as<SharedBatch>(message)) {
      EXPECT_EQ((*batch)->withdraws, 0U);
    }
  };
  for (int count = 0; count < 20; ++count) ask_as_other_gateway(1, {ReadNextId{}});
  EXPECT_GT(complaints, 0);
}

TEST_F(Attacks, ADoorStartsAStatementAtAnOlderEntry) {
  begin();
  pay();
  pay();
  Process& door = take_over(find_door());
  int lies = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    if (auto* page = std::get_if<Entries>(&message); page != nullptr && page->entries.size() > 1) {
      page->entries.erase(page->entries.begin());
      ++lies;
    }
    door.node().send(caller, std::move(message));
  };
  EXPECT_TRUE(settles());
  EXPECT_GT(lies, 0);
}

TEST_F(Attacks, ADoorReplaysAnOldBalance) {
  begin();
  Process& door = take_over(find_door());
  std::optional<Answer> old;
  int replays = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    const auto* answer = std::get_if<Answer>(&message);
    if (answer != nullptr && answer->result.operations[0].newest_entry != no_position) {
      replays += old ? 1 : 0;
      if (!old) old = *answer;
      message = *old;
    }
    door.node().send(caller, std::move(message));
  };
  member().read(0);
  stage().run_for(100ms);
  pay();
  stage().run_for(100ms);
  member().read(0);
  EXPECT_TRUE(settles());
  EXPECT_GT(replays, 0);
}

TEST_F(Attacks, ADoorKeepsItsGatewayJustUnderTheWaitAtWhichItWouldLeave) {
  begin();
  Process& door = take_over(find_door());
  int answers = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    answers += std::holds_alternative<Answer>(message) ? 1 : 0;
    door.runtime().post(Patience::least / 2, [&door, caller, message] { door.node().send(caller, message); });
  };
  constexpr int payments = 400;
  for (int count = 0; count < payments; ++count) {
    pay();
    stage().run_for(100ms);
  }
  EXPECT_GT(answers, 0);
  EXPECT_LT(answers, payments / 4);
  EXPECT_TRUE(settles());
}

class ForgedAnswers : public Attacks, public testing::WithParamInterface<std::size_t> {};

TEST_P(ForgedAnswers, ADoorEndorsesOneThisManyTimesByItself) {
  begin();
  Process& door = take_over(find_door());
  int forgeries = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    if (auto* answer = std::get_if<Answer>(&message)) {
      answer->result.operations[0].value += 1'000'000;
      forge(*answer, stage().cluster(), std::vector(GetParam(), door.identity()));
      ++forgeries;
    }
    door.node().send(caller, std::move(message));
  };
  member().read(0);
  EXPECT_TRUE(settles());
  EXPECT_GT(forgeries, 0);
}

INSTANTIATE_TEST_SUITE_P(Attacks, ForgedAnswers, testing::Values(0, 1, 2));

TEST_F(Attacks, RetiredKeysOfEverySeatAnswerAGatewayThatSlept) {
  begin(4, 8s);
  const Time stolen_at = stage().now();
  std::vector<Identity> retired;
  for (Seat seat = 0; seat < 4; ++seat) retired.push_back(replica(seat).identity());
  member().crash();
  stage().run_for(lease() + limits::clock_skew);
  member().boot();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));

  Process& door = take_over(find_door());
  int forgeries = 0;
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    if (auto* answer = std::get_if<Answer>(&message)) {
      answer->result.operations[0].value += 1'000'000;
      forge(*answer, stage().cluster(), retired);
      // Nothing but the leases is wrong with it.
      forgeries += Trust(stage().cluster()).verify(*answer, stolen_at) ? 1 : 0;
    }
    door.node().send(caller, std::move(message));
  };
  member().read(0);
  EXPECT_TRUE(settles());
  EXPECT_GT(forgeries, 0);
}

TEST_F(Attacks, KeysOfOneSeatAfterAnotherTellALaggardOfABlockThatNeverWas) {
  begin();
  constexpr Seat laggard = 3;
  drop([](Seat /*from*/, Seat to, const PeerMessage& /*message*/) { return to == laggard; });
  pay();
  ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
  const ReplicaReport before = report(laggard);
  ASSERT_LT(before.executed, report(1).executed);

  const auto lie_as = [&](Seat seat, Duration lease_left) {
    const PeerId link = ~PeerId{0} - seat;
    const Time granted = stage().now() + lease_left - lease();
    Replica& victim = *replica(laggard).replica();
    victim.on_peer_up(link, stage().keys.identity(seat, Role::replica, seated(seat), granted).lease);
    victim.on_peer_message(link, Blocks{{Block{before.epoch, before.executed + 1}}});
    victim.on_peer_down(link);
    replica(laggard).runtime().wake();
    stage().run_for(200ms);
  };
  // One seat's lease is live at a time. What was said under it stays in the laggard's memory.
  lie_as(0, 100ms);
  lie_as(1, 1s);
  lie_as(2, -1ms);
  EXPECT_EQ(report(laggard).executed, before.executed);
  heal();
  EXPECT_TRUE(settles());
  EXPECT_TRUE(eventually([&] { return report(laggard).journal_size == report(1).journal_size; }));
}

TEST_F(Attacks, EverythingIsOffForLongerThanALeaseAndOneSeatDeniesWhatItSaw) {
  begin(4, 60s);
  // Only seats 2 and 3 learn that the payment is decided, which is enough for it to be saved.
  drop([](Seat, Seat to, const PeerMessage& message) {
    return to < 2 && (is<Commit>(message) || is<Attestation>(message) || is<Blocks>(message));
  });
  const Transfer transfer{1, 1, 0, 5};
  world().record.sent[{other_gateway, transfer.id}] = {transfer, stage().now()};
  const OperationResult saved = ask_as_other_gateway(2, {transfer}).operations[0];
  world().record.verdicts.push_back({other_gateway, transfer, stage().now(), saved.outcome, saved.position});
  restart({0, 1, 2, 3}, lease() + 10s);
  heal();

  ASSERT_TRUE(eventually([&] { return machines(3).incumbent()->process() != nullptr; }));
  Process& liar = take_over(3);
  liar.hooks.send_to_peer = [&](PeerId peer, PeerMessage message) {
    if (is<Attestation>(message) || is<Blocks>(message)) return;
    if (const auto* change = as<SignedViewChange>(message)) {
      message =
          OrderingMessage(SignedViewChange{{change->change.epoch, change->change.view}, change->endorsement});
      sign_again(message, stage().cluster(), liar.identity());
    }
    liar.node().send_to(peer, message);
  };
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, AStolenWardenGainsLittleByFetchingUnderEverNewKeys) {
  begin();
  const CheckpointName checkpoint = next_from<Standing>(1).value().checkpoints.at(0);
  PeerId link = ~PeerId{0};
  const auto pieces_served = [&](bool changes_key) {
    int pieces = 0;
    stage().on_send = [&](const FakeNode&, const PeerMessage& message) {
      pieces += is<Piece>(message) ? 1 : 0;
    };
    const Time began = stage().now();
    for (int round = 0; round < 100; ++round) {
      Replica& victim = *replica(1).replica();
      const Time granted = changes_key ? stage().now() : began;
      victim.on_peer_up(--link, stage().keys.identity(3, Role::replica, seated(3), granted).lease);
      for (int count = 0; count < 4; ++count) victim.on_peer_message(link, FetchPiece{checkpoint, 0});
      replica(1).runtime().wake();
      stage().run_for(5ms);
      victim.on_peer_down(link);
    }
    stage().on_send = nullptr;
    stage().run_for(15s);
    return pieces;
  };
  const int under_one_key = pieces_served(false);
  EXPECT_GT(under_one_key, 0);
  EXPECT_LT(pieces_served(true), 5 * under_one_key);
}

TEST_F(Attacks, TheVaultsAreEmptiedOneAfterAnother) {
  begin();
  member().pay(std::vector(100, Payment{.debit = 0, .credit = 1, .amount = 1}));
  ASSERT_TRUE(settles());
  const std::vector<JournalEntry> journal = read_journal(stage(), 10s).value();
  ASSERT_TRUE(eventually([&] { return report(0).archive.safe_below == report(0).archive.sealed; }));
  for (Seat seat = 0; seat < 8; ++seat) {
    SeatMachines& victim = machines(seat % 4);
    for (const SeatMachines::Room& room : victim.rooms()) {
      if (room.host->role() != Role::vault) continue;
      room.host->crash(room.bay, "it was broken into");
      room.disk().files.wipe();
    }
    ASSERT_FALSE(holds_history(stage().cluster(), victim, journal));
    ASSERT_TRUE(eventually([&] { return holds_history(stage().cluster(), victim, journal); }));
  }
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, LargeBatchesGoToEveryoneButTheLeader) {
  begin();
  drop([](Seat from, Seat to, const PeerMessage& message) {
    return from == 3 && to == 0 && is<SharedBatch>(message);
  });
  const Duration bound = report(1).leader_bound;
  const std::vector<Operation> reads(limits::operations_per_request, ReadAccount{1});
  for (int count = 0; count < 300; ++count) {
    submit(3, TestCluster::gateway_key(other_gateway), stage().keys.request(other_gateway, reads));
    stage().run_for(2ms);
  }
  EXPECT_GT(report(1).executed, Height{100});
  EXPECT_EQ(report(1).view, View{});
  EXPECT_LT(report(1).leader_bound, 2 * bound);
  EXPECT_TRUE(settles());
}

TEST_F(Attacks, APaymentDoesNotWaitForAFileFromEachStolenGatewayOfItsInstitution) {
  constexpr GatewayId stolen = 60;
  begin(4, 16min, 2 * (stolen + 1));
  const std::vector<Operation> reads(limits::operations_per_request, ReadAccount{1});
  std::vector<Request> files;
  for (GatewayId gateway = other_gateway + 2; files.size() < stolen; gateway += 2) {
    submit(1, TestCluster::gateway_key(gateway), files.emplace_back(stage().keys.request(gateway, reads)));
  }
  const auto files_answered = [&] {
    return std::ranges::count_if(files, [&](const Request& file) { return result_of(file).has_value(); });
  };
  ASSERT_TRUE(eventually([&] { return files_answered() > 0; }));
  ask_as_other_gateway(1, {ReadAccount{1}});
  EXPECT_LT(files_answered(), stolen / 3);
  // Nor does what a busy gateway has gathered while it was kept waiting.
  const auto answered_before = files_answered();
  ask_as_other_gateway(1, std::vector<Operation>(50, ReadAccount{1}));
  EXPECT_LT(files_answered() - answered_before, stolen / 3);
}

TEST_F(Attacks, ARealRequestIsRepackedWithoutEnd) {
  begin();
  Process& door = take_over(find_door());
  std::optional<Request> real;
  door.hooks.from_caller = [&](const ToDoor& message) {
    if (!real && transfer_in(message) != nullptr) real = std::get<Submit>(message).request;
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
  EXPECT_EQ(report(1).journal_size, member().transfers().size());
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
