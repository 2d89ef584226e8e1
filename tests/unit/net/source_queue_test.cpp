#include "net/source_queue.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

constexpr u32 honest = 0x0a010101;
constexpr u32 neighbour = 0x0a010102;
constexpr u32 other_network = 0x0a020000;

TEST(SourceQueue, DropsTheOldestOfTheSourceThatHoldsMost) {
  SourceQueue queue;
  queue.insert(honest, 1);
  queue.insert(neighbour, 3);
  queue.insert(neighbour, 2);
  EXPECT_EQ(queue.oldest_of_heaviest(), 2U);
  EXPECT_FALSE(queue.erase(honest, 2));
  EXPECT_TRUE(queue.erase(neighbour, 2));
  EXPECT_EQ(queue.oldest_of_heaviest(), 1U) << "of equals, the older";
  EXPECT_EQ(queue.size(), 2U);
}

TEST(SourceQueue, AWholeNetworkOfAddressesDisplacesOnlyItself) {
  SourceQueue queue;
  queue.insert(honest, 1);
  queue.insert(honest, 2);
  for (u32 id = 3; id < 5000; ++id) {
    queue.insert(other_network + id, id);
    if (queue.size() <= 100) continue;
    const u64 victim = queue.oldest_of_heaviest();
    ASSERT_TRUE(queue.erase(other_network + static_cast<u32>(victim), victim));
  }
  EXPECT_TRUE(queue.is_outweighed(honest));
}

TEST(SourceQueue, AWholeNetworkOfAddressesGetsOneTurn) {
  SourceQueue queue;
  for (u32 id = 1; id < 100; ++id) queue.insert(other_network + id, id);
  queue.insert(honest, 100);
  int honest_turns = 0;
  for (int turn = 0; turn < 10; ++turn) honest_turns += queue.next_in_turn() == 100 ? 1 : 0;
  EXPECT_EQ(honest_turns, 5);
}

TEST(SourceQueue, AnIPv6NetworkDisplacesOnlyItself) {
  const auto in_network = [](u8 network, u8 host) {
    return IpAddress::from_v6({10, 1, 0, 1, 0, network, host, host});
  };
  SourceQueue queue;
  queue.insert(honest, 1);
  queue.insert(in_network(1, 1), 2);
  for (u8 id = 3; id < 200; ++id) queue.insert(in_network(2, id), id);
  EXPECT_EQ(queue.oldest_of_heaviest(), 3U);
  std::map<u64, int> turns;
  for (int turn = 0; turn < 20; ++turn) ++turns[queue.next_in_turn()];
  EXPECT_EQ(turns[1], 10);
  EXPECT_EQ(turns[2], 5);
  EXPECT_TRUE(queue.is_outweighed(in_network(1, 1)));
  EXPECT_TRUE(queue.erase(in_network(1, 1), 2));
}

TEST(SourceQueue, ASourceIsOutweighedOnlyByOneThatCanSpareAPlace) {
  SourceQueue queue;
  EXPECT_FALSE(queue.is_outweighed(honest));
  queue.insert(neighbour, 1);
  EXPECT_FALSE(queue.is_outweighed(honest));
  queue.insert(neighbour, 2);
  EXPECT_TRUE(queue.is_outweighed(honest));
  EXPECT_FALSE(queue.is_outweighed(neighbour));
  queue.insert(honest, 3);
  EXPECT_FALSE(queue.is_outweighed(honest));
}

}  // namespace
}  // namespace keelhold
