#include <gtest/gtest.h>

#include <thread>

#include "execution/state_machine.hpp"
#include "fakes/random.hpp"
#include "fakes/test_cluster.hpp"
#include "unit/sync/results.hpp"

namespace keelhold {
namespace {

// Blocks of every size follow each other, so each takes over parts that a longer or a shorter one has used.
TEST(BlockHashings, GiveEachBlockTheRootsOfItsResultsAndEntries) {
  fakes::TestCluster keys({.segment_bits = 8});
  Ledger ledger = Ledger::open(keys.cluster(), keys.gateway_keys());
  StateMachine state =
      StateMachine::restore(keys.cluster(), StateMachine::first_snapshot(keys.cluster(), ledger)).value();
  fakes::Random random(1);
  SideWork side;
  side.open();
  const std::jthread helper([&] { side.help(); });
  Bytes sealed;
  for (const u64 max_batch : {40, 0, 1, 3, 150, 10, 0, 40}) {
    std::vector<SharedBatch> batches;
    std::vector<Digest> requests_in_order;
    for (u8 lane = 0; lane < 8; ++lane) {
      std::vector<Request> requests;
      for (u64 count = lane % 3 == 0 ? 0 : random.between(0, max_batch); count > 0; --count) {
        const std::vector<CallOperation> operations(random.between(1, 30), MakeTransfer{0, 9, 1});
        requests_in_order.push_back(request_digest(requests.emplace_back(keys.request(0, operations))));
      }
      batches.push_back(
          make_batch({.lane = {static_cast<Seat>(lane / 2), static_cast<u8>(lane % 2)}}, requests));
    }
    const Execution execution = state.execute({{}, state.height() + 1, fakes::start_of_time}, batches, side);

    MerkleTree results;
    std::vector<Digest> answered;
    for (const Result& result : results_of(execution)) {
      results.append(digest_of(result));
      answered.push_back(result.request);
    }
    Journal& journal = state.ledger().journal();
    for (const SealedSegment& segment : journal.take_sealed())
      std::ranges::copy(*segment.entries, std::back_inserter(sealed));
    Bytes entries = sealed;
    std::ranges::copy(journal.tail_entries(), std::back_inserter(entries));
    EXPECT_EQ(answered, requests_in_order);
    EXPECT_EQ(state.chain().header.results_root, results.root());
    EXPECT_EQ(state.chain().header.journal_root, tree_of(entries).root());
    EXPECT_EQ(std::ssize(execution.lanes), std::ranges::count_if(batches, &Batch::size));
  }
  side.close();
  EXPECT_GT(state.chain().header.journal_size, 5000U);
}

}  // namespace
}  // namespace keelhold
