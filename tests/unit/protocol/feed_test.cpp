#include "protocol/feed.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

JointProof prove(const MerkleTree& tree, std::span<const u64> indexes) {
  return joint_proof(indexes, tree.size(), [&](u64 begin, u64 end) {
    MerkleTree part;
    for (u64 index = begin; index < end; ++index) part.append(tree.leaf(index));
    return part.root();
  });
}

TEST(JointProofs, LeadToTheRootForEverySetOfLeavesAndNothingElseDoes) {
  MerkleTree tree;
  for (u8 size = 1; size <= 9; ++size) {
    tree.append(Digest{size});
    for (u64 set = 1; set < u64{1} << size; ++set) {
      std::vector<u64> indexes;
      std::vector<PlacedLeaf> leaves;
      for (u64 index = 0; index < size; ++index) {
        if ((set >> index) % 2 == 0) continue;
        indexes.push_back(index);
        leaves.push_back({index, tree.leaf(index)});
      }
      JointProof proof = prove(tree, indexes);
      ASSERT_EQ(joint_root(leaves, size, proof), tree.root());
      for (const u64 index : {leaves.back().index, u64{size}}) {
        std::vector<PlacedLeaf> more = leaves;
        more.push_back({index, Digest{}});
        EXPECT_FALSE(joint_root(more, size, proof));
      }
      proof.emplace_back();
      EXPECT_FALSE(joint_root(leaves, size, proof));
      if (proof.size() < 2) continue;
      proof.resize(proof.size() - 2);
      EXPECT_FALSE(joint_root(leaves, size, proof));
    }
  }
}

// Members 1 and 2 pay each other in turn, each in the book of its own number. Then 1 has void ids.
class Pages : public testing::Test {
 protected:
  Pages() {
    for (u64 position = 0; position < 6; ++position) {
      const auto payer = static_cast<MemberId>(1 + position % 2);
      add({.first_member = payer,
           .second_member = 3 - payer,
           .first = {.sequence = position + 1, .book = payer, .id = 1 + position / 2, .count = 1},
           .second = {.sequence = position + 1}});
    }
    add({.first_member = 1,
         .amount = 9,
         .first = {.sequence = 7, .book = 1, .id = 4},
         .tail = tail::VoidIds{}});
    add({.first_member = 1, .first = {.sequence = 8, .book = 1, .id = 13, .count = 1}});
  }

  void add(const Entry& entry) {
    entries.push_back(encode_entry(entry));
    tree.append(entry_leaf(entries.back()));
  }

  EntryPage page(const std::vector<u64>& positions, std::optional<MemberId> member = 1) const {
    EntryPage result{.proof = prove(tree, positions),
                     .attested = {{.journal_size = tree.size(), .journal_root = tree.root()}}};
    for (const u64 position : positions) {
      result.entries.push_back({position, view_of(entries[position], member).value()});
    }
    return result;
  }

  std::vector<Bytes> entries;
  MerkleTree tree;
};

TEST_F(Pages, OfAFeedHaveEveryEntryOnceAndInOrder) {
  EXPECT_TRUE(check_page(page({1, 2, 3}), 1, FeedAfter{1}));
  EXPECT_FALSE(check_page(page({2, 3}), 1, FeedAfter{1}));
  EXPECT_FALSE(check_page(page({1, 3}), 1, FeedAfter{1}));
  EXPECT_FALSE(check_page(page({0, 1}), 1, FeedAfter{1}));
  EXPECT_FALSE(check_page({}, 1, FeedAfter{1}));
}

TEST_F(Pages, OfABookHaveEveryIdOfThatBook) {
  EXPECT_TRUE(check_page(page({2, 4, 6, 7}), 1, BookAfter{1, 1}));
  EXPECT_TRUE(check_page(page({6, 7}), 1, BookAfter{1, 11}));
  EXPECT_FALSE(check_page(page({6, 7}), 1, BookAfter{1, 12}));
  EXPECT_FALSE(check_page(page({2, 6}), 1, BookAfter{1, 1}));
  EXPECT_FALSE(check_page(page({4, 7}), 1, BookAfter{1, 2}));
  EXPECT_FALSE(check_page(page({2}), 1, BookAfter{3, 1}));
  EXPECT_FALSE(check_page(page({3}), 1, BookAfter{2, 1}));
}

TEST_F(Pages, ByPositionAreConsecutiveAndOpen) {
  EXPECT_TRUE(check_page(page({2, 3}), 1, EntriesFrom{2}));
  EXPECT_FALSE(check_page(page({2, 4}), 1, EntriesFrom{2}));
  EXPECT_FALSE(check_page(page({2}, std::nullopt), 1, EntriesFrom{2}));
  EXPECT_FALSE(check_page(page({3}, std::nullopt), 1, EntriesFrom{3}));
  EXPECT_FALSE(check_page(page({7}, 2), 2, EntriesFrom{7}));
}

TEST_F(Pages, FailIfAnyByteOfAnEntryOrTheProofChanges) {
  const EntryPage good = page({1, 2});
  const Bytes bytes = encode(good);
  for (std::size_t place = 0; place < bytes.size() - encoded_size(good.attested); ++place) {
    Bytes changed = bytes;
    changed[place] ^= 1;
    const auto decoded = decode<EntryPage>(changed);
    EXPECT_FALSE(decoded && check_page(*decoded, 1, FeedAfter{1})) << place;
  }
}

TEST(FeedCursors, AreANumberWithOrWithoutATag) {
  const FeedCursor cursor = FeedCursor::after(41, Digest{0x9f, 0x2c});
  EXPECT_EQ(to_string(cursor), "41-9f2c000000000000");
  EXPECT_EQ(FeedCursor::parse("41-9f2c000000000000"), cursor);
  EXPECT_EQ(FeedCursor::parse("41"), FeedCursor{41});
  for (const char* text : {"", "-1", "41-", "41-9f", "41 ", "41x9f2c000000000000", "18446744073709551616"}) {
    EXPECT_FALSE(FeedCursor::parse(text)) << text;
  }
}

}  // namespace
}  // namespace keelhold
