// What `recover` and `upgrade` make of stores that are all damaged.

#include "history/gathering.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "fakes/fake_store.hpp"
#include "unit/history/mixed_journal.hpp"

namespace keelhold::history_test {
namespace {

class Gathering : public testing::Test, protected MixedJournal {
 protected:
  struct Store {
    explicit Store(TreeShape shape) : history(shape, reader) {}

    fakes::MemoryFiles files;
    FileStore reader{files};
    StoredHistory history;
  };

  Gathering() : MixedJournal(12) {
    grow_to(shape.segment_entries());
    whole = encode_segment(shape, segment(0));
    file = file_name_of({whole.id});
    original.put(file, whole.bytes);
    chunk = extent_of(20);
  }

  fakes::MemoryFiles& add_store(const std::function<void(Bytes&)>& damage) {
    Bytes bytes = whole.bytes;
    damage(bytes);
    stores.emplace_back(shape).files.put(file, bytes);
    at_hand.push_back({static_cast<Seat>(at_hand.size()), &stores.back().history});
    return stores.back().files;
  }

  void scramble(Bytes& bytes, u64 first, u64 count) {
    for (u8& byte : std::span(bytes).subspan(first, count)) byte ^= static_cast<u8>(random.between(1, 255));
  }

  fakes::FileSpan extent_of(u64 index) { return fakes::chunk_extent(shape, original, file, index).value(); }

  // With zeros from each first offset up to the second.
  Bytes without(const std::vector<std::pair<u64, u64>>& holes) const {
    Bytes bytes = whole.bytes;
    for (const auto& [first, end] : holes)
      std::fill(bytes.data() + first, bytes.data() + std::min<u64>(end, bytes.size()), 0);
    return bytes;
  }

  bool is_gathered() const { return gather_entries(node({0, 0}), at_hand) == *segment(0).entries; }

  EncodedObject whole;
  std::string file;
  fakes::MemoryFiles original;
  fakes::FileSpan chunk;
  std::deque<Store> stores;
  std::vector<StoreAtHand> at_hand;
};

TEST_F(Gathering, TwoCopiesMendEachOtherInsideOneChunk) {
  add_store([&](Bytes& bytes) { scramble(bytes, chunk.offset + 100, 512); });
  EXPECT_FALSE(is_gathered());
  add_store([&](Bytes& bytes) {
    bytes[chunk.offset] ^= 1;
    bytes.resize(chunk.offset + 700);
  });
  EXPECT_TRUE(is_gathered());
}

TEST_F(Gathering, OneTrueByteOutweighsAnyNumberThatAgree) {
  for (int seat = 0; seat < 3; ++seat) add_store([&](Bytes& bytes) { bytes[chunk.offset + 200] ^= 1; });
  EXPECT_FALSE(is_gathered());
  add_store([&](Bytes& bytes) { bytes[chunk.offset + 400] ^= 1; });
  EXPECT_TRUE(is_gathered());
}

TEST_F(Gathering, BadSectorsAreReadAroundInHeadersAndInChunks) {
  for (const u64 offset : {u64{0}, chunk.size - 1}) {
    fakes::MemoryFiles& files = add_store([](Bytes& /*bytes*/) {});
    files.spoil_sector(file, 0);
    files.spoil_sector(file, chunk.offset + offset);
  }
  EXPECT_TRUE(is_gathered());
}

TEST_F(Gathering, FourCopiesWithHundredsOfRandomFlawsMakeOne) {
  for (int seat = 0; seat < 4; ++seat) {
    add_store([&](Bytes& bytes) {
      for (int flaw = 0; flaw < 300; ++flaw) scramble(bytes, random.below(bytes.size() - 4), 4);
    });
  }
  EXPECT_TRUE(is_gathered());
}

TEST_F(Gathering, NoFlippedBitInTheHeaderOfTheOnlyCopyCostsAnEntry) {
  add_store([](Bytes& /*bytes*/) {});
  const u64 header = fakes::chunk_extent(shape, stores[0].files, file, 0).value().offset;
  for (u64 bit = 0; bit < 8 * header; bit += 251) {
    stores[0].files.flip_bit(file, bit);
    StoredHistory fresh(shape, stores[0].reader);
    at_hand[0].history = &fresh;
    EXPECT_TRUE(is_gathered()) << "bit " << bit;
    stores[0].files.flip_bit(file, bit);
  }
}

TEST_F(Gathering, AChunkJustBeforeAHoleIsUsed) {
  add_store([&](Bytes& bytes) {
    bytes = without({{0, extent_of(0).offset}, {chunk.offset + chunk.size, bytes.size()}});
  });
  add_store([&](Bytes& bytes) { bytes = without({{extent_of(0).offset, chunk.offset + chunk.size}}); });
  EXPECT_TRUE(is_gathered());
}

TEST_F(Gathering, ChunksAreLinedUpThoughNoCopyHasAHeaderAndASeatLies) {
  add_store([&](Bytes& bytes) { bytes = without({{0, extent_of(0).offset}, {chunk.offset, bytes.size()}}); });
  EXPECT_FALSE(is_gathered());
  add_store([&](Bytes& bytes) {
    bytes = without({{0, extent_of(0).offset}, {chunk.offset, bytes.size()}});
    std::rotate(bytes.data() + extent_of(0).offset, bytes.data() + extent_of(7).offset,
                bytes.data() + chunk.offset);
  });
  add_store([&](Bytes& bytes) { bytes = without({{0, chunk.offset}}); });
  EXPECT_TRUE(is_gathered());
}

TEST_F(Gathering, RandomHolesInCopiesWithoutHeadersCostNoChunkThatIsIntactSomewhere) {
  constexpr u64 sector = 512;
  int mendable = 0;
  for (int round = 0; round < 100; ++round) {
    at_hand.clear();
    stores.clear();
    std::set<u64> intact;
    for (int seat = 0; seat < 4; ++seat) {
      std::vector<std::pair<u64, u64>> holes{{0, sector * random.between(1, 40)}};
      for (u64 left = random.between(1, 8); left > 0; --left) {
        const u64 first = sector * random.below(whole.bytes.size() / sector);
        holes.emplace_back(first, first + sector * random.between(1, whole.bytes.size() / sector / 8));
      }
      const Bytes damaged = without(holes);
      add_store([&](Bytes& bytes) { bytes = damaged; });
      for (u64 index = 0; index < shape.chunks(); ++index) {
        const auto [offset, size] = extent_of(index);
        if (std::equal(&damaged[offset], &damaged[offset + size], &whole.bytes[offset])) intact.insert(index);
      }
    }
    if (intact.size() < shape.chunks()) continue;
    ++mendable;
    EXPECT_TRUE(is_gathered()) << "round " << round;
  }
  EXPECT_GT(mendable, 20);
}

}  // namespace
}  // namespace keelhold::history_test
