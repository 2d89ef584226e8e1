#include "host/history_room.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "history/entries.hpp"
#include "history/file_store.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

class HistoryRoom : public testing::Test {
 protected:
  u64 limit(u64 wanted, const ResourceLimits& limits) const {
    return unsafe_history_that_fits(wanted, shape, scratch.path, limits);
  }

  const Scratch scratch;
  const TreeShape shape{8};
  const u64 segment = nominal_segment_bytes(shape);
};

TEST_F(HistoryRoom, TheLowestOfTheLimitsHolds) {
  EXPECT_EQ(limit(1000, {}), 1000U);
  EXPECT_EQ(limit(1024 * mib, {.files = 100}), 50 * segment);
  EXPECT_EQ(limit(1024 * mib, {.disk = 80 * segment}), 40 * segment);
  EXPECT_EQ(limit(0, {.disk = 80 * segment}), 40 * segment);
  EXPECT_LE(limit(0, {.disk = ~u64{0}, .files = ~u32{0}}), std::filesystem::space(scratch.path).capacity / 2);
}

TEST_F(HistoryRoom, ADiskWithoutRoomStillHasALimit) {
  EXPECT_EQ(limit(0, {.disk = 1}), 16 * segment);
}

TEST_F(HistoryRoom, ALogTakesFromItAndSegmentsDoNot) {
  const u64 when_empty = limit(0, {.disk = 4 * mib});
  std::ofstream(scratch.path / file_name_of({{ObjectKind::segment, {0, 1}, {}}})) << std::string(mib, 'x');
  EXPECT_EQ(limit(0, {.disk = 4 * mib}), when_empty);
  std::ofstream(scratch.path / "log-1") << std::string(mib, 'x');
  EXPECT_LT(limit(0, {.disk = 4 * mib}), when_empty);
}

}  // namespace
}  // namespace keelhold
