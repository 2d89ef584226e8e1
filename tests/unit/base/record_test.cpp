#include "base/record.hpp"

#include <gmock/gmock.h>

#include "fakes/memory_files.hpp"

namespace keelhold {
namespace {

class Records : public testing::Test {
 protected:
  Expected<LoadedRecord<u32>> load() { return load_record<u32>(files, "count", kib); }
  void flip_copy(u64 copy) { files.flip_bit("count", 8 * copy * files.peek("count")->size() / 2); }

  fakes::MemoryFiles files;
};

TEST_F(Records, OneThatWasNeverWrittenIsMissing) {
  EXPECT_EQ(load().value().state, RecordState::missing);
  EXPECT_EQ(load().value().value, std::nullopt);
}

TEST_F(Records, OneIsDamagedOnlyOnceBothCopiesAre) {
  ASSERT_TRUE(write_mirrored(files, "count", encode(u32{7})));
  EXPECT_EQ(load().value().state, RecordState::intact);
  flip_copy(0);
  EXPECT_EQ(load().value().state, RecordState::needs_repair);
  EXPECT_EQ(load().value().value, 7U);
  flip_copy(1);
  EXPECT_EQ(load().value().state, RecordState::damaged);
  EXPECT_EQ(load().value().value, std::nullopt);
}

TEST_F(Records, AFailedReadIsNeitherDamageNorAnotherRelease) {
  ASSERT_TRUE(write_mirrored(files, "count", encode(u32{7})));
  files.fail_reads([](ByteView /*wanted*/) { return true; });
  EXPECT_TRUE(is_unreadable(load()));
  EXPECT_FALSE(is_from_other_release(load()));
}

TEST_F(Records, OneThatIsLongerOrShorterIsFromAnotherRelease) {
  for (const Bytes& contents : {encode(u64{7}), encode(u16{7})}) {
    ASSERT_TRUE(write_mirrored(files, "count", contents));
    ASSERT_TRUE(is_from_other_release(load()));
    EXPECT_TRUE(is_unreadable(load()));
    EXPECT_THAT(load().error().message, testing::HasSubstr("the file `count` is from another release"));
  }
}

}  // namespace
}  // namespace keelhold
