#include <gtest/gtest.h>

#include "history/entries.hpp"
#include "history/packing.hpp"
#include "storage/compression.hpp"
#include "unit/history/mixed_journal.hpp"

namespace keelhold::history_test {
namespace {

struct CountingStore final : FileStore {
  using FileStore::FileStore;

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override {
    ++calls;
    return FileStore::read(copy, offset, size);
  }
  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override {
    ++calls;
    return FileStore::copies(id);
  }
  std::size_t overlap_width() const override { return width; }

  u64 calls = 0;
  std::size_t width = 1;
};

class Reading : public testing::Test, protected MixedJournal {
 protected:
  explicit Reading(u8 segment_bits = 4, SegmentNumber segments = 27) : MixedJournal(segment_bits) {
    grow_to((segments << segment_bits) + 3);
    fill(store);
    for (const TreeNode& top : pages().nodes())
      cover.push_back(std::make_shared<const Subtree>(Subtree{top, history.summary(top).value()}));
  }

  void expect_entry(const FoundEntry& found, Position position) const {
    ASSERT_EQ(found.position, position);
    EXPECT_EQ(found.entry, entries[position]);
    MerklePath path = tree.path(position);
    ASSERT_GE(found.path.size(), shape.segment_bits());
    path.resize(found.path.size());
    EXPECT_EQ(found.path, path);
  }

  void expect_every_number(u64 step = 1) {
    for (const auto& [stream, positions] : takers) {
      for (u64 number = 1; number <= positions.size(); number += step) {
        const auto found = history.seek(cover, NumberIn{stream, number}).entries;
        ASSERT_EQ(found.size(), positions[number - 1] >> shape.segment_bits() < sealed() ? 1U : 0U);
        if (!found.empty()) expect_entry(found[0], positions[number - 1]);
      }
      EXPECT_TRUE(history.seek(cover, NumberIn{stream, 0}).entries.empty());
    }
  }

  std::string file(const ObjectId& id, u32 copy = 0) const { return file_name_of({id, copy}); }

