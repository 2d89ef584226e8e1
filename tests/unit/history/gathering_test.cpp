// What `recover` and `upgrade` make of stores that are all damaged.

#include "history/gathering.hpp"

#include <gtest/gtest.h>

#include <deque>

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
    fakes::MemoryFiles files;
    files.put(file, whole.bytes);
    chunk = fakes::chunk_extent(shape, files, file, 20).value();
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

  bool is_gathered() const { return gather_entries(node({0, 0}), at_hand) == *segment(0).entries; }

  EncodedObject whole;
  std::string file;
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

}  // namespace
}  // namespace keelhold::history_test
