#include "audit/slices.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/entry.hpp"

namespace keelhold {
namespace {

// Of both formats, and of several lengths.
Bytes entry_at(Position position) {
  if (position < 20) return encode(JournalEntry{.id = position});
  return encode_entry(
      {.amount = position, .tail = tail::Transfer{{.remittance = std::string(position % 3, 'x')}}});
}

class Slices : public testing::Test {
 protected:
  static constexpr u64 width = 16;

  Slices() {
    for (u64 id = 0; id < 5 * width; ++id) tree_.append(entry_leaf(entry_at(id)));
  }

  JournalRun honest_run(Position start, u64 journal_size) const {
    JournalRun run{.start = start, .path = tree_.path(start, journal_size)};
    for (u64 id = start; id < std::min(start + width, journal_size); ++id) {
      std::ranges::copy(entry_at(id), std::back_inserter(run.entries));
    }
    return run;
  }

  Query::Finding examine(Position start, u64 journal_size, const FromDoor& reply) const {
    const BlockHeader header{.journal_size = journal_size, .journal_root = tree_.root(journal_size)};
    bool taken = false;
    const Query query = slice_query(world_.cluster(), header, start, [&](const HashedSlice& slice) {
      taken = true;
      EXPECT_EQ(slice.entries, honest_run(start, journal_size).entries);
    });
    const Query::Finding finding = query.examine(reply);
    EXPECT_EQ(taken, finding == Query::Finding::answered);
    return finding;
  }

  fakes::TestCluster world_;
  MerkleTree tree_;
};

TEST_F(Slices, EachIsProvedAtEverySizeOfTheJournal) {
  for (u64 size = 1; size <= tree_.size(); ++size) {
    for (Position start = 0; start < size; start += width) {
      ASSERT_EQ(examine(start, size, honest_run(start, size)), Query::Finding::answered)
          << start << " of " << size;
    }
  }
}

TEST_F(Slices, ADoorThatChangesAnyByteIsFoundOut) {
  for (const Position start : {16U, 64U}) {
    JournalRun run = honest_run(start, 70);
    for (u8& byte : run.entries) {
      byte ^= 1;
      ASSERT_EQ(examine(start, 70, run), Query::Finding::lie);
      byte ^= 1;
    }
  }
}

TEST_F(Slices, TheirRootsAddUpToTheTreeOfAnySize) {
  SliceRoots roots;
  for (u64 size = 0; size < tree_.size(); ++size) {
    EXPECT_EQ(roots.root(), tree_.root(size));
    EXPECT_EQ(roots.root(tree_.leaf(size)), tree_.root(size + 1));
    roots.append(tree_.leaf(size));
  }
}

TEST_F(Slices, OtherAnswersAreLiesAndNoAnswerIsNot) {
  JournalRun padded = honest_run(16, 70);
  padded.entries.push_back(0);
  EXPECT_EQ(examine(16, 70, padded), Query::Finding::lie);
  EXPECT_EQ(examine(16, 70, honest_run(32, 70)), Query::Finding::lie);
  EXPECT_EQ(examine(64, 70, honest_run(64, 69)), Query::Finding::lie);
  EXPECT_EQ(examine(16, 70, JournalRun{.entries = honest_run(16, 70).entries}), Query::Finding::lie);
  EXPECT_EQ(examine(16, 70, Entries{}), Query::Finding::lie);
  EXPECT_EQ(examine(16, 70, JournalRun{}), Query::Finding::not_here);
}

}  // namespace
}  // namespace keelhold
