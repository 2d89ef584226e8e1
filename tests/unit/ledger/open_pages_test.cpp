#include "ledger/open_pages.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

Digest some_root(u64 number) {
  return sha256({encode(number)});
}

TEST(OpenPages, GiveTheRootAndThePathsOfAListOfAllSegments) {
  const TreeShape shape(4);
  OpenPages pages(shape);
  MerkleTree list;
  EXPECT_EQ(pages.root({}), Digest{});
  for (u64 sealed = 1; sealed <= 300; ++sealed) {
    list.append(some_root(sealed));
    for (const ClosedPage& page : pages.add(some_root(sealed))) {
      const NodeId id = page.node.id;
      EXPECT_EQ(shape.end_segment(id), sealed);
      EXPECT_EQ(page.node.root, list.level(id.level * shape.fan_bits())[id.number]);
      EXPECT_FALSE(pages.has(shape.child(id, 0)));
    }
    const OpenPages restored = OpenPages::restore(shape, sealed, pages.roots()).value();
    for (const std::optional<Digest> tail : {std::optional<Digest>(), std::optional(some_root(0))}) {
      ASSERT_EQ(restored.root(tail), list.root(sealed, tail));
      for (const TreeNode& node : restored.nodes()) {
        MerklePath path = list.path(shape.first_segment(node.id), sealed, tail);
        path.erase(path.begin(), path.begin() + node.id.level * shape.fan_bits());
        ASSERT_EQ(restored.path(node.id, tail), path);
      }
    }
  }
}

TEST(OpenPages, StaySmallAtTheLargestJournal) {
  EXPECT_LE(OpenPages::root_count(TreeShape(16), (u64{1} << 47) - 1) * sizeof(Digest), 45 * kib);
}

TEST(OpenPages, RefuseRootsThatDoNotFitTheirNumber) {
  EXPECT_FALSE(OpenPages::restore(TreeShape(4), 5, std::vector<Digest>(5)));
  EXPECT_FALSE(OpenPages::restore(TreeShape(4), u64{1} << 62, std::vector<Digest>(1)));
}

}  // namespace
}  // namespace keelhold
