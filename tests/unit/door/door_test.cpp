// One door against replicas that lie, lag or say nothing.

#include <gtest/gtest.h>

#include "protocol/caller_gone.hpp"
#include "protocol/query_source.hpp"
#include "unit/door/lone_door.hpp"

namespace keelhold {
namespace {

struct NewDoor : testing::Test, LoneDoor {};

struct OpenDoor : NewDoor {
  OpenDoor() { open(); }

  // Those that a gateway would believe. It fails the test if there are others.
  std::size_t answers() {
    const auto all = told_callers<Answer>();
    for (const Answer& answer : all) {
      EXPECT_TRUE(is_included(answer));
      EXPECT_TRUE(Verifier(cluster).attests(answer.attested->endorsements, digest_of(answer.attested->header),
                                            f + 1, runtime.now()));
    }
    return all.size();
  }

  bool is_in_lane(const Request& request) {
    return std::ranges::any_of(batches(), [&](const SharedBatch& batch) {
      return std::ranges::count(batch->requests(), request_digest(request), request_digest) > 0;
    });
  }

  std::vector<SharedBatch> batches() { return sent_to<OrderingMessage, SharedBatch>(member(0)); }

  DoorStanding standing() {
    ask(call(keys.gateway_key(0)), Probe{});
    return told_callers<DoorStanding>().back();
  }
};

// C6, where a stranger cannot yet be told from a gateway.
TEST_F(NewDoor, AnswersOnlyAQuotaOfProbesWhileItKnowsNoGateway) {
  const CallerId stranger = call(keys.gateway_key(0));
  for (int count = 0; count < 5000; ++count) door.on_caller_message(stranger, Probe{});
  EXPECT_LT(told_callers<DoorStanding>().size(), 1000U);
  EXPECT_GT(throttled, 0U);
}

TEST_F(OpenDoor, ChargesStrangersForTheirHandshakes) {
  for (Seat seat = 0; seat < seats; ++seat) serve_registry(member(seat), first_page(), Height{1});
  const SigningKey stranger = keys.gateway_key(999);
  ASSERT_FALSE(door.is_gateway(stranger.public_key()));
  for (int count = 0; count < 20'000 && throttled == 0; ++count) call(stranger);
  EXPECT_GT(throttled, 0U);
}

TEST_F(OpenDoor, AnswersOnceOnTheWordOfAnyFPlusOneSeats) {
  const Executed executed = execute(pay());
  tell({4, 5}, executed);
  for (const Identity& no_new_seat : {successor(4), vault(3), keys.identity(2, Role::door)})
    deliver(no_new_seat, signed_by(no_new_seat, executed));
  EXPECT_EQ(answers(), 0U);
  tell({6}, executed);
  EXPECT_EQ(answers(), 1U);
  tell({0, 1, 2}, executed);
  EXPECT_EQ(answers(), 1U);
}

TEST_F(OpenDoor, PassesOnNoFalseResultThatComesWithATrueHeader) {
  const Executed executed = execute(pay());
  Executed changed = executed;
  changed.range.results.back() ^= 1;
  Executed cut_short = executed;
  cut_short.range.border.pop_back();
  tell({0}, changed);
  tell({1}, cut_short);
  tell({2}, executed);
  EXPECT_EQ(answers(), 1U);
}

TEST_F(OpenDoor, TracesSomeRequestsWithNoMoreTimeThanItHasSeenPass) {
  constexpr std::size_t payments = 26;
  const Time began = runtime.now();
  for (std::size_t paid = 0; paid < payments; ++paid) {
    const SharedBatch batch = pay();
    const Executed executed = execute(batch);
    tell({0, 1}, executed);
    BlockResults last = signed_by(member(2), executed);
    last.times = {{batch->number + 1}, {batch->number, StageTimes(1000, ~u32{0})}};
    deliver(member(2), last);
  }
  ASSERT_EQ(answers(), payments);
  const StageTotals totals = door.report().stages;
  EXPECT_EQ(totals.traces, 2U);
  EXPECT_EQ(
      std::ranges::count_if(told_callers<Answer>(), [](const Answer& one) { return !one.stages.empty(); }),
      2);
  const Duration claimed(totals.microseconds[index_of(Stage::acknowledge)]);
  EXPECT_GT(claimed, 0s);
  EXPECT_LE(claimed, (runtime.now() - began) * totals.traces / payments);
}

TEST_F(OpenDoor, PassesOnNoFalseSignature) {
  const Executed executed = execute(pay());
  for (const Seat liar : {0, 6}) deliver(member(liar), signed_by(member(3), executed));
  tell({1, 2}, executed);
  EXPECT_EQ(answers(), 0U);
  tell({3}, executed);
  EXPECT_EQ(answers(), 1U);
}

// Or it would give up on a batch that is still needed to keep its chain whole.
TEST_F(OpenDoor, TakesNoOneSeatsWordForHowFarItsLaneHasCome) {
  const Executed executed = execute(pay());
  const SharedBatch second = pay();
  Executed too_far = executed;
  too_far.range.last_batch = second->id();
  tell({0, 1}, executed);
  tell({2}, too_far);
  tell({3}, executed);
  settle(2s);
  EXPECT_EQ(answers(), 1U);
  EXPECT_TRUE(told_callers<Refusal>().empty());
}

TEST_F(OpenDoor, ShowsALeaseThatIsAboutToEndOnlyAsALastResort) {
  const Executed executed = execute(pay());
  for (const Seat seat : {2, 3, 4}) deliver(expiring(seat), signed_by(expiring(seat), executed));
  tell({0}, executed);
  EXPECT_EQ(answers(), 0U);
  tell({5}, executed);
  ASSERT_EQ(answers(), 1U);
  const auto endorsements = told_callers<Answer>()[0].attested->endorsements;
  for (const Seat seat : {0, 5}) EXPECT_EQ(std::ranges::count(endorsements, seat, &Endorsement::seat), 1);
}

TEST_F(OpenDoor, ShowsNoSignatureUnderAWardenThatItHasHeardWasReplaced) {
  const Executed executed = execute(pay());
  tell({5, 0}, executed);
  deliver(member(3), ClusterNews{keys.replace_warden(5)});
  tell({2}, executed);
  EXPECT_EQ(answers(), 0U);
  tell({3}, executed);
  EXPECT_EQ(answers(), 1U);
}

TEST_F(OpenDoor, PacksItsRequestsAgainOnlyWhenFPlusOneSeatsSayThatTheEpochHasEnded) {
  const SharedBatch first = pay();
  ++header.height;
  ++header.epoch;
  ++header.roster[6];
  link(successor(6));
  tell({0, 2}, {header});
  EXPECT_EQ(batches().size(), 1U);
  tell({3}, {header});
  ASSERT_EQ(batches().size(), 2U);
  EXPECT_EQ(batches()[1]->epoch, header.epoch);
  EXPECT_EQ(batches()[1]->request_digest(0), first->request_digest(0));
  call(keys.gateway_key(1));
  EXPECT_EQ(told_callers<Greeting>().back().members[6], successor(6).key.public_key());
}

// Until a gateway has heard of a new replica, that one must check its signatures.
TEST_F(OpenDoor, TellsManyGatewaysOfANewReplicaWithOneBlocksAnswers) {
  constexpr std::size_t gateways = 40;
  for (std::size_t count = 0; count < gateways; ++count) pay();
  const std::size_t before = batches().size();
  ++header.height;
  ++header.epoch;
  ++header.roster[6];
  link(successor(6));
  tell({0, 2, 3}, {header});
  ASSERT_EQ(batches().size(), before + 1);
  told.clear();
  tell({0, 2, 3}, execute(batches().back()));
  EXPECT_EQ(answers(), gateways);
  EXPECT_EQ(told_callers<Greeting>().size(), gateways);
}

TEST_F(OpenDoor, AsksForARequestAgainWhenItsResultWasLost) {
  const SharedBatch batch = pay();
  for (const Seat seat : {0, 2, 3})
    deliver(member(seat), LaneReport{{}, batch->lane, batch->id(), batch->id(), batch->number});
  settle(1s);
  ASSERT_EQ(told_callers<Refusal>().size(), 1U);
  ask(last_caller, Submit{batch->request(0)});
  ASSERT_EQ(batches().size(), 2U);
  tell({0, 2, 3}, execute(batches()[1]));
  EXPECT_EQ(answers(), 1U);
}

TEST_F(OpenDoor, AnswersAWardensReadThoughAnotherEchoesItBeforeAndAfter) {
  const Submit read{ledger_read({7})};
  ask(call(keys.warden_key(3)), read);
  const CallerId honest = call(keys.warden_key(2));
  ask(honest, read);
  for (int connection = 0; connection < 3; ++connection) ask(call(keys.warden_key(4)), read);
  ASSERT_EQ(batches().size(), 1U);
  tell({0, 2, 3}, execute(batches()[0]));
  EXPECT_EQ(std::ranges::count(answered, honest), 1);
  EXPECT_EQ(answers(), 3U) << "one for each key";
}

TEST_F(OpenDoor, LetsOneForgeryOfAnInstitutionIntoItsLaneAndNoSecond) {
  const auto forgery = [&](GatewayId gateway) {
    GatewayRequest request = keys.read_request(gateway, {ReadMember{}});
    request.signature[0] ^= 1;
    ask(call(keys.gateway_key(gateway)), Submit{request});
    return request;
  };
  const SharedBatch good = pay();
  ASSERT_TRUE(is_in_lane(forgery(1)));
  deliver(member(4), LaneReport{{}, good->lane, {good->run}, {}, 2, Forgery{2, 0}});
  const SharedBatch repacked = batches().back();
  EXPECT_GT(repacked->run, good->run);
  ASSERT_EQ(repacked->size(), 1U);
  EXPECT_EQ(repacked->request_digest(0), good->request_digest(0));
  EXPECT_FALSE(is_in_lane(forgery(3)));
}

TEST_F(OpenDoor, ChecksAnOperatorsOrderAndAGatewaysLimitsBeforeItPacksThem) {
  const NumberedRequest unsigned_funding{numbered_command(1, FundAccount{0, 5})};
  const GatewayRequest empty = keys.request(0, {});
  ask(call(keys.operator_key(0)), Submit{unsigned_funding});
  ask(call(keys.gateway_key(0)), Submit{empty});
  EXPECT_TRUE(batches().empty());
}

TEST_F(OpenDoor, TakesNothingInAnotherGatewaysName) {
  GatewayRequest borrowed = keys.read_request(1, {ReadMember{}});
  borrowed.command.gateway = 0;
  ask(call(keys.gateway_key(1)), Submit{borrowed});
  ask(last_caller, FindVerdict{7, 0, 0, 1, 1});
  EXPECT_TRUE(batches().empty());
  EXPECT_TRUE((sent_to<DoorLinkMessage, ForwardedQuery>(member(own_seat)).empty()));
}

TEST_F(OpenDoor, LeavesHistoryToItsOwnSeatsReplica) {
  const CallerId caller = call(keys.gateway_key(0));
  ask(caller, FindVerdict{7, 0, 0, 1, 1});
  EXPECT_EQ((sent_to<DoorLinkMessage, ForwardedQuery>(member(own_seat)).size()), 1U);
  deliver(member(2), QueryReply{caller, Entries{7}});
  EXPECT_TRUE(told_callers<Entries>().empty());
  deliver(member(own_seat), QueryReply{caller, Entries{7}});
  EXPECT_EQ(told_callers<Entries>().size(), 1U);

  door.on_peer_down(link(member(own_seat)));
  ask(caller, FindVerdict{8, 0, 0, 1, 1});
  EXPECT_EQ(told_callers<Entries>().back().query, 8U);
  tell({0, 2, 3}, execute(pay()));
  EXPECT_EQ(answers(), 1U);
}

TEST_F(OpenDoor, TellsAFollowerAtOnceThatItsQueryHasGoneWithAHandover) {
  const CallerId waits = call(keys.gateway_key(0));
  const CallerId has_had_news = call(keys.gateway_key(1));
  ask(waits, ReadPage{7, {0, FeedAfter{}, 10, true}});
  ask(has_had_news, ReadPage{8, {1, FeedAfter{}, 10, true}});
  deliver(member(own_seat), QueryReply{has_had_news, PageReply{8}});
  told.clear();
  link(successor(own_seat));
  ++header.height;
  ++header.epoch;
  ++header.roster[own_seat];
  tell({0, 2, 3}, {header});
  ASSERT_EQ(told_callers<PageReply>().size(), 1U);
  EXPECT_EQ(told_callers<PageReply>()[0].query, 7U);
}

TEST_F(OpenDoor, SendsOneMessageForAFollowersQueryHoweverOftenItsReplicaComesAndGoes) {
  ask(call(keys.gateway_key(0)), ReadPage{7, {0, FeedAfter{}, 10, true}});
  const PeerId replica = link(member(own_seat));
  for (int count = 0; count < 10; ++count) {
    door.on_peer_down(replica);
    settle();
    door.on_peer_up(replica, member(own_seat).lease);
    settle();
  }
  EXPECT_EQ(told_callers<PageReply>().size(), 1U);
  EXPECT_EQ((sent_to<DoorLinkMessage, ForwardedQuery>(member(own_seat)).size()), 1U);
}

TEST_F(OpenDoor, TellsItsReplicaWhenACallerThatHasAskedHangsUp) {
  const CallerId asker = call(keys.gateway_key(0));
  ask(asker, FindVerdict{7, 0, 0, 1, 1});
  door.on_caller_down(call(keys.gateway_key(1)));
  door.on_caller_down(asker);
  const auto forwarded = sent_to<DoorLinkMessage, ForwardedQuery>(member(own_seat));
  ASSERT_EQ(forwarded.size(), 2U);
  EXPECT_TRUE(is_caller_gone(forwarded[1]) && forwarded[1].caller == asker);
}

TEST_F(OpenDoor, AsksAnotherSeatOnlyWhatItsCallerMeansForThatSeat) {
  const CallerId caller = call(keys.gateway_key(0));
  const u64 number = with_source(7, 2);
  ask(caller, FindVerdict{number, 0, 0, 1, 1});
  ask(caller, FindVerdict{8, 0, 0, 1, 1});
  EXPECT_EQ((sent_to<DoorLinkMessage, ForwardedQuery>(member(2)).size()), 1U);
  deliver(member(2), QueryReply{caller, Entries{8}});
  deliver(member(own_seat), QueryReply{caller, Entries{number}});
  deliver(member(3), QueryReply{caller, Entries{with_source(7, 3)}});
  EXPECT_TRUE(told_callers<Entries>().empty());
  deliver(member(2), QueryReply{caller, Entries{number}});
  EXPECT_EQ(told_callers<Entries>().size(), 1U);
  ask(caller, FindVerdict{with_source(9, 200), 0, 0, 1, 1});
  EXPECT_EQ(told_callers<Entries>().size(), 2U);
}

// A connection that has 2 MiB waiting is closed, and with it go the answers to its transfers.
TEST_F(OpenDoor, PassesOnNoMoreHistoryThanWasAskedFor) {
  const CallerId caller = call(keys.gateway_key(0));
  const Entries page{7, std::vector(limits::entries_per_query, ProvenEntry{.path = MerklePath(31)})};
  deliver(member(own_seat), QueryReply{caller, page});
  EXPECT_TRUE(told_callers<Entries>().empty());
  ask(caller, WalkAccount{.query = 7, .gateway = 0, .count = 256, .journal_size = 2'000'000'000});
  for (int count = 0; count < 10; ++count) deliver(member(own_seat), QueryReply{caller, page});
  EXPECT_EQ(told_callers<Entries>().size(), 1U);
}

TEST_F(OpenDoor, ThrottlesAnOperatorsKeyThatFloodsItsReplicaWithQueries) {
  pay();
  const CallerId caller = call(keys.operator_key(0));
  for (u64 query = 0; query < 10'000 && throttled == 0; ++query)
    door.on_caller_message(caller, ReadJournal{query});
  EXPECT_GT(throttled, 0U);
}

// Institution 1 has another's public key admitted as its own gateway, and then uses up its quota. A debt is
// one gateway's, so it takes many of those to leave the claimed one a small part.
TEST_F(OpenDoor, ThrottlesNoKeyForAMemberThatClaimsIt) {
  const std::vector<SigningKey> victims{keys.warden_key(2), keys.operator_key(0), keys.gateway_key(0)};
  RegistryPage page = first_page();
  for (const SigningKey& key : victims) page.gateways.emplace_back(AdmittedGateway{1, key.public_key()});
  std::vector<SigningKey> flooders;
  for (GatewayId gateway = 100; gateway < 250; ++gateway) {
    flooders.push_back(keys.gateway_key(gateway));
    page.gateways.emplace_back(AdmittedGateway{1, flooders.back().public_key()});
  }
  for (Seat seat = 0; seat < seats; ++seat) serve_registry(member(seat), page, Height{1});
  ASSERT_TRUE(door.is_gateway(victims[0].public_key()));

  for (int round = 0; round < 20; ++round) {
    for (const SigningKey& key : flooders) call(key);
  }
  ASSERT_GT(throttled, 0U);
  for (const SigningKey& key : victims) {
    throttled = 0;
    for (int count = 0; count < 10; ++count) door.on_caller_message(call(key), Probe{});
    EXPECT_EQ(throttled, 0U);
  }
}

TEST_F(OpenDoor, ShowsTheNewestHeaderAndTheDoorsThatItsOwnReplicaKnows) {
  const Executed old{header};
  ++header.height;
  tell({0, 2, 3}, {header});
  tell({4, 5, 6}, old);
  deliver(member(own_seat), ClusterNews{.doors = {keys.identity(3, Role::door).lease}});
  deliver(member(2), ClusterNews{});
  EXPECT_EQ(standing().attested.value().header, header);
  EXPECT_EQ(standing().doors.size(), 1U);
}

TEST_F(OpenDoor, ReplacesTheSignatureOfAReplicaThatHasGoneWhileNoBlockIsMade) {
  ++header.height;
  tell({0, 2, 3, 4}, {header});
  door.on_peer_down(link(member(2)));
  tell({0, 3, 4}, {header});  // as they do on their beat
  const AttestedHeader shown = standing().attested.value();
  EXPECT_EQ(shown.header, header);
  EXPECT_EQ(std::ranges::count(shown.endorsements, 2, &Endorsement::seat), 0);
}

TEST_F(OpenDoor, SendsItsGatewaysAwayWhenTooFewSeatsAreLinked) {
  for (Seat seat = 0; seat <= 2 * f; ++seat) {
    EXPECT_EQ(standing().state, DoorState::open);
    door.on_peer_down(link(member(seat)));
    settle();
  }
  EXPECT_EQ(standing().state, DoorState::joining);
}

TEST_F(NewDoor, TakesARegistryOnlyFromFPlusOneSeats) {
  RegistryPage planted = first_page();
  planted.gateways[0]->key = keys.operator_key(0).public_key();
  for (Seat seat = 0; seat < seats; ++seat) tell({seat}, {header});
  for (const Identity& liar : {member(own_seat), successor(own_seat), member(2)})
    serve_registry(liar, planted, Height{99});
  EXPECT_FALSE(door.report().serving);

  // The liars now list the true page, and send their own.
  for (const Seat seat : {own_seat, Seat{2}, Seat{3}})
    deliver(member(seat), RegistryIndex{{}, {digest_of(first_page())}});
  ASSERT_EQ((sent_to<DoorLinkMessage, FetchRegistryPage>(member(own_seat)).size()), 1U);
  deliver(member(own_seat), planted);
  EXPECT_FALSE(door.is_gateway(planted.gateways[0]->key));
  settle(1s);
  ASSERT_FALSE((sent_to<DoorLinkMessage, FetchRegistryPage>(member(3)).empty()));
  deliver(member(3), first_page());
  EXPECT_TRUE(door.report().serving);
}

TEST_F(OpenDoor, IsNotTakenBackToAnOldRegistryByFLiarsAndOneReplicaThatLags) {
  RegistryPage later = first_page();
  later.gateways[0].reset();
  for (const Seat seat : {0, 1, 2}) serve_registry(member(seat), later, Height{10});
  EXPECT_FALSE(door.is_gateway(keys.gateway_key(0).public_key()));
  serve_registry(member(4), first_page(), Height{9});
  for (const Seat liar : {5, 6}) serve_registry(member(liar), first_page(), Height{99});
  EXPECT_FALSE(door.is_gateway(keys.gateway_key(0).public_key()));
  EXPECT_TRUE(door.is_gateway(keys.gateway_key(1).public_key()));
}

}  // namespace
}  // namespace keelhold
