// What members experience at one door, beside thieves, payrolls, storms and overloads. A door's part of the
// peak is 7,500 transfers a second. The figures go to --gtest_output=json.

#include <gtest/gtest.h>

#include "protocol/limits.hpp"
#include "unit/door/busy_door.hpp"

namespace keelhold {
namespace {

constexpr u64 peak = 7500;
constexpr u64 capacity = 30'000;
constexpr std::size_t file = limits::operations_per_request;

struct Fairness : testing::Test, BusyDoor {
  static Duration noted(const std::string& name, Duration duration) {
    RecordProperty(name, fmt::format("{:.1f} ms", static_cast<double>(duration.count()) / 1000));
    return duration;
  }

  // One of member 0's keys, but never its first.
  GatewayId thief(u64 keys = gateways_per_member - 1) { return gateway_of(0, 1 + runtime.random() % keys); }

  // The others' p99, from half a second into the flood. The robbed member's honest gateway is served too.
  Duration beside(u64 per_second, const std::function<void()>& mischief) {
    repeat(per_second, 2500ms, mischief);
    spread_load(peak, 500ms, onset);
    settle(500ms);
    spread_load(peak, 2s, others);
    repeat(20, 2s, [&] { submit(transfers(gateway_of(0, 0), 1), robbed); });
    settle(2500ms);
    noted("onset", onset.p99());
    EXPECT_LT(noted("robbed", robbed.p99()), 250ms);
    return noted("others", others.p99());
  }

  // Keeps as many files in flight as the window of ids allows.
  Duration payroll(u64 files) {
    const Time start = scheduler.now();
    u64 left = files;
    Tally tally;
    std::function<void()> next = [&] {
      if (left == 0) return;
      --left;
      submit(transfers(gateway_of(0, 0), file), tally, next);
    };
    constexpr u64 max_in_flight = 8192;
    for (u64 count = 0; count < max_in_flight / file; ++count) next();
    EXPECT_TRUE(scheduler.run_until([&] { return tally.settled == files * file; }, 60s));
    settle(1ms);  // the last answers call `next`
    return noted("payroll", tally.last_answer - start);
  }

