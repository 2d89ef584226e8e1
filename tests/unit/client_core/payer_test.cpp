#include <gtest/gtest.h>

#include "unit/client_core/payer_world.hpp"

namespace keelhold::fakes {
namespace {

constexpr u64 large_ring = limits::remembered_calls;

// One warm payer.
struct Rig {
  explicit Rig(u64 ring, const ProcessOptions& options = {}) : world(ring), process(world, &files, options) {
    process.warm_up();
  }

  PayerWorld world;
  MemoryFiles files;
  PayerProcess process;
};

// As `bench` has it.
ProcessOptions only_new_keys() {
  ProcessOptions options;
  options.payer.reach = max_key_lead + 1s;
  options.payer.has_only_new_keys = true;
  return options;
}

PayRequest cancellation_of(std::string key) {
  return {.key = std::move(key), .operations = {CancelKey{}}};
}

TEST(Paying, ARetryGetsTheFirstResultForEveryKindOfCall) {
  for (const u64 ring : {u64{0}, large_ring}) {
    Rig rig(ring);
    const CallOperation hold = PlaceHold{{.debit = 0, .credit = 3, .amount = 9}, 3600};
    const Position holds = rig.world.pay_directly("holds", {hold, hold}).position;
    MemoryFiles other_files;
    PayerProcess other(rig.world, &other_files);
    other.warm_up();
    const std::vector<PayRequest> requests{
        request_of("single"),
        request_of("declined", 2'000'000),
        {"texts", false, {MakeTransfer{0, 1, 5, {7}, {1, "end-to-end", "rent"}}}},
        {"atomic", true, {transfer_of(1), transfer_of(0), hold}},
        {"mixed",
         false,
         {transfer_of(0), CaptureHold{holds}, VoidHold{holds + 1}, OpenOwnAccounts{2}, VoidHold{holds},
          SetAccountState{6, AccountState::frozen}}},
        {"longest", false, std::vector(1000, transfer_of(1))}};
    for (const PayRequest& request : requests) {
      SCOPED_TRACE(request.key);
      const PayAnswer first = rig.process.pay(request);
      ASSERT_EQ(first.status, PayStatus::decided);
      EXPECT_FALSE(first.is_replay);
      for (PayerProcess* process : {&other, &rig.process}) {
        const PayAnswer again = process->pay(request);
        EXPECT_EQ(again.status, PayStatus::decided);
        EXPECT_EQ(again.result, first.result);
        EXPECT_TRUE(again.is_replay);
      }
      EXPECT_EQ(rig.world.calls_with(request.key), std::vector{first.result.position});
    }
  }
}

TEST(Paying, OtherContentsUnderOneKeyAreRefused) {
  Rig rig(0);
  const CallOperation one = transfer_of(1);
  ASSERT_EQ(rig.process.pay({"key", false, {one, one}}).status, PayStatus::decided);
  for (const PayRequest& other : std::vector<PayRequest>{{"key", false, {one}},
                                                         {"key", false, {one, one, one}},
                                                         {"key", false, {one, transfer_of(2)}},
                                                         {"key", true, {one, one}}}) {
    EXPECT_EQ(rig.process.pay(other).status, PayStatus::other_contents);
  }
  EXPECT_EQ(rig.world.last_id(), 2U);
}

TEST(Paying, OneKeySeveralTimesAtOnceIsOneCall) {
  Rig rig(0);
  const Reply first = rig.process.begin(request_of("key"));
  const Reply same = rig.process.begin(request_of("key"));
  const Reply other = rig.process.begin(request_of("key", 2));
  EXPECT_FALSE(rig.process.wait_for(first).is_replay);
  EXPECT_EQ(rig.process.wait_for(same).result, (*first)->result);
  EXPECT_TRUE((*same)->is_replay);
  EXPECT_EQ(rig.process.wait_for(other).status, PayStatus::other_contents);
  EXPECT_EQ(rig.process.commands, 1U);
  EXPECT_EQ(rig.process.pages, 0U);
}

TEST(Paying, ACancellationSpendsOnlyAKeyWithNoVerdict) {
  Rig rig(0);
  EXPECT_EQ(rig.process.pay(cancellation_of("unused")).status, PayStatus::discarded);
  EXPECT_EQ(rig.process.pay(request_of("unused")).status, PayStatus::discarded);
  EXPECT_EQ(rig.process.pay(request_of("paid")).status, PayStatus::decided);
  EXPECT_EQ(rig.process.pay(cancellation_of("paid")).status, PayStatus::already_decided);
  EXPECT_EQ(rig.world.last_id(), 2U);
}

TEST(Paying, AKeyThatIsReadWhileItsCallWaitsIsNotPaidAgain) {
  Rig rig(0);
  rig.process.max_in_flight = 0;
  const Reply reply = rig.process.begin(request_of("key"), 5min);
  const CallResult elsewhere = rig.world.pay_directly("key", {transfer_of(1)});
  rig.process.run_for(1min);
  ASSERT_EQ(rig.process.payer.cache()->end(), 1U);
  rig.process.max_in_flight = 8;
  rig.process.run_for(1s);
  EXPECT_EQ(rig.process.wait_for(reply).result, elsewhere);
}

TEST(Paying, ACopyThatIsBehindStillTellsOfThePayment) {
  Rig rig(0);
  PayerProcess diskless(rig.world, nullptr, only_new_keys());
  diskless.meet_cluster();
  rig.world.fill(2500);
  rig.world.doors.loses_first_result = true;
  const PayAnswer fresh = diskless.pay(request_of("fresh"));
  EXPECT_EQ(fresh.status, PayStatus::decided);
  EXPECT_EQ(fresh.result.id, 2501U);
  const PayAnswer keyed = rig.process.pay(request_of("key"));
  EXPECT_EQ(keyed.status, PayStatus::decided);
  EXPECT_EQ(keyed.result.id, 2502U);
  EXPECT_EQ(rig.world.last_id(), 2502U);
}

TEST(Paying, AFreshKeyGainsNothingFromAScanThatBeganAfterIt) {
  PayerWorld world(0);
  PayerProcess process(world, nullptr, only_new_keys());
  process.meet_cluster();
  world.doors.loses_first_result = true;
  const Reply first = process.begin(request_of("first"));
  process.run_for(10ms);
  world.doors.loses_first_result = false;
  ASSERT_EQ(process.pay(request_of("second")).result.id, 2U);
  world.fill(1);
  process.withholds_pages = true;
  const Reply last = process.begin(request_of("last"));
  process.run_for(100ms);
  process.withholds_pages = false;
  EXPECT_EQ(process.wait_for(first).result.id, 1U);
  EXPECT_EQ(process.wait_for(last).result.id, 4U);
}

TEST(Paying, ResultsBeyondAGapDoNotCoverIt) {
  Rig rig(2);
  rig.world.pay_directly("missed", {transfer_of(1)});
  rig.process.withholds_pages = true;
  ASSERT_EQ(rig.process.pay(request_of("own")).status, PayStatus::decided);
  rig.world.fill(1);
  EXPECT_EQ(rig.process.pay(request_of("missed")).status, PayStatus::unknown);
  rig.process.withholds_pages = false;
  EXPECT_EQ(rig.process.pay(request_of("missed")).result.id, 1U);
}

TEST(Paying, AnOnlyWriterReadsNothingAndRetriesShareTheirPages) {
  Rig rig(large_ring);
  const auto pay_all = [&] {
    std::vector<Reply> replies(5000);
    for (std::size_t key = 0; key < replies.size(); ++key) {
      replies[key] = rig.process.begin(request_of(fmt::format("key-{}", key)));
    }
    for (const Reply& reply : replies) ASSERT_EQ(rig.process.wait_for(reply).status, PayStatus::decided);
    rig.process.run_for(1s);
  };
  pay_all();
  const u64 commands = rig.process.commands;
  EXPECT_LE(commands, 8U);
  EXPECT_EQ(rig.process.pages, 0U);
  pay_all();
  EXPECT_EQ(rig.process.commands, commands);
  EXPECT_LE(rig.process.pages, commands);
  EXPECT_EQ(rig.process.entries, 5000U);
}

TEST(Paying, WhatWaitedDuringARevocationIsNeverPaid) {
  Rig rig(large_ring);
  rig.world.revoke(0);
  rig.process.max_in_flight = 0;
  rig.process.cut_off_until = rig.world.scheduler.now() + 1s;
  const Reply stolen = rig.process.begin(request_of("stolen"), 5min);
  rig.world.admit(0);
  rig.process.run_for(1min);
  rig.process.max_in_flight = 8;
  rig.process.run_for(1s);
  EXPECT_EQ(rig.process.wait_for(stolen).status, PayStatus::unknown);
  EXPECT_EQ(rig.process.pay(request_of("honest")).result.id, 1U);
}

TEST(Paying, NothingWaitsForTheFirstAnswerOrForARevocationToEnd) {
  PayerWorld world(large_ring);
  world.revoke(0);
  MemoryFiles files;
  PayerProcess process(world, &files);
  EXPECT_EQ(process.pay(request_of("fresh")).status, PayStatus::not_ready);
  process.meet_cluster();
  EXPECT_EQ(process.pay(request_of("key")).status, PayStatus::not_admitted);
  world.admit(0);
  process.run_for(2s);
  EXPECT_EQ(process.pay(request_of("key")).result.id, 1U);
  world.revoke(0);
  EXPECT_EQ(process.pay(request_of("next")).status, PayStatus::not_admitted);
  const Reply at_once = process.begin(request_of("next"));
  EXPECT_EQ(at_once->value_or(PayAnswer{}).status, PayStatus::not_admitted);
}

TEST(Paying, AWithheldResultDoesNotUndoANewAdmission) {
  Rig rig(large_ring);
  const Reply early = rig.process.begin(request_of("early"), 5min);
  rig.process.run_for(500us);
  rig.process.cut_off_until = rig.world.scheduler.now() + 5s;
  rig.process.run_for(10ms);
  ASSERT_EQ(rig.world.last_id(), 1U);
  rig.process.cut_off_until = {};
  rig.world.revoke(0);
  rig.world.admit(0);
  EXPECT_EQ(rig.process.pay(request_of("key")).status, PayStatus::unknown);
  rig.process.run_for(6s);
  EXPECT_EQ(rig.process.pay(request_of("key")).result.id, 2U);
  EXPECT_EQ(rig.process.pay(request_of("early")).result.id, 1U);
}

TEST(Paying, AnotherMembersBookIsRefusedAndASiblingsIsNot) {
  PayerWorld world(large_ring);
  MemoryFiles files;
  for (const auto& [signer, status] : {std::pair{1U, PayStatus::wrong_book}, {3U, PayStatus::decided}}) {
    PayerProcess process(world, &files, {.signer = signer});
    process.meet_cluster();
    EXPECT_EQ(process.pay(request_of("key")).status, status);
  }
}

TEST(Paying, BadAndExcessRequestsAreRefusedAtOnceAndUseNoKey) {
  ProcessOptions options;
  options.payer.max_operations = 3;
  Rig rig(large_ring, options);
  const CallOperation wordy = MakeTransfer{0, 1, 1, {}, {.remittance = std::string(140, 'x')}};
  const CallOperation bad_text = MakeTransfer{0, 1, 1, {}, {.end_to_end_id = "\n"}};
  for (const auto& operations : {std::vector<CallOperation>{}, std::vector(1001, transfer_of(1)),
                                 std::vector(400, wordy), std::vector(1, bad_text)}) {
    EXPECT_EQ(rig.process.pay({"key", false, operations}).status, PayStatus::malformed);
    EXPECT_EQ(rig.process.pay({"", false, {MakeTransfer{0, 1, 1}}}).status, PayStatus::malformed);
  }
  const Reply batch = rig.process.begin({"batch", false, std::vector(3, transfer_of(1))});
  EXPECT_EQ(rig.process.pay(request_of("key")).status, PayStatus::busy);
  rig.process.wait_for(batch);
  EXPECT_EQ(rig.process.pay(request_of("key")).result.id, 4U);
}

TEST(Paying, ACallThatWaitedInLineForLongerThanTheRingLastsIsSentOnce) {
  Rig rig(0);
  rig.process.max_in_flight = 1;
  std::vector<Reply> replies(10);
  for (std::size_t key = 0; key < replies.size(); ++key)
    replies[key] = rig.process.begin({std::to_string(key), false, std::vector(600, transfer_of(1))});
  for (const Reply& reply : replies) EXPECT_EQ(rig.process.wait_for(reply).status, PayStatus::decided);
  EXPECT_EQ(rig.process.commands, replies.size());
}

TEST(Paying, ACacheInMemoryForgetsOldKeysAndReadsThemAgainOnNeed) {
  PayerWorld world(0);
  world.fill(3);
  PayerProcess process(world, nullptr, only_new_keys());
  process.meet_cluster();
  std::vector<PayRequest> requests;
  for (u64 number = 0; number < 60; ++number) {
    requests.push_back(request_of(uuid_v7(world.scheduler.now(), number)));
    ASSERT_EQ(process.pay(requests.back()).result.id, number + 4);
    process.run_for(10s);
  }
  EXPECT_EQ(process.pages, 0U);
  EXPECT_GT(process.payer.cache()->begin(), 40U);

  requests[0].told_id = 4;
  EXPECT_EQ(process.pay(requests[0]).result.id, 4U);
  EXPECT_EQ(process.entries, 1U);
  requests[1].told_id = 4;
  EXPECT_EQ(process.pay(requests[1]).status, PayStatus::unknown);
  requests[1].told_id = 1000;
  EXPECT_EQ(process.pay(requests[1]).result.id, 5U);
  EXPECT_EQ(process.pay(requests[2]).result.id, 6U);
  EXPECT_EQ(world.last_id(), 63U);
}

TEST(FindingACall, NeedsOnlyTheStartOfItsDigestAndDeniesNoneUntilAllIsRead) {
  PayerWorld world(0);
  world.fill(2500);
  MemoryFiles files;
  ProcessOptions options;
  options.payer.reach = max_key_lead;
  options.payer.files.max_table_keys = 300;
  world.scheduler.run_for(1h);
  PayerProcess process(world, &files, options);
  process.meet_cluster();
  const auto find = [&](const std::string& key) {
    std::optional<ReadReply<RecordedCall>> found;
    const KeyDigest digest = key_digest(TestLedger::ledger_id, test_book, key);
    process.payer.find(std::bit_cast<std::array<KeyPrefix, 2>>(digest)[0], process.runtime.now() + 5s,
                       [&](auto reply) { found = std::move(reply); });
    process.run_for(6s);
    return found.value().map([](const RecordedCall& call) { return call.result.id; });
  };
  EXPECT_EQ(find("filler-7"), 7U);
  EXPECT_EQ(find("filler-1234"), 1234U);
  EXPECT_EQ(find("elsewhere"), tl::unexpected(ReadError::not_found));
  world.pay_directly("elsewhere", {transfer_of(1), transfer_of(2)});
  EXPECT_EQ(find("elsewhere"), 2501U);
}

TEST(DatedKeys, OneThatIsMadeHereHasItsDate) {
  const Time date{1'800'000'000'123ms};
  EXPECT_EQ(dated_key(date + 999us, {~u64{0}, ~u64{0}}), "01a3185c-507b-7fff-bfff-ffffffffffff");
  EXPECT_EQ(date_of_key(dated_key(date, {0, 0})), date);
}

TEST(DatedKeys, ANewPayerPaysThemLongBeforeItHasReadTheBook) {
  PayerWorld world(0);
  world.fill(5000);
  world.scheduler.run_for(1h);
  const std::string paid = uuid_v7(world.scheduler.now() + 59s, 1);
  const CallResult first = world.pay_directly(paid, {transfer_of(1)});
  world.scheduler.run_for(10s);
  MemoryFiles files;
  PayerProcess process(world, &files);
  process.meet_cluster();
  const Reply retry = process.begin(request_of(paid));
  const Reply text = process.begin(request_of("filler-1"), 8ms);
  EXPECT_EQ(process.wait_for(retry).result, first);
  EXPECT_FALSE(process.payer.is_warm());
  EXPECT_EQ(process.wait_for(text).status, PayStatus::not_ready);
  process.withholds_pages = true;
  EXPECT_EQ(process.pay(request_of(uuid_v7(world.scheduler.now(), 2))).result.id, 5002U);
}

TEST(DatedKeys, APayerThatHasReadNothingLooksAMinuteBeforeTheDate) {
  PayerWorld world(0);
  const std::string key = uuid_v7(world.scheduler.now() + 59s, 1);
  const CallResult first = world.pay_directly(key, {transfer_of(1)});
  world.scheduler.run_for(10s);
  MemoryFiles files;
  PayerProcess process(world, &files);
  process.meet_cluster();
  EXPECT_EQ(process.pay(request_of(key)).result, first);
}

TEST(DatedKeys, OneIsKnownAfterTheTimeWasSetBackAcrossItsDate) {
  for (const bool is_withheld : {false, true}) {
    Rig rig(0);
    PayerWorld& world = rig.world;
    const std::string key = uuid_v7(world.scheduler.now() + 5min, 1);
    world.ledger_skew = 5min;
    CallResult first = world.pay_directly(is_withheld ? "another" : key, {transfer_of(1)});
    world.ledger_skew = {};
    world.operate(SetTime{});
    if (is_withheld) first = world.pay_directly(key, {transfer_of(1)});
    world.fill(50);
    world.scheduler.run_for(5min);
    PayerProcess started_later(world, nullptr);
    started_later.meet_cluster();
    EXPECT_EQ(started_later.pay(request_of(key)).result, first);
    EXPECT_EQ(rig.process.pay(request_of(key)).result, first);
  }
}

TEST(DatedKeys, OneThatWasWithheldIsKnownThoughNoEntryHadTheWrongTime) {
  Rig rig(0);
  PayerWorld& world = rig.world;
  const std::string key = uuid_v7(world.scheduler.now() + 5min, 1);
  world.ledger_skew = 5min;
  rig.process.run_for(1min);
  world.ledger_skew = {};
  world.operate(SetTime{});
  const CallResult withheld = world.pay_directly(key, {transfer_of(1)});
  rig.process.run_for(5min);
  EXPECT_EQ(rig.process.pay(request_of(key)).result, withheld);
}

TEST(DatedKeys, APayerThatIsNeverIdleLearnsThatTheTimeWasSetBack) {
  Rig rig(4);
  PayerWorld& world = rig.world;
  const std::string key = uuid_v7(world.scheduler.now() + 5min, 1);
  world.ledger_skew = 5min;
  world.fill(1);
  world.ledger_skew = {};
  world.operate(SetTime{});
  const CallResult withheld = world.pay_directly(key, {transfer_of(1)});
  for (int call = 0; call < 60; ++call) {
    ASSERT_EQ(rig.process.pay(request_of(std::to_string(call))).status, PayStatus::decided);
    rig.process.run_for(5s);
  }
  EXPECT_EQ(rig.process.pay(request_of(key)).result, withheld);
}

TEST(DatedKeys, NoneIsPaidOverAMinuteEarlyByEitherClock) {
  for (const bool is_ledger_ahead : {false, true}) {
    Rig rig(0, {.skew = is_ledger_ahead ? 0h : 1h});
    rig.world.ledger_skew = is_ledger_ahead ? 1h : 0h;
    rig.process.run_for(1min);
    const PayRequest request = request_of(uuid_v7(rig.world.scheduler.now() + 62s, 1));
    EXPECT_EQ(rig.process.pay(request).status, PayStatus::dated_ahead);
    rig.process.run_for(3s);
    EXPECT_EQ(rig.process.pay(request).status, PayStatus::decided);
  }
}

}  // namespace
}  // namespace keelhold::fakes
