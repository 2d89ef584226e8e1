#include <gtest/gtest.h>

#include <numeric>

#include <ranges>

#include "bench/answers.hpp"
#include "bench/assignment.hpp"
#include "bench/board.hpp"
#include "bench/row_queue.hpp"
#include "bench/sent_log.hpp"
#include "bench/workload.hpp"

namespace keelhold::bench {
namespace {

constexpr Opening opening{.accounts = 1000, .gateways = 100, .institutions = 4, .balance = 5000};

TEST(Workload, OffersExactlyTheRateAsAValidUnevenTrace) {
  for (const u64 batch : {1, 7}) {
    Workload workload(opening, {.rate = 20'000, .seconds = 2, .batch = batch}, 1);
    std::map<Op, u64> ops;
    std::vector<u64> transfers(opening.gateways);
    u64 rows = 0;
    u64 last_us = 0;
    for (auto chunk = *workload.next_chunk(); !chunk.empty(); chunk = *workload.next_chunk()) {
      for (const Row& row : chunk) {
        ASSERT_GE(row.at_us, std::exchange(last_us, row.at_us));
        ASSERT_TRUE(row.op != Op::resend || (row.a >= 1 && row.a <= transfers[row.gateway]));
        if (row.op == Op::transfer) ++transfers[row.gateway];
        ++ops[row.op];
        ++rows;
      }
    }
    EXPECT_EQ(rows, 40'000U);
    EXPECT_NEAR(last_us, 1'999'000, 1000);
    EXPECT_EQ(ops.size(), op_names.size());
    EXPECT_GT(std::ranges::max(transfers), 5 * rows / opening.gateways);
  }
}

std::vector<Row> rows_of(const Load& load) {
  Workload workload(opening, load, 1);
  std::vector<Row> rows;
  for (auto chunk = *workload.next_chunk(); !chunk.empty(); chunk = *workload.next_chunk())
    rows.insert(rows.end(), chunk.begin(), chunk.end());
  EXPECT_TRUE(std::ranges::is_sorted(rows, {}, &Row::at_us));
  return rows;
}

Traffic traffic_named(std::string_view name) {
  return *std::ranges::find(all_traffic, name, &Traffic::name);
}

TEST(Workload, AFewLargeGatewaysSendOverHalf) {
  std::vector<u64> sent(opening.gateways);
  for (const Row& row : rows_of({.rate = 10'000, .seconds = 1, .traffic = traffic_named("few-large")}))
    ++sent[row.gateway];
  std::ranges::sort(sent, std::greater{});
  EXPECT_GT(std::reduce(sent.begin(), sent.begin() + 12), 5000U);
}

TEST(Workload, AWaveClimbsToTwiceTheRateAndFalls) {
  std::array<double, 11> by_second{};
  for (const Row& row : rows_of({.rate = 1000, .seconds = 10, .traffic = traffic_named("wave")}))
    ++by_second.at(row.at_us / 1'000'000);
  EXPECT_NEAR(by_second[0], 200, 5);
  EXPECT_NEAR(by_second[4], 1800, 5);
  EXPECT_NEAR(by_second[9], 200, 5);
}

TEST(Workload, APayoutComesOnTopFromOneMember) {
  const std::vector<Row> rows = rows_of({.rate = 1000, .seconds = 2, .payout_rate = 50'000});
  EXPECT_EQ(rows.size(), 102'000U);
  EXPECT_GT(std::ranges::count(rows, 0U, [](const Row& row) { return row.gateway % opening.institutions; }),
            100'000);
}

TEST(Histogram, APercentileIsNeverLowAndBarelyHigh) {
  for (u64 value = 0; value < u64{1} << 39; value += value / 7 + 1) {
    Histogram one;
    one.add(value);
    ASSERT_GE(one.percentile(0.5), value);
    ASSERT_LE(one.percentile(0.5), value + value / 64);
  }
  Histogram hundred;
  for (u64 value = 1; value <= 100; ++value) hundred.add(value);
  EXPECT_EQ(hundred.percentile(0.5), 50U);
  EXPECT_EQ(hundred.percentile(0.99), 99U);
  EXPECT_EQ(Histogram::bucket_of(~u64{0}), Histogram::buckets - 1);
}

TEST(Histogram, ASmallOneLosesNothingAsItGrows) {
  SmallHistogram small;
  Histogram plain;
  for (u64 value = 1; value <= 3000; ++value) {
    small.add_to_bucket(Histogram::bucket_of(value), value % 3);
    plain.add_to_bucket(Histogram::bucket_of(value), value % 3);
  }
  EXPECT_EQ(small.whole().count(), plain.count());
  for (const double share : {0.1, 0.5, 0.99})
    EXPECT_EQ(small.whole().percentile(share), plain.percentile(share));
}

TEST(SentLog, FindsATransferOfAnyDepth) {
  SentLog log = SentLog::create(testing::TempDir(), 3).value();
  for (u64 sent = 0; sent < 3000; ++sent) ASSERT_TRUE(log.append(sent % 3, {.amount = sent}));
  for (u64 sent = 0; sent < 3000; ++sent) ASSERT_EQ(log.read(sent % 3, sent / 3, 1)->front().amount, sent);
  for (const u64 index : {70, 999})
    ASSERT_TRUE(log.replace(1, index, {.amount = 3 * index + 1, .id = index}));
  const std::vector<Sent> call = log.read(1, 5, 995).value();
  for (u64 index = 5; index < 1000; ++index) {
    ASSERT_EQ(call[index - 5].amount, 3 * index + 1);
    ASSERT_EQ(call[index - 5].id, index == 70 || index == 999 ? index : 0);
  }
  EXPECT_EQ(log.size(2), 1000U);
}

TEST(Board, AGapCountsOnlyWhileSomeDriversRowWaits) {
  const auto board = Board::create(2).value();
  board->tallies()[0].oldest_waiting_us = 5000;
  board->on_answer(5010);
  EXPECT_EQ(board->longest_gap_us, 10U);
  board->tallies()[0].oldest_waiting_us = 5900;
  board->tallies()[1].oldest_waiting_us = 4000;
  board->on_answer(6000);
  EXPECT_EQ(board->longest_gap_us, 990U);
}

TEST(Assignment, NoDriverServesTwoMembers) {
  constexpr Opening members{.accounts = 1000, .gateways = 6000, .institutions = 40};
  for (const Part part : {Part{0, 1}, Part{1, 3}, Part{3, 4}}) {
    const Assignment assignment(members, part, {16, 2, 4, 1000});
    std::vector<std::size_t> files(assignment.processes);
    for (GatewayId gateway = 0; gateway < members.gateways; ++gateway) {
      const auto& place = assignment.places[gateway];
      ASSERT_EQ(place.has_value(), part.has(gateway));
      if (!place) continue;
      EXPECT_EQ(assignment.gateways[place->driver][place->index], gateway);
      EXPECT_EQ(assignment.members[place->driver], gateway % members.institutions);
      files[assignment.process_of(place->driver)] += 4;
    }
    EXPECT_LE(std::ranges::max(files), 1000U);
  }
}

TEST(RowQueue, TakesAnyNumberOfRowsWhileNobodyReads) {
  auto [writer, reader] = make_row_queue().value();
  constexpr u64 count = 100'000;
  for (u64 at_us = 0; at_us < count; ++at_us) ASSERT_TRUE(writer.write(std::array{Row{at_us}}));
  writer = {{}, {}};
  std::deque<Row> rows;
  while (!reader.is_closed()) ASSERT_TRUE(reader.on_readable());
  while (!reader.has_ended()) ASSERT_TRUE(reader.read(rows));
  EXPECT_TRUE(std::ranges::equal(rows, std::views::iota(u64{0}, count), {}, &Row::at_us));
}

TEST(StageTable, TheSlowestTransfersShowWhereTheyWaited) {
  const auto table = std::make_unique<StageTable>();
  const auto add = [&](Duration propose, Duration lock_sync, u64 transfers) {
    Trace trace;
    trace[Stage::propose] = propose;
    trace[Stage::lock_sync] = lock_sync;
    table->add(10, trace, transfers);
  };
  add(2ms, 1ms, 980);
  add(9ms, 1ms, 15);
  add(1ms, 41ms, 5);
  const std::vector<StageSummary> stages = table->summarise();
  const auto of = [&](std::string_view name) {
    return *std::ranges::find(stages, name, &StageSummary::name);
  };
  EXPECT_DOUBLE_EQ(of("bench_lag").slowest_mean_us, 10);
  EXPECT_DOUBLE_EQ(of("propose").slowest_mean_us, 5000);
  EXPECT_DOUBLE_EQ(of("lock_sync").slowest_mean_us, 21'000);
  EXPECT_DOUBLE_EQ(of("lock_sync").mean_us, 1200);
  EXPECT_NEAR(of("lock_sync").p99_us, 1000, 16);
  EXPECT_NEAR(of("propose").p50_us, 2000, 32);
}

TEST(Answers, WhatCannotBeRightIsCaught) {
  const Row paid{.a = 4, .b = 5, .amount = 10};
  const Decision right{1, 7, Verdict::ok};
  EXPECT_TRUE(check(opening, paid, {7, 7}, right));
  EXPECT_FALSE(check(opening, {.gateway = 1, .a = 4, .b = 5, .amount = 10}, {}, right))
      << "another institution's account";
  EXPECT_FALSE(check(opening, paid, {.journal_at_least = 8}, right));
  EXPECT_FALSE(check(opening, paid, {.first_verdict = 6}, right));
  const Row read{.op = Op::balance, .a = 4};
  EXPECT_TRUE(check(opening, read, {7}, AccountReply{.position = 7}));
  EXPECT_FALSE(check(opening, read, {8}, AccountReply{.position = 7})) << "older than its own write";
}

TEST(Answers, AreRecordedInTheAgreedColumns) {
  const AccountReply read{.balance = 42, .lines = {{9}, {3}}};
  const AccountReply balance{.balance = 42};
  fmt::memory_buffer record;
  append_line(record, {{1, 2, Op::transfer, 3, 4, 5}, 6, 7, 8, Verdict::insufficient_funds, 9});
  append_line(record, {{1, 2, Op::resend, 3, 4, 5}, 6, 7});
  append_line(record, {{1, 2, Op::balance, 3}, 0, 7, 8, Verdict::ok, 10, &balance});
  append_line(record, {{1, 2, Op::balance, 3}, 0, 7, 8, Verdict::forbidden, 10, &balance});
  append_line(record, {{1, 2, Op::statement, 3, 2}, 0, 7, 8, Verdict::ok, 10, &read});
  EXPECT_EQ(fmt::to_string(record),
            "1,7,8,2,transfer,6,3,4,5,insufficient_funds,9,\n"
            "1,7,,2,resend,6,3,4,5,unknown,,\n"
            "1,7,8,2,balance,0,3,0,0,ok,10,42\n"
            "1,7,8,2,balance,0,3,0,0,forbidden,10,\n"
            "1,7,8,2,statement,0,3,2,0,ok,10,9;3\n");
}

}  // namespace
}  // namespace keelhold::bench
