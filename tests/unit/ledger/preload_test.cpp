#include "ledger/preload.hpp"

#include <gtest/gtest.h>

#include <map>

#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

class Preload : public testing::Test {
 protected:
  static SegmentSink keep_in(std::vector<SealedSegment>& segments) {
    return [&](const SealedSegment& segment) {
      segments.push_back(segment);
      return Expected<>{};
    };
  }

  Expected<Ledger> preload(unsigned threads, const SegmentSink& sink) const {
    return preload_history(world_.cluster(), world_.gateway_keys(), plan_, threads, sink);
  }

  fakes::TestCluster world_{
      {.opening = {.accounts = 1001, .gateways = 10, .institutions = 4, .balance = 100'000},
       .segment_bits = 8}};
  HistoryPlan plan_{.seed = 7, .segments = 40, .ends = fakes::start_of_time};
};

TEST_F(Preload, OnlyTheHistoryOfTheGenesisFilePassesForIt) {
  std::vector<SealedSegment> segments;
  ASSERT_TRUE(preload(1, keep_in(segments)));
  for (const u64 seed : {plan_.seed, plan_.seed + 1}) {
    Genesis genesis = world_.cluster().genesis();
    genesis.invented = HistoryPlan{seed, plan_.segments, plan_.ends};
    const Cluster cluster = Cluster::from(genesis).value();
    InventedEntryCheck check(cluster);
    Position position = 0;
    for (const SealedSegment& segment : segments) {
      codec::Reader reader(*segment.entries);
      for (JournalEntry entry; reader.read(entry);) check.add(position++, encode(entry));
    }
    check.add(position, encode(JournalEntry{}));
    EXPECT_EQ(check.outcome().has_value(), seed == plan_.seed);
  }
}

TEST_F(Preload, GivesTheStateThatExecutingItsTransfersWould) {
  std::vector<SealedSegment> segments;
  Ledger preloaded = preload(3, keep_in(segments)).value();
  ASSERT_EQ(segments.size(), plan_.segments);

  const std::vector<PublicKey> keys = world_.gateway_keys();
  Ledger executed = Ledger::open(world_.cluster(), keys);
  std::map<Outcome, u64> outcomes;
  MerkleTree tree;
  for (const SealedSegment& segment : segments) {
    codec::Reader reader(*segment.entries);
    for (JournalEntry entry; reader.read(entry);) {
      ASSERT_LE(entry.time, plan_.ends);
      ++outcomes[entry.outcome];
      const MakeTransfer transfer{entry.debit, entry.credit, entry.amount, entry.reference};
      const CommandBody body{.calls = {world_.call(entry.gateway, {transfer})}};
      GatewayResult result;
      executed.clearing().execute({.gateway = entry.gateway, .key = keys[entry.gateway]}, &body, {}, result);
      const Entry twin = decode_entry(executed.clearing().take_entries()).value();
      ASSERT_EQ(std::pair(twin.verdict, twin.first.id), std::pair(verdict_of(entry.outcome), entry.id));
      ASSERT_EQ(twin.first.previous, entry.previous_of_debit);
      ASSERT_EQ(twin.second.previous, entry.previous_of_credit);
      tree.append(digest_of(entry));
    }
  }
  EXPECT_EQ(preloaded.journal().root(), tree.root());
  for (AccountId account = 0; account < executed.state().accounts().size(); ++account)
    ASSERT_EQ(encode(preloaded.state().accounts()[account]), encode(executed.state().accounts()[account]));
  for (BookId book = 0; book < keys.size(); ++book)
    EXPECT_EQ(preloaded.state().books()[book].last_id, executed.state().books()[book].last_id);
  EXPECT_EQ(outcomes.size(), 4U);
  EXPECT_GT(outcomes[Outcome::ok], tree.size() * 9 / 10);
}

TEST_F(Preload, MakesTheSameSegmentsForAStoreAlone) {
  std::vector<SealedSegment> all;
  std::vector<SealedSegment> alone;
  ASSERT_TRUE(preload(1, keep_in(all)));
  ASSERT_TRUE(preload_segments(world_.cluster(), plan_, 4, keep_in(alone)));
  ASSERT_EQ(alone.size(), all.size());
  for (const SealedSegment& segment : alone) {
    EXPECT_EQ(*segment.entries, *all[segment.number].entries);
    EXPECT_EQ(segment.root, all[segment.number].root);
  }
}

TEST_F(Preload, StopsAtTheSinksFirstError) {
  int calls = 0;
  const auto ledger = preload(4, [&](const SealedSegment& /*segment*/) -> Expected<> {
    ++calls;
    return failure("the disk is full");
  });
  ASSERT_FALSE(ledger);
  EXPECT_EQ(ledger.error().message, "the disk is full");
  EXPECT_EQ(calls, 1);
}

}  // namespace
}  // namespace keelhold
