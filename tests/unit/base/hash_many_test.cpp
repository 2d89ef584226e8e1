#include "base/hash_many.hpp"

#include <gtest/gtest.h>

#include "base/merkle.hpp"

namespace keelhold {
namespace {

TEST(MessageLists, GiveEachMessagesOwnDigestAndCanBeUsedAgain) {
  const Bytes bytes(200, 7);
  MessageList list;
  std::vector<Digest> digests;
  std::vector<Digest> expected;
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    list.add({ByteView(bytes).first(size), {}, bytes_of("end")});
    expected.push_back(sha256({ByteView(bytes).first(size), bytes_of("end")}));
    if (size % 50 == 0) list.hash_into(digests);
  }
  EXPECT_EQ(digests, expected);
}

TEST(MerkleTrees, TakeManyLeavesAtOnceAsTheyDoOneByOne) {
  for (u64 first = 0; first <= 18; ++first) {
    for (u64 more = 0; more <= 18; ++more) {
      std::vector<Digest> leaves;
      MerkleTree singly;
      while (leaves.size() <= first + more)
        singly.append(leaves.emplace_back(sha256({encode(leaves.size())})));
      MerkleTree tree;
      tree.append_all(std::span(leaves).first(first));
      tree.append_all(std::span(leaves).subspan(first, more));
      tree.append(leaves.back());
      for (u64 count = 0; count <= leaves.size(); ++count) ASSERT_EQ(tree.root(count), singly.root(count));
    }
  }
}

}  // namespace
}  // namespace keelhold
