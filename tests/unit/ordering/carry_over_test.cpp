#include <gtest/gtest.h>

#include "ordering/view_change.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

Lock lock(u64 view, u64 height, Seat mark) {
  return {View{view}, Block{.height = {height}, .leader = mark, .tips = {Tip{height}}}};
}

std::vector<Block> carry(const std::vector<std::vector<Lock>>& locks_by_seat, u64 epoch_start = 0) {
  NewView new_view;
  for (const auto& locks : locks_by_seat) new_view.changes.push_back({{.locks = locks}});
  return carried_over(new_view, Height{epoch_start});
}

TEST(CarryOver, NothingWithoutLocks) {
  EXPECT_TRUE(carry({{}, {}, {}}).empty());
}

TEST(CarryOver, TheLockOfTheLatestViewWins) {
  const auto blocks = carry({{lock(0, 1, 10)}, {lock(2, 1, 12)}, {lock(1, 1, 11)}});
  ASSERT_EQ(blocks.size(), 1U);
  EXPECT_EQ(blocks[0].leader, 12);
}

TEST(CarryOver, AGapBecomesAnEmptyBlock) {
  const auto blocks = carry({{lock(0, 41, 1)}, {lock(0, 43, 1)}, {}}, 40);
  ASSERT_EQ(blocks.size(), 3U);
  EXPECT_EQ(blocks[1].height, Height{42});
  EXPECT_TRUE(blocks[1].tips.empty());
}

TEST(CarryOver, CoversExactlyThePipelineBelowTheHighestLock) {
  const auto blocks = carry({{lock(0, 5, 1)}, {lock(0, 100, 1)}, {}});
  ASSERT_EQ(blocks.size(), limits::pipeline_depth);
  EXPECT_EQ(blocks.back().height, Height{100});
}

}  // namespace
}  // namespace keelhold
