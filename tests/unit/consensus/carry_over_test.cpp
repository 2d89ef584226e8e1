#include <gtest/gtest.h>

#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

Lock lock(u64 view, u64 height, Seat mark) {
  return {View{view}, Block{.height = {height}, .leader = mark, .tips = {Tip{.number = height}}}};
}

using LocksBySeat = std::vector<std::vector<Lock>>;

std::optional<std::vector<Block>> try_carry(const LocksBySeat& locks_by_seat, u64 epoch_start = 0) {
  NewView new_view;
  for (const auto& locks : locks_by_seat) new_view.changes.push_back({{.locks = locks}});
  return carried_over(new_view, Height{epoch_start});
}

std::vector<Block> carry(const LocksBySeat& locks_by_seat, u64 epoch_start = 0) {
  return try_carry(locks_by_seat, epoch_start).value();
}

TEST(CarryOver, NothingWithoutLocks) {
  EXPECT_TRUE(carry({{}, {}, {}}).empty());
}

TEST(CarryOver, TheLockOfTheLatestViewWins) {
  const auto blocks = carry({{lock(0, 1, 10)}, {lock(2, 1, 12)}, {lock(1, 1, 11)}});
  ASSERT_EQ(blocks.size(), 1U);
  EXPECT_EQ(blocks[0].leader, 12);
}

TEST(CarryOver, TwoBlocksLockedInTheLatestViewStartNoView) {
  EXPECT_FALSE(try_carry({{lock(2, 1, 10)}, {lock(2, 1, 11)}, {}}));
  EXPECT_FALSE(try_carry({{lock(2, 1, 10), lock(2, 1, 11)}, {}, {}}));
  EXPECT_FALSE(try_carry({{lock(2, 1, 10)}, {lock(2, 1, 11)}, {lock(2, 1, 10), lock(3, 2, 12)}}));
}

TEST(CarryOver, ATieThatDecidesNothingIsPassedOver) {
  EXPECT_EQ(carry({{lock(1, 1, 10)}, {lock(1, 1, 11)}, {lock(2, 1, 12)}}).at(0).leader, 12);
  EXPECT_EQ(carry({{lock(1, 1, 10)}, {lock(1, 1, 11)}, {lock(1, 100, 12)}}).back().leader, 12);
  EXPECT_EQ(carry({{lock(1, 1, 10)}, {lock(1, 1, 10)}, {}}).at(0).leader, 10);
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
