#include "door/fair_queue.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

struct Item {
  char name = 0;
  std::size_t cost = 1000;
};

using TwoLevels = FairQueue<Item, FairQueue<Item, FifoQueue<Item>>>;

std::size_t served(TwoLevels& queue, char name, std::size_t among) {
  std::size_t count = 0;
  for (std::size_t turn = 0; turn < among; ++turn) count += queue.pop().name == name ? 1 : 0;
  return count;
}

TEST(FairQueue, AnInstitutionGainsNothingByUsingAllItsGateways) {
  TwoLevels queue;
  for (u32 index = 0; index < 1000; ++index) queue.push({'f'}, 1U, index);
  for (u32 index = 0; index < 100; ++index) queue.push({'h'}, 2U, 5000U);
  EXPECT_EQ(served(queue, 'h', 100), 50U);
}

TEST(FairQueue, AHeldFlowWaitsAndSavesUpNoTurns) {
  TwoLevels queue;
  queue.hold(1);
  for (u32 index = 0; index < 100; ++index) queue.push({'f'}, 1U, 1U);
  EXPECT_FALSE(queue.can_pop());
  for (u32 index = 0; index < 100; ++index) queue.push({'h'}, 2U, 2U);
  EXPECT_EQ(served(queue, 'h', 50), 50U);
  queue.release(1);
  EXPECT_NEAR(served(queue, 'h', 20), 10, 1);
}

TEST(FairQueue, ANewcomerIsServedAtOnceBehindAFlood) {
  TwoLevels queue;
  for (u32 index = 0; index < 1000; ++index) queue.push({'f'}, 1U, 1U);
  served(queue, 'f', 500);
  queue.push({'h'}, 1U, 2U);
  EXPECT_EQ(served(queue, 'h', 2), 1U);
}

TEST(FairQueue, AStreamOfNewcomersDoesNotStarveAPayrollFile) {
  TwoLevels queue;
  for (int part = 0; part < 3; ++part) queue.push({'p', 50'000}, 1U, 1U);
  std::size_t parts = 0;
  for (u32 turn = 0; turn < 1000; ++turn) {
    queue.push({'s'}, 2U + turn, 2U + turn);
    parts += served(queue, 'p', 1);
  }
  EXPECT_EQ(parts, 3U);
}

}  // namespace
}  // namespace keelhold
