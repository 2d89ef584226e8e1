#include "client/core/key_file.hpp"

#include <gtest/gtest.h>

#include "client/core/dated_key.hpp"
#include "fakes/memory_files.hpp"

namespace keelhold {
namespace {

class KeyFiles : public testing::Test {
 protected:
  std::vector<CachedKey> records(TransferId after, TransferId last) {
    std::vector<CachedKey> made;
    for (TransferId id = after + 1; id <= last; ++id) made.push_back({key_of(id), id, 100});
    return made;
  }

  KeyFile::Shared write(const std::string& name, TransferId after, TransferId last) {
    return KeyFile::write(files, name, {.span = {after, last}}, records(after, last)).value();
  }

  static KeyDigest key_of(TransferId id) { return halves_of(sha256({encode(id)})).first; }

  static std::optional<TransferId> find(const KeyFile& file, const KeyDigest& key, Time since = {}) {
    KeySearch search{key, since};
    EXPECT_TRUE(!file.may_hold(key) || file.find(search));
    return search.found;
  }

  fakes::MemoryFiles files;
};

TEST_F(KeyFiles, HoldEveryKeyAtEachSizeAroundAPageAndAStep) {
  for (const u64 size : {0U, 1U, 144U, 145U, 146U, 290U, 9279U, 9280U, 9281U}) {
    write("a", 0, size);
    const KeyFile::Shared file = KeyFile::open(files, "a").value();
    EXPECT_EQ(file->size(), size);
    for (TransferId id = 1; id <= size; ++id) ASSERT_EQ(find(*file, key_of(id)), id);
    EXPECT_FALSE(find(*file, key_of(size + 1)));
  }
}

TEST_F(KeyFiles, UnderOneNewKeyInAHundredGoesToDisk) {
  const KeyFile::Shared file = write("a", 0, 20'000);
  int passed = 0;
  for (TransferId id = 20'001; id <= 120'000; ++id) passed += file->may_hold(key_of(id)) ? 1 : 0;
  EXPECT_LT(passed, 1000);
}

TEST_F(KeyFiles, AMergeHasEachKeyOnceThoughItsInputsOverlap) {
  const KeyFile::Shared older = write("a", 0, 12'000);
  for (const TransferId last : {11'500U, 23'000U}) {
    ASSERT_TRUE(KeyFile::merge(files, "c", *older, *write("b", 11'000, last)));
    const KeyFile::Shared merged = KeyFile::open(files, "c").value();
    ASSERT_EQ(merged->size(), std::max<u64>(last, 12'000));
    EXPECT_EQ(merged->header().span.last, merged->size());
    for (TransferId id = 1; id <= merged->size(); ++id) ASSERT_EQ(find(*merged, key_of(id)), id);
  }
}

TEST_F(KeyFiles, TheOldestUnexpiredUseOfAKeyIsFoundAcrossPages) {
  std::vector<CachedKey> all = records(1000, 1100);
  for (u32 id = 1; id <= 500; ++id) all.push_back({key_of(0), id, id});
  const KeyFile::Shared file = KeyFile::write(files, "a", {}, all).value();
  EXPECT_EQ(find(*file, key_of(0)), 1U);
  EXPECT_EQ(find(*file, key_of(0), Time{499s}), 499U);
  EXPECT_FALSE(find(*file, key_of(0), Time{501s}));
}

TEST_F(KeyFiles, NoFlippedBitAndNoCutGoesUnnoticed) {
  write("a", 0, 200);
  const Bytes whole = *files.peek("a");
  const auto passes = [&] {
    const auto file = KeyFile::open(files, "a");
    return file && (*file)->verify();
  };
  ASSERT_TRUE(passes());
  for (std::size_t byte = 0; byte < whole.size(); ++byte) {
    files.put("a", whole);
    files.flip_bit("a", byte * 8 + byte % 8);
    ASSERT_FALSE(passes()) << "flipped in byte " << byte;
    files.put("a", Bytes(whole.data(), whole.data() + byte));
    ASSERT_FALSE(passes()) << "cut at " << byte;
  }
}

// With no sync, a power cut can leave a file with blocks that another once had.
TEST_F(KeyFiles, APageFromAnotherFileOrPlaceIsNoticed) {
  write("a", 0, 300);
  write("b", 300, 600);
  const Bytes whole = *files.peek("a");
  for (const u8* page : {files.peek("b")->data(), whole.data() + 4096}) {
    Bytes mixed = whole;
    std::copy_n(page, 4096, mixed.begin());
    files.put("mixed", mixed);
    EXPECT_FALSE(KeyFile::open(files, "mixed").value()->verify());
  }
}

TEST(DatedKey, IsAUuidOfVersion7AndNothingElse) {
  const Time date{1'645'557'742'000ms};  // the example of RFC 9562
  EXPECT_EQ(date_of_key("017F22E2-79B0-7CC3-98C4-DC0C0C07398F"), date);
  EXPECT_EQ(date_of_key("017f22e2-79b0-7cc3-98c4-dc0c0c07398f"), date);
  for (const std::string_view other :
       {"", "rent-for-may", "017f22e2-79b0-4cc3-98c4-dc0c0c07398f", "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",
        "017f22e2-79b0-7cc3-98c4-dc0c0c07398", "017f22e2-79b0-7cc3-98c4-dc0c0c07398f0",
        "017f22e2_79b0-7cc3-98c4-dc0c0c07398f", "017f22e2-79b0-7cc3-98c4-dc0c0c07398g",
        "017f22e279b07cc398c4dc0c0c07398f"}) {
    EXPECT_FALSE(date_of_key(other)) << other;
  }
}

}  // namespace
}  // namespace keelhold
