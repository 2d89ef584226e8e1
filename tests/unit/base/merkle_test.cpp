#include "base/merkle.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

constexpr u64 most_leaves = 35;

Digest leaf(u64 index) {
  return sha256({encode(index)});
}

MerkleTree tree_of(u64 begin, u64 end) {
  MerkleTree tree;
  for (u64 index = begin; index < end; ++index) tree.append(leaf(index));
  return tree;
}

// RFC 6962's definition, word for word.
Digest defined_root(u64 begin, u64 end) {
  if (end - begin == 1) return leaf(begin);
  u64 left = 1;
  while (2 * left < end - begin) left *= 2;
  return merkle_parent(defined_root(begin, begin + left), defined_root(begin + left, end));
}

TEST(MerkleTrees, SpeakForEveryEarlierSize) {
  const MerkleTree tree = tree_of(0, most_leaves);
  EXPECT_EQ(tree.root(0), Digest{});
  for (u64 count = 1; count <= most_leaves; ++count) {
    EXPECT_EQ(tree.root(count), defined_root(0, count));
    for (u64 index = 0; index < count; ++index) {
      EXPECT_EQ(merkle_root_from(leaf(index), index, count, tree.path(index, count)), tree.root(count));
    }
  }
}

TEST(MerkleRanges, GiveTheRootAndThePathsOfTheWholeTreeAndTakeNoOtherBorder) {
  for (u64 size = 1; size <= most_leaves; ++size) {
    const MerkleTree tree = tree_of(0, size);
    for (u64 first = 0; first < size; ++first) {
      for (std::vector leaves{leaf(first)}; first + leaves.size() <= size;) {
        MerklePath border = MerklePaths(tree).border(first, leaves.size());
        const MerkleRange range = MerkleRange::rebuild(leaves, first, size, border).value();
        ASSERT_EQ(range.root(), tree.root());
        for (u64 index = first; index < first + leaves.size(); ++index)
          ASSERT_EQ(range.path(index), tree.path(index));
        border.emplace_back();
        ASSERT_FALSE(MerkleRange::rebuild(leaves, first, size, border));
        if (border.size() > 1) {
          border.resize(border.size() - 2);
          ASSERT_FALSE(MerkleRange::rebuild(leaves, first, size, border));
        }
        leaves.push_back(leaf(first + leaves.size()));
      }
    }
    EXPECT_FALSE(MerkleRange::rebuild({}, 0, size, {}));
    EXPECT_FALSE(MerkleRange::rebuild({leaf(0), leaf(1)}, size - 1, size, tree.path(size - 1)));
  }
}

TEST(MerkleTrees, ALastLeafCountsAsIfAppended) {
  const MerkleTree tree = tree_of(0, most_leaves);
  for (u64 count = 0; count < most_leaves; ++count) {
    MerkleTree appended = tree_of(0, count);
    appended.append(leaf(999));
    EXPECT_EQ(tree.root(count, leaf(999)), appended.root());
    for (u64 index = 0; index <= count; ++index)
      EXPECT_EQ(tree.path(index, count, leaf(999)), appended.path(index));
  }
}

TEST(MerkleTrees, NothingIsProvedBeyondTheLastLeaf) {
  const MerkleTree tree = tree_of(0, 4);
  EXPECT_FALSE(merkle_root_from(leaf(0), 4, 4, tree.path(0)));
}

// A leaf's hash begins with its domain, so it can never be taken for an inner node.
TEST(MerkleTrees, AnInnerNodeIsHashedUnderItsOwnTag) {
  EXPECT_EQ(merkle_parent(leaf(0), leaf(1)), sha256({Bytes{1}, leaf(0), leaf(1)}));
}

TEST(MerkleTrees, APathProvesOneLeafInOnePlace) {
  const MerkleTree tree = tree_of(0, most_leaves);
  for (u64 index = 0; index < most_leaves; ++index) {
    MerklePath path = tree.path(index);
    EXPECT_NE(merkle_root_from(leaf(999), index, most_leaves, path), tree.root());
    for (u64 other = 0; other <= most_leaves; ++other) {
      EXPECT_EQ(merkle_root_from(leaf(index), other, most_leaves, path) == tree.root(), other == index);
    }
    path.emplace_back();
    EXPECT_FALSE(merkle_root_from(leaf(index), index, most_leaves, path));
    path.resize(path.size() - 2);
    EXPECT_FALSE(merkle_root_from(leaf(index), index, most_leaves, path));
  }
}

TEST(MerkleTrees, ATreeOverRunsHasTheRootOfTheTreeOverLeaves) {
  MerkleTree runs;
  for (u64 begin = 0; begin < most_leaves; begin += 8)
    runs.append(tree_of(begin, std::min(begin + 8, most_leaves)).root());
  EXPECT_EQ(runs.root(), defined_root(0, most_leaves));
}

TEST(MerkleTrees, ManyPathsAtOnceAreTheSameAsOneByOne) {
  MerkleTree tree;
  for (u64 size = 1; size <= 70; ++size) {
    tree.append(sha256({encode(size)}));
    const MerklePaths paths(tree);
    for (u64 index = 0; index < size; ++index)
      EXPECT_EQ(paths.of(index), tree.path(index)) << index << " of " << size;
  }
}

}  // namespace
}  // namespace keelhold
