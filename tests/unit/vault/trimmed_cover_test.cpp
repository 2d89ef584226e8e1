// While the stores are full, a replica holds more segments than it has memory for the rows of.

#include "history/file_store.hpp"
#include "history/shared_cover.hpp"
#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

class ImpatientStore final : public FileStore {
 public:
  using FileStore::FileStore;
  // So that a look-up reads only eight summaries.
  std::size_t chunks_per_look_up() const override { return 3; }
};

using TrimmedCover = HistoryWorld;

TEST_F(TrimmedCover, StillFindsEveryNumberAndPosition) {
  constexpr SegmentNumber count = 300;
  start_vaults();
  grow_to_segments(count);
  ASSERT_TRUE(vault_fills(0));
  ImpatientStore store(stores[0]);
  StoredHistory history(shape, store);
  SharedCover cover(shape);
  for (SegmentNumber number = 0; number < count; ++number) {
    const ObjectId id = object_in_file(fakes::segment_file(stores[0], number).value()).value().id;
    cover.add({{id.node, id.root}, history.summary({id.node, id.root}).value()});
  }
  const auto whole = cover.snapshot();
  cover.trim_to(20);
  const auto trimmed = cover.snapshot();
  std::size_t rows = 0;
  for (const auto& segment : *trimmed) rows += segment->summary.rows.size();
  EXPECT_LE(rows, 20U);

  std::size_t resumed = 0;
  for (const auto& segment : *whole) {
    const Position first = segment->node.id.number * segment_entries;
    ASSERT_EQ(history.seek(*trimmed, EntriesAt{first, 1}).entries.size(), 1U);
    for (const IndexRow& row : segment->summary.rows) {
      const NumberIn wanted{row.stream, row.first, 1};
      StoredHistory::Findings found = history.seek(*trimmed, wanted);
      for (u64 attempt = 0; attempt < count / 8 && found.entries.empty(); ++attempt, ++resumed)
        found = history.seek(*trimmed, wanted);
      ASSERT_EQ(found.entries.size(), 1U);
      EXPECT_EQ(found.entries[0].position, history.seek(*whole, wanted).entries.at(0).position);
      EXPECT_LE(found.effort, store.chunks_per_look_up());
    }
  }
  EXPECT_GT(resumed, 0U);
}

}  // namespace
}  // namespace keelhold::history_test
