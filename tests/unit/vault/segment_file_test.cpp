#include "history/segment_file.hpp"

#include <gtest/gtest.h>

#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "history/id_directory.hpp"

namespace keelhold {
namespace {

constexpr SegmentNumber number = 7;
constexpr GatewayId spread = 0x12f1'7d83;  // so that gateways' numbers differ in every byte

class SegmentFile : public testing::TestWithParam<u8> {
 protected:
  // Each gateway leaves out every id that ends in 9, and now and then voids a range or comes out of order.
  SegmentFile() {
    std::vector<TransferId> next_ids(5, 1);
    Bytes bytes;
    while (entries.size() < layout.entries) {
      const auto gateway = static_cast<GatewayId>(random.below(next_ids.size()));
      TransferId& id = next_ids[gateway];
      if (id % 10 == 9) undecided.push_back({gateway * spread, id++});
      JournalEntry entry{.gateway = gateway * spread, .id = id, .amount = random.between(1, 50)};
      if (random.percent(10)) entry.kind = EntryKind::void_ids;
      if (random.percent(5)) entry.kind = EntryKind::funding;
      if (entry.kind != EntryKind::funding) id += entry.kind == EntryKind::void_ids ? entry.amount : 1;
      entries.push_back(entry);
      if (random.percent(5)) std::swap(entries.back(), random.pick(entries));
    }
    for (const JournalEntry& entry : entries) {
      append_encoded(bytes, entry);
      tree.append(digest_of(entry));
    }
    for (GatewayId gateway = 0; gateway < next_ids.size(); ++gateway) {
      undecided.insert(
          undecided.end(),
          {{gateway * spread, 0}, {gateway * spread, next_ids[gateway]}, {gateway * spread + 1, 1}});
    }
    segment = {number, tree.root(), std::make_shared<const Bytes>(bytes)};
    EXPECT_TRUE(write_segment(test.cluster(), files, segment));
    files.cut_power();
  }

  SegmentReader reader() { return {layout, number, files.open(segment_name(number)).value()}; }
  u64 stride() const { return layout.entries / 1024 + 1; }

  fakes::TestCluster test{{.segment_bits = GetParam()}};
  SegmentLayout layout{test.cluster()};
  fakes::Random random{1};
  fakes::MemoryFiles files;
  std::vector<JournalEntry> entries;
  std::vector<VerdictOn> undecided;
  MerkleTree tree;
  SealedSegment segment;
};

INSTANTIATE_TEST_SUITE_P(Sizes, SegmentFile, testing::Values(4, 5, 6, 10, 11, 16, 17));

TEST_P(SegmentFile, ProvesEntriesAsTheWholeTreeDoes) {
  for (u64 offset = 0; offset < layout.entries; offset += stride()) {
    const ProvenEntry proven = reader().prove(offset).value();
    EXPECT_EQ(proven.position, number * layout.entries + offset);
    EXPECT_EQ(proven.entry, entries[offset]);
    EXPECT_EQ(proven.path, tree.path(offset));
  }
}

TEST_P(SegmentFile, FindsVerdictsAndBothEndsOfVoidRanges) {
  for (u64 offset = 0; offset < layout.entries; offset += stride()) {
    const JournalEntry& entry = entries[offset];
    if (entry.kind == EntryKind::funding) continue;
    EXPECT_EQ(reader().find({entry.gateway, entry.id}).value(), offset);
    if (entry.kind != EntryKind::void_ids) continue;
    EXPECT_EQ(reader().find({entry.gateway, entry.id + entry.amount - 1}).value(), offset);
  }
  for (const VerdictOn& wanted : undecided) EXPECT_EQ(reader().find(wanted).value(), std::nullopt);
}

TEST_P(SegmentFile, EachSliceLeadsToTheRoot) {
  for (u32 index = 0; index < layout.slices(); ++index) {
    const Slice slice = reader().slice(index).value();
    EXPECT_EQ(merkle_root_from(root_of_entries(*slice.entries), index, layout.slices(), slice.path),
              tree.root());
  }
  EXPECT_FALSE(reader().slice(static_cast<u32>(layout.slices())));
}

TEST_P(SegmentFile, TheSealersTreeGivesTheSameFile) {
  segment.tree = std::make_shared<const MerkleTree>(tree);
  fakes::MemoryFiles other;
  ASSERT_TRUE(write_segment(test.cluster(), other, segment));
  EXPECT_TRUE(*other.peek(segment_name(number)) == *files.peek(segment_name(number)));
}

TEST_P(SegmentFile, AWrongRootIsNotWritten) {
  segment.root[0] ^= 1;
  fakes::MemoryFiles other;
  EXPECT_FALSE(write_segment(test.cluster(), other, segment));
  EXPECT_TRUE(other.names().empty());
}

TEST_P(SegmentFile, AGarbledIndexNeverGivesAnotherEntry) {
  Bytes bytes = *files.peek(segment_name(number));
  for (u64 at = layout.order_at; at < bytes.size(); at += 3) bytes[at] = static_cast<u8>(random.next());
  files.put(segment_name(number), bytes);
  for (u64 offset = 0; offset < layout.entries; offset += stride()) {
    const VerdictOn wanted{entries[offset].gateway, entries[offset].id};
    const auto found = reader().find(wanted).value_or(std::nullopt);
    EXPECT_TRUE(!found || entries[*found].decides(wanted.gateway, wanted.id));
  }
}

TEST(SegmentName, OnlyTheExactFormIsANumber) {
  EXPECT_EQ(segment_number(segment_name(35'000)), 35'000U);
  for (const char* name : {"segment-", "segment-1", "segment-0000000001.partial", "log-0000000001"}) {
    EXPECT_EQ(segment_number(name), std::nullopt) << name;
  }
}

TEST(IdDirectory, NarrowsAWholeShardToAFewSegments) {
  constexpr u64 segments = 3500;
  constexpr u64 ids_per_segment = 11;
  IdDirectory directory;
  for (SegmentNumber each = 0; each < segments; ++each) {
    std::vector<IdSpan> spans{{2, each * ids_per_segment, (each + 1) * ids_per_segment - 1}};
    if (each % 1000 == 0) spans.insert(spans.begin(), {1, each, each});
    directory.add(each, spans);
  }
  for (TransferId id = 0; id < segments * ids_per_segment; id += 97) {
    const auto candidates = directory.candidates({2, id});
    EXPECT_LE(candidates.size(), 64U);
    EXPECT_LT(std::ranges::find(candidates, id / ids_per_segment) - candidates.begin(), 16);
  }
  EXPECT_EQ(directory.candidates({1, 2000}), std::vector<SegmentNumber>{2000});
  EXPECT_TRUE(directory.candidates({1, 2001}).empty());
  EXPECT_TRUE(directory.candidates({0, 0}).empty());
  directory.forget_below(2001);
  EXPECT_TRUE(directory.candidates({1, 2000}).empty());
}

}  // namespace
}  // namespace keelhold