  fakes::MemoryFiles files;
  CountingStore store{files};
  StoredHistory history{shape, store};
  Cover cover;
};

// R282
TEST_F(Reading, ASlowStoreIsAskedOnceForAChunkButAlwaysForTheScrub) {
  store.width = 8;
  expect_entry(history.seek(cover, EntriesAt{0, 1}).entries.at(0), 0);
  store.calls = 0;
  expect_entry(history.seek(cover, EntriesAt{1, 1}).entries.at(0), 1);
  EXPECT_EQ(store.calls, 0U);
  const ObjectId id = object_with_rows(history.descend(cover.front()->node, {0, 0}).value());
  files.flip_bit(file(id), 8 * files.peek(file(id))->size() - 9);
  EXPECT_FALSE(history.check(id));
}

TEST_F(Reading, ARunOfAStreamSkipsNothingHoweverManyChunksAreReadAtOnce) {
  for (const std::size_t width : {1, 8}) {
    store.width = width;
    for (const auto& [stream, by_number] : takers) {
      std::vector<Position> positions = by_number;
      positions.erase(std::ranges::unique(positions).begin(), positions.end());
      std::erase_if(positions,
                    [&](Position position) { return position >> shape.segment_bits() >= sealed(); });
      const auto found = history.seek(cover, NumberIn{stream, 1, 1000}).entries;
      ASSERT_GE(found.size(), std::min(positions.size(), store.chunks_per_look_up()));
      for (std::size_t index = 0; index < found.size(); ++index)
        expect_entry(found[index], positions.at(index));
    }
  }
}

TEST_F(Reading, ConsecutiveEntriesOpenEachChunkOnce) {
  const auto findings = history.seek(cover, EntriesAt{4, 100});
  ASSERT_EQ(findings.entries.size(), 100U);
  for (std::size_t index = 0; index < 100; ++index) expect_entry(findings.entries[index], 4 + index);
  EXPECT_EQ(findings.effort, 100 / shape.fan_out());
}

TEST_F(Reading, FindsEveryIdAndFeedNumberInBothFormats) {
  expect_every_number();
}

TEST_F(Reading, WalksAStatementAcrossFormats) {
  for (auto [account, positions] : statements) {
    std::erase_if(positions, [&](Position position) { return position >> shape.segment_bits() >= sealed(); });
    while (!positions.empty()) {
      const auto found = history.seek(cover, ChainFrom{account, positions.back(), 1000}).entries;
      ASSERT_GE(found.size(), std::min(positions.size(), store.chunks_per_look_up()));
      for (const FoundEntry& one : found) {
        expect_entry(one, positions.back());
        positions.pop_back();
      }
    }
  }
}

TEST_F(Reading, NoFlippedBitGivesAWrongAnswerAndACheckMissesNoneThatMatters) {
  const NodeId page{1, 1};
  for (const ObjectId& id : {object_with_rows(node({0, 5})), object_with_rows(node(page))}) {
    const Bytes whole = *files.peek(file(id));
    u64 harmless = 0;
    for (u64 at = 0; at < whole.size(); ++at) {
      files.flip_bit(file(id), 8 * at + at % 8);
      StoredHistory fresh(shape, store);
      const bool passes = fresh.check(id).has_value();
      harmless += passes ? 1 : 0;
      for (const auto& [stream, positions] : takers) {
        const auto first = std::ranges::lower_bound(positions, 5 << shape.segment_bits());
        const auto found = fresh.seek(cover, NumberIn{stream, u64(first - positions.begin()) + 1}).entries;
        if (!found.empty()) expect_entry(found[0], *first);
        ASSERT_TRUE(!passes || !found.empty()) << "byte " << at;
      }
      files.put(file(id), whole);
    }
    // A frame of zstd has a few bits that mean nothing.
    EXPECT_LT(harmless, whole.size() / 50);
  }
}

TEST_F(Reading, TakesEachChunkFromACopyThatHasIt) {
  const TreeNode segment = node({0, 2});
  const ObjectId id = object_with_rows(segment);
  const std::vector<Bytes> chunks = history.chunks(segment, 0, shape.chunks()).chunks;
  const Bytes whole = *files.peek(file(id));
  files.put(file(id, 1), whole);
  files.flip_bit(file(id), 8 * 40);      // a root in the header
  files.flip_bit(file(id, 1), 8 * 300);  // the first chunk
  StoredHistory fresh(shape, store);
  EXPECT_EQ(fresh.chunks(segment, 0, shape.chunks()).chunks, chunks);
  ASSERT_TRUE(files.remove(file(id, 1)));
  EXPECT_EQ(root_over(StoredHistory(shape, store).roots(segment).value()), segment.root);
}

TEST_F(Reading, TellsAbsenceDamageAndAFailedReadApart) {
  const ObjectId id = object_with_rows(node({0, 2}));
  files.fail_reads([](ByteView /*bytes*/) { return true; });
  EXPECT_EQ(history.check(id).error().kind, Flaw::Kind::unreadable);
  files.repair();
  files.put(file(id), Bytes(10));
  EXPECT_EQ(history.check(id).error().kind, Flaw::Kind::damaged);
  ASSERT_TRUE(files.remove(file(id)));
  EXPECT_EQ(history.check(id).error().kind, Flaw::Kind::absent);
}

TEST_F(Reading, FalseRowsFailTheCheckAndARepairOutdoesThem) {
  const SealedSegment sealed_segment = segment(6);
  ObjectContents forged = segment_contents(shape, 6, *sealed_segment.entries).value();
  derive_rows(shape, forged);
  for (IndexRow& row : forged.rows) row.child ^= 1;
  files.put(file(forged.id), encode_object(shape, forged));
  EXPECT_EQ(history.check(forged.id).error().kind, Flaw::Kind::damaged);
  files.put(file(forged.id, 1), encode_segment(shape, sealed_segment).bytes);
  EXPECT_EQ(history.check(forged.id).value().copy, 1U);
  expect_every_number();
}

class ReadingFullSize : public Reading {
 protected:
  ReadingFullSize() : Reading(16, 1) {}
};

TEST_F(ReadingFullSize, FindsIdsAndFeedNumbers) {
  expect_every_number(97);
  EXPECT_TRUE(history.check(object_with_rows(node({0, 0}))));
}

// The second look-up in a chunk hashes only the entry's own branch.
TEST_F(ReadingFullSize, ProvesEachEntryOfAChunkThatItHasSeenBefore) {
  for (Position position = 250; position < 530; ++position)
    expect_entry(history.seek(cover, EntriesAt{position, 1}).entries.at(0), position);
  const auto run = history.seek(cover, EntriesAt{260, 256});
  ASSERT_EQ(run.entries.size(), 256U);
  for (std::size_t index = 0; index < 256; ++index) expect_entry(run.entries[index], 260 + index);
  EXPECT_LE(run.effort, 3U);
}

TEST_F(ReadingFullSize, GivesNoFalseEntryFromAChunkThatItHasSeenBefore) {
  const SealedSegment sealed_segment = segment(0);
  ObjectContents forged = segment_contents(shape, 0, *sealed_segment.entries).value();
  derive_rows(shape, forged);
  expect_entry(history.seek(cover, EntriesAt{300, 1}).entries.at(0), 300);
  std::swap(forged.entries[300], forged.entries[301]);
  files.put(file(forged.id), encode_object(shape, forged));
  for (int attempt = 0; attempt < 2; ++attempt) {  // the first may fail for its old header
    const auto findings = history.seek(cover, EntriesAt{300, 1});
    EXPECT_TRUE(findings.entries.empty());
    EXPECT_EQ(findings.flaw.value().kind, Flaw::Kind::damaged);
  }
}

// One real segment in a journal of over 3 x 10^12 entries. Every other subtree is a random root.
TEST_F(ReadingFullSize, ASparseTreeOfTrillionsHasNoCeilingAndCostsFewReads) {
  const SegmentNumber segments = 3'100'000'000'000 >> 16;
  const SegmentNumber number = 23'456'789;
  SealedSegment real = segment(0);
  real.number = number;
  Subtree top{{{0, number}, real.root}, encode_segment(shape, real).summary};
  MerklePath path;
  while (top.node.id.level < 3) {
    std::vector<Digest> children(shape.fan_out());
    std::ranges::generate(children, [&] { return random.bytes<32>(); });
    const u64 index = shape.index_in_parent(top.node.id);
    children[index] = top.node.root;
    MerkleTree page;
    for (const Digest& child : children) page.append(child);
    std::ranges::copy(page.path(index), std::back_inserter(path));
    std::vector<RowSummary> summaries(shape.fan_out());
    summaries[index] = top.summary;
    ObjectContents contents = page_contents(shape.parent(top.node.id), children);
    derive_rows(contents, summaries);
    ASSERT_TRUE(store.create({contents.id}, encode_object(shape, contents)).is_stored());
    top.node = {contents.id.node, contents.id.root};
  }
  std::vector<Digest> open_roots(OpenPages::root_count(shape, segments));
  std::ranges::generate(open_roots, [&] { return random.bytes<32>(); });
  open_roots[top.node.id.number] = top.node.root;
  const OpenPages open = OpenPages::restore(shape, segments, open_roots).value();
  const MerklePath above = open.path(top.node.id, {});
  path.insert(path.end(), above.begin(), above.end());
  const BlockHeader header{.journal_size = segments << 16, .journal_root = open.root({})};
  const Offer offered{ObjectKind::segment, {0, number}, *real.entries, {}, path, test.attest(header)};
  ASSERT_EQ(Checker(test.cluster(), store, store).admit(offered, fakes::start_of_time).status,
            OfferResult::Status::stored);

  const Cover sparse{std::make_shared<const Subtree>(top)};
  const auto reads_to_prove = [&](const auto& sought, Position offset) {
    store.calls = 0;
    FoundEntry found = StoredHistory(shape, store).seek(sparse, sought).entries.at(0);
    found.path.insert(found.path.end(), above.begin(), above.end());
    EXPECT_EQ(merkle_root_from(entry_leaf(entries[offset]), (number << 16) + offset, header.journal_size,
                               found.path),
              header.journal_root);
    return store.calls;
  };
  EXPECT_EQ(reads_to_prove(ChainFrom{0, (number << 16) + 40'000, 1}, 40'000), 5U);
  const Stream book{Stream::Kind::book, 3};
  EXPECT_EQ(reads_to_prove(NumberIn{book, 9000}, takers[book][8999]), 9U);
}

// Stored objects have this layout, however it is computed.
TEST(Packing, PutsRecordsOfAnyLengthsInColumns) {
  for (const std::size_t count : {1, 15, 16, 17, 100}) {
    std::vector<Bytes> records;
    Bytes whole;
    for (std::size_t index = 0; index < count; ++index) {
      Bytes& record = records.emplace_back(std::array{37, 16, 37, 90, 41}[index % 5]);
      for (u8& byte : record) byte = whole.emplace_back(static_cast<u8>(whole.size() % 251));
    }
    Bytes columns;
    for (std::size_t column = 0; columns.size() < whole.size(); ++column) {
      for (const Bytes& record : records) {
        if (column < record.size()) columns.push_back(record[column]);
      }
    }
    Bytes packed;
    pack_records(std::vector<ByteView>(records.begin(), records.end()), packed);
    const Bytes plain = decompress(packed, 1 * mib).value();
    EXPECT_TRUE(std::ranges::equal(ByteView(plain).last(columns.size()), columns)) << count;
    EXPECT_EQ(unpack_records(packed, whole.size()), whole) << count;
  }
}

TEST(Keys, NameOneObjectEach) {
  const ObjectName name{{ObjectKind::index, {2, 69'888}, Digest{1}}, 3};
  EXPECT_TRUE(key_of(name).starts_with("index/2/1/17/69888-0100"));
  EXPECT_EQ(name_with_key(key_of(name)), name);
  EXPECT_EQ(object_in_file(file_name_of(name)), name);
  for (const std::string& other :
       {key_of(name) + "x", "/" + key_of(name), key_prefix(name.id) + "03", std::string()})
    EXPECT_EQ(name_with_key(other), std::nullopt) << other;
}

}  // namespace
}  // namespace keelhold::history_test
