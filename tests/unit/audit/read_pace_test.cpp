#include "audit/read_pace.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

struct Reader {
  // An answer every 10 ms, each of which took `wait`.
  void read_for(Duration length, Duration wait, u64 entries_per_answer) {
    for (const Time end = now + length; now < end; now += 10ms)
      pace.on_answer(now - wait, now, position += entries_per_answer);
  }

  std::size_t window() const {
    std::size_t in_flight = 0;
    while (pace.allows(in_flight, 0)) ++in_flight;
    return in_flight;
  }

  ReadPace pace;
  Time now{1000s};
  Position position = 0;
};

TEST(ReadPaces, MakeUpForDistanceOnlyWhileHardlyAnybodyPays) {
  Reader reader;
  EXPECT_EQ(reader.window(), ReadPace::min_orders);
  reader.read_for(1s, 60ms, 300);
  EXPECT_EQ(reader.window(), ReadPace::min_orders);
  reader.read_for(1s, 60ms, 1);
  EXPECT_EQ(reader.window(), ReadPace::max_orders);
  EXPECT_FALSE(reader.pace.allows(ReadPace::min_orders, ReadPace::min_orders));
  reader.read_for(10ms, 60ms, 300);
  EXPECT_EQ(reader.window(), ReadPace::min_orders);
}

TEST(ReadPaces, DoNotTakeAQueueForDistance) {
  Reader reader;
  reader.read_for(10ms, 5ms, 0);
  reader.read_for(1s, 200ms, 0);
  EXPECT_EQ(reader.window(), ReadPace::min_orders);
}

}  // namespace
}  // namespace keelhold
