#include "disaster/reenactment.hpp"

#include <gtest/gtest.h>

#include "audit/any_entry.hpp"
#include "fakes/test_cluster.hpp"
#include "ledger/random_commands.hpp"

namespace keelhold {
namespace {

class Reenactments : public testing::Test {
 protected:
  Reenactment reenact(const fakes::TestLedger& test, u64 size) const {
    Reenactment reenactment(world.cluster(), keys, test.state().counters().format1_ended);
    for (const Bytes& entry : std::span(test.journal()).first(size)) EXPECT_TRUE(reenactment.add(entry));
    return reenactment;
  }

  const fakes::LedgerShape shape{.ring = 3};
  const fakes::TestCluster world{
      {.opening = shape.opening, .remembered_calls = shape.ring, .opening_version = shape.version}};
  const std::vector<PublicKey> keys = [this] {
    std::vector<PublicKey> all;
    while (all.size() < shape.opening.gateways)
      all.push_back(fakes::TestLedger::public_key(static_cast<GatewayId>(all.size())));
    return all;
  }();
};

TEST_F(Reenactments, GiveTheLedgersOwnState) {
  for (u64 seed = 0; seed < 20; ++seed) {
    fakes::TestLedger test(shape);
    fakes::RandomCommands commands(test, seed);
    for (int step = 0; step < 500; ++step) commands.step();
    Reenactment reenactment = reenact(test, test.journal().size());
    ASSERT_TRUE(reenactment.end_block());
    Ledger ledger = std::move(reenactment).finish().value();
    EXPECT_EQ(ledger.journal().root(), test.journal_root());
    EXPECT_EQ(encode(ledger.state().counters()), encode(test.state().counters()));
    EXPECT_EQ(encode(ledger.state().members()), encode(test.state().members()));
  }
}

// A store's last segment ends anywhere.
TEST_F(Reenactments, EndAtTheLastWholeCallClosingOrRunOfExpiries) {
  fakes::TestLedger test(shape);
  test.call(0, test.call_of(0, std::vector<CallOperation>(3, PlaceHold{{0, 1, 1}, 1})));
  test.clerk(CloseWindow{1});
  test.block(1s);
  test.call(0, MakeTransfer{0, 1, 1});
  const std::vector<u64> kept{0, 0, 0, 3, 3, 3, 3, 7, 7, 7, 7, 11};
  ASSERT_EQ(test.journal().size() + 1, kept.size());
  for (u64 size = 0; size < kept.size(); ++size) {
    Ledger ledger = reenact(test, size).finish().value();
    EXPECT_EQ(ledger.journal().size(), kept[size]);
    ledger.clearing().skip_lost_numbers(test.time(), test.time());
    ledger.clearing().begin_block(test.time(), test.time(), {});
    ledger.append_written();
    Replay audit(shape.opening, shape.ring);
    for (const SealedSegment& segment : ledger.journal().take_sealed()) {
      for (const ByteView entry : split_entries(*segment.entries)) ASSERT_TRUE(audit.apply(entry)) << size;
    }
    for (const ByteView entry : split_entries(ledger.journal().tail_entries()))
      ASSERT_TRUE(audit.apply(entry)) << size;
    EXPECT_TRUE(audit.check_end());
  }
}

TEST_F(Reenactments, DoNotTakeANewLedgerForAnUpgradedOne) {
  fakes::TestLedger test(shape);
  test.call(0, MakeTransfer{0, 1, 1});
  Reenactment without_checkpoint(world.cluster(), keys);
  ASSERT_TRUE(without_checkpoint.add(test.journal().front()));
  EXPECT_EQ(std::move(without_checkpoint).finish().value().state().counters().format1_ended, Time{});
}

TEST_F(Reenactments, RefuseABlockThatEndsWithinACall) {
  fakes::TestLedger test(shape);
  test.call(0, test.call_of(0, {CancelKey{}, CancelKey{}}));
  EXPECT_FALSE(reenact(test, 1).end_block());
}

TEST_F(Reenactments, HoldFormat1ToItsRulesAndToItsPlace) {
  fakes::TestLedger test(shape);
  test.call(1, CancelKey{});
  const JournalEntry paid{.id = 1, .credit = 1, .amount = 1000, .time = test.time()};
  EXPECT_TRUE(reenact(test, 0).add(encode(paid)));
  EXPECT_FALSE(reenact(test, 1).add(encode(paid)));
  EXPECT_FALSE(reenact(test, 0).add(encode(JournalEntry{.id = 1, .credit = 1, .amount = 1001})));
}

}  // namespace
}  // namespace keelhold
