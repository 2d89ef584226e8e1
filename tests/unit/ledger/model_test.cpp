#include <gtest/gtest.h>

#include <set>

#include "ledger/ledger.hpp"
#include "unit/ledger/naive_ledger.hpp"
#include "unit/ledger/random_orders.hpp"

namespace keelhold {
namespace {

void take_sealed(Ledger& ledger, Bytes& history) {
  for (const SealedSegment& segment : ledger.journal().take_sealed()) {
    EXPECT_EQ(segment.number * segment.entries->size(), history.size());
    EXPECT_EQ(segment.root, tree_of(*segment.entries).root());
    history.insert(history.end(), segment.entries->begin(), segment.entries->end());
  }
}

void compare_with_the_naive_ledger(u64 seed, std::set<std::pair<EntryKind, Outcome>>& seen) {
  const fakes::TestCluster world;
  const Opening& opening = world.cluster().genesis().opening;
  Ledger ledger = Ledger::open(world.cluster(), world.gateway_keys());
  NaiveLedger naive(opening, world.gateway_keys());
  RandomOrders orders(seed, opening);
  MerkleTree every_entry;
  Bytes history;
  Bytes naive_history;
  for (int step = 0; step < 400; ++step) {
    const Time time{Duration(step)};
    if (step % 8 == 7) {
      const OperatorOrder order = orders.from_operators();
      ASSERT_EQ(ledger.execute(order, time), naive.execute(order, time)) << "step " << step;
    } else {
      const GatewayOrder order = orders.from_gateway();
      ASSERT_EQ(ledger.execute(order, time), naive.execute(order, time)) << "step " << step;
    }
    while (every_entry.size() < naive.journal().size()) {
      const JournalEntry& entry = naive.journal()[every_entry.size()];
      seen.emplace(entry.kind, entry.outcome);
      append_encoded(naive_history, entry);
      every_entry.append(digest_of(entry));
    }
    ASSERT_EQ(ledger.journal().root(), every_entry.root()) << "step " << step;
    take_sealed(ledger, history);
    if (step % 37 == 0) ledger = Ledger::restore(world.cluster(), ledger.snapshot()).value();
  }
  const ByteView tail = ledger.journal().tail_entries();
  history.insert(history.end(), tail.begin(), tail.end());
  EXPECT_EQ(history, naive_history);
}

TEST(LedgerModel, AgreesWithTheNaiveLedgerOnEveryResultEntryAndRoot) {
  std::set<std::pair<EntryKind, Outcome>> seen;
  for (u64 seed = 0; seed < 100; ++seed) {
    ASSERT_NO_FATAL_FAILURE(compare_with_the_naive_ledger(seed, seen)) << "seed " << seed;
  }
  // Four verdicts, void ids, and four operators' actions with two outcomes each.
  EXPECT_EQ(seen.size(), 13U);
}

}  // namespace
}  // namespace keelhold
