#include "base/versioned.hpp"

#include <gtest/gtest.h>

#include "base/record.hpp"

namespace keelhold {
namespace {

struct Row {
  u32 first = 0;
  u32 last = 0;
};

struct LaterRow {
  u32 first = 0;
  Since<3, u64> added;
  u32 last = 0;
};

struct LaterRecord {
  Row row;
  Appended<u64> added;
};

struct LaterKind {
  static constexpr codec::Version since_version = 3;
};

TEST(Versions, OfALinkAreTheNewestThatBothEndsSpeak) {
  EXPECT_EQ(common_version({2, 4}, {3, 7}).value(), 4);
  EXPECT_EQ(common_version({3, 7}, {2, 3}).value(), 3);
  EXPECT_FALSE(common_version({2, 2}, {3, 4}));
  EXPECT_FALSE(common_version({3, 4}, {2, 2}));
  EXPECT_FALSE(common_version({2, 9}, {5, 4}));
}

TEST(Versions, LeaveANewFieldOutOfAnOlderLinkHoweverDeepItIs) {
  const std::vector<LaterRow> rows{{1, {9}, 2}, {3, {9}, 4}};
  EXPECT_EQ(encode_for(rows, 2), encode(std::vector<Row>{{1, 2}, {3, 4}}));
  EXPECT_EQ(encode(rows), encode_for(rows, 2));
  for (const codec::Version version : {2, 3, 4}) {
    const LaterRow row = decode_for<std::vector<LaterRow>>(encode_for(rows, version), version).value().at(1);
    EXPECT_EQ(row.added.value, version < 3 ? 0U : 9U);
    EXPECT_EQ(row.last, 4U);
  }
}

TEST(Versions, KeepANewKindOfMessageFromAnOlderLink) {
  using Message = std::variant<u8, std::variant<Row, LaterKind>>;
  EXPECT_TRUE(exists_in(Message(Row{}), 2));
  EXPECT_FALSE(exists_in(Message(LaterKind{}), 2));
  EXPECT_TRUE(exists_in(Message(LaterKind{}), 3));
}

TEST(Versions, ShareARecordUntilItsNewFieldIsSet) {
  EXPECT_EQ(decode_stored<LaterRecord>("it", encode(Row{1, 2})).value().added.value, std::nullopt);
  EXPECT_EQ(encode(LaterRecord{{1, 2}}), encode(Row{1, 2}));
  const Bytes later = encode(LaterRecord{{1, 2}, {7}});
  EXPECT_EQ(decode_stored<LaterRecord>("it", later).value().added.value, 7U);
  EXPECT_TRUE(is_from_other_release(decode_stored<Row>("it", later)));
}

}  // namespace
}  // namespace keelhold