  Tally onset;
  Tally others;
  Tally robbed;
};

// A gateway moves a large request away from a hostile door only once it has waited twice what this one tells.
TEST_F(Fairness, OthersAreNotToldOfAThiefsWait) {
  Tally stolen;
  repeat(1000, 4s, [&] { submit(transfers(thief(), file), stolen); });
  spread_load(peak, 4s, others);
  Duration told{};
  for (int step = 0; step < 40; ++step) {
    settle(100ms);
    told = std::max(told, wait_told_to(gateway_of(1, 0)));
  }
  EXPECT_GT(noted("flooder", wait_told_to(gateway_of(0, 0))), 500ms);
  EXPECT_LT(noted("told", told), 300ms);  // a door looks at its requests five times a second
}

TEST_F(Fairness, NobodyIsRefusedOrKeptWaitingAtPeak) {
  EXPECT_LT(beside(0, [] {}), 10ms);
  EXPECT_TRUE(refusals.empty());
}

TEST_F(Fairness, StolenKeysSendSingleTransfers) {
  EXPECT_LT(beside(40'000,
                   [&] {
                     const GatewayId key = thief();
                     send_raw(key, Submit{transfers(key, 1)});
                   }),
            25ms);
}

TEST_F(Fairness, StolenKeysSendTransfersWithoutTags) {
  EXPECT_LT(beside(20'000,
                   [&] {
                     GatewayRequest request = transfers(thief(), 1);
                     request.tags.clear();
                     send_raw(request.command.gateway, Submit{request});
                   }),
            25ms);
}

// A door cannot tell, so it charges too little for these.
TEST_F(Fairness, StolenKeysSendTransfersWithFalseTags) {
  const auto send_one = [&] {
    GatewayRequest request = transfers(thief(), 1);
    request.tags[0][0] = 1;
    send_raw(request.command.gateway, Submit{request});
  };
  EXPECT_LT(beside(20'000, send_one), 25ms);
}

TEST_F(Fairness, StrangersProbe) {
  EXPECT_LT(beside(50'000, [&] { send_raw(gateway_of(members, runtime.random()), Probe{}); }), 25ms);
}

TEST_F(Fairness, StolenKeysSendFiles) {
  EXPECT_LT(beside(600,
                   [&] {
                     const GatewayId key = thief();
                     send_raw(key, Submit{transfers(key, file)});
                   }),
            25ms);
}

TEST_F(Fairness, StolenKeysProbeAndNeverNameTheirGateway) {
  EXPECT_LT(beside(50'000, [&] { send_raw(thief(), Probe{}); }), 25ms);
}

TEST_F(Fairness, StolenKeysSendSomeOfEverything) {
  EXPECT_LT(beside(30'000,
                   [&] {
                     const GatewayId key = thief();
                     const u64 draw = runtime.random() % 100;
                     if (draw < 2) return reconnect(key);
                     if (draw < 40) return send_raw(key, FindVerdict{.gateway = key});
                     send_raw(key, Submit{transfers(key, draw == 99 ? file : 1)});
                   }),
            25ms);
}

TEST_F(Fairness, MoreKeysBuyNoMore) {
  const auto read_from = [&](u64 keys) {
    spread_load(peak / 10, 3s, others);
    repeat(30'000, 3s, [&] { send_raw(thief(keys), Probe{}); });
    settle(1s);
    const u64 before = messages_read;
    settle(2s);
    const u64 read = messages_read - before;
    settle(10s);
    return read;
  };
  const u64 from_one = read_from(1);
  EXPECT_LT(read_from(149), from_one * 5 / 4);
}

TEST_F(Fairness, AnOperatorsKeyHasFiftyReadsASecondExecuted) {
  const CallerId caller = call(keys.operator_key(0));
  repeat(1000, 4s, [&] {
    door.on_caller_message(caller, Submit{ledger_read(draw_nonce(runtime))});
    runtime.wake();
  });
  settle(4s);
  // In the model every request makes an entry. A second's worth may come at once.
  EXPECT_GT(header.journal_size, 50U);
  EXPECT_LT(header.journal_size, 5 * 50U + 5);
}

TEST_F(Fairness, APayrollHasAnIdleDoorToItself) {
  // Three files for each round trip of 18.4 ms.
  EXPECT_LT(payroll(300), 1850ms);
}

TEST_F(Fairness, APayrollKeepsADistantClusterBusy) {
  round_trip = 60ms;
  deliver(member(own_seat), ClusterNews{.quorum_delay = 20ms});
  // Three files for each round trip would take over 6 s.
  EXPECT_LT(payroll(300), 4s);
}

TEST_F(Fairness, APayrollTakesWhatOthersLeave) {
  spread_load(1250, 3s, others);
  EXPECT_LT(payroll(300), 2200ms);
  settle(3s);
  EXPECT_LT(noted("others", others.p99()), 25ms);
}

TEST_F(Fairness, OneMemberMayMakeMostOfThePeak) {
  for (const Duration distance : {6ms, 60ms}) {
    round_trip = distance;
    deliver(member(own_seat), ClusterNews{.quorum_delay = distance / 3});
    Tally busiest;
    spread_load(peak / 10, 2s, others);
    repeat(peak * 9 / 10, 2s, [&] { submit(transfers(thief(), 1), busiest); });
    settle(10s);
    EXPECT_LT(noted(fmt::format("busiest_{}", distance.count() / 1000), busiest.p99()), 2 * distance);
  }
}

TEST_F(Fairness, AnOverloadSettlesAtCapacityAndClearsUnaided) {
  const Time start = scheduler.now();
  spread_load(2 * capacity, 3s, others, 0);
  settle(3s);
  RecordProperty("settled_per_second", static_cast<int>(others.settled / 3));
  EXPECT_GT(others.settled / 3, capacity * 8 / 10);
  ASSERT_TRUE(scheduler.run_until([&] { return others.settled == others.sent; }, 10s));
  EXPECT_LT(noted("cleared", scheduler.now() - start), 6s * 10 / 8);
  Tally afterwards;
  spread_load(peak, 500ms, afterwards, 0);
  settle(1s);
  EXPECT_LT(noted("afterwards", afterwards.p99()), 10ms);
}

// A socket's buffer is delivered even when the door has just stopped reading it.
TEST_F(Fairness, ARefusedRequestIsToldWhenItWillBeTaken) {
  const CallerId caller = gateway_of(0, 0) + 1;
  while (refusals.empty()) door.on_caller_message(caller, Submit{transfers(gateway_of(0, 0), file)});
  EXPECT_GT(refusals[0].retry_after, 100ms);
  EXPECT_LE(refusals[0].retry_after, 1s);
  settle(refusals[0].retry_after);
  door.on_caller_message(caller, Submit{transfers(gateway_of(0, 0), file)});
  EXPECT_EQ(refusals.size(), 1U);
}

}  // namespace
}  // namespace keelhold
