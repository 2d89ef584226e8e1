#include "protocol/consistency_check.hpp"

#include <gtest/gtest.h>

#include "base/merkle.hpp"
#include "protocol/entry_format.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {
namespace {

class Consistency : public testing::Test {
 protected:
  Consistency() {
    for (u64 position = 0; position < longest; ++position) tree.append(entry_leaf(entry(position)));
  }

  static Bytes entry(Position position) { return encode(JournalEntry{.amount = position}); }

  ConsistencyCheck check(u64 earlier, const Digest& root, u64 later) const {
    return {{.size = earlier, .root = root}, {.journal_size = later, .journal_root = tree.root(later)}};
  }

  JournalRun answer(u64 earlier, u64 later) const {
    return {0, earlier, entry(earlier), tree.path(earlier, later)};
  }

  static constexpr u64 longest = 35;
  MerkleTree tree;
};

TEST_F(Consistency, OnePathTellsAJournalsOwnBeginningFromAnother) {
  for (u64 later = 1; later <= longest; ++later) {
    for (u64 earlier = 0; earlier < later; ++earlier) {
      for (const bool is_own : {true, false}) {
        ConsistencyCheck one = check(earlier, is_own ? tree.root(earlier) : Digest{1}, later);
        ASSERT_EQ(one.is_consistent(), std::nullopt);
        one.on_answer(answer(earlier, later));
        ASSERT_EQ(one.is_consistent(), is_own) << earlier << " of " << later;
      }
    }
  }
}

TEST_F(Consistency, AJournalThatIsNoLongerNeedsNoPath) {
  EXPECT_EQ(check(9, tree.root(9), 9).is_consistent(), true);
  EXPECT_EQ(check(9, Digest{1}, 9).is_consistent(), false);
  EXPECT_EQ(check(10, tree.root(10), 9).is_consistent(), false);
}

TEST_F(Consistency, AFalseAnswerDecidesNothing) {
  ConsistencyCheck one = check(11, tree.root(11), longest);
  JournalRun lie = answer(11, longest);
  lie.path.front() = Digest{1};
  for (const JournalRun& run : {lie, JournalRun{0, 11}, answer(12, longest)}) one.on_answer(run);
  EXPECT_EQ(one.is_consistent(), std::nullopt);
}

}  // namespace
}  // namespace keelhold
