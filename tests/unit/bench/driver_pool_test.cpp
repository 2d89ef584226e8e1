#include "bench/driver_pool.hpp"

#include <gtest/gtest.h>

#include <atomic>

namespace keelhold::bench {
namespace {

// Each waits until the pool has done what is expected of it, however slow the machine is.
TEST(DriverPool, QuietDriversComeToShareAThread) {
  std::array<EventLoop, 2> loops;
  std::array<std::atomic<std::thread::id>, 2> threads;
  std::atomic<bool> have_shared = false;
  const Time deadline = loops[0].now() + 30s;
  const auto job = [&](std::size_t own) {
    const auto poll = [&, own]() -> std::optional<Time> {
      threads.at(own) = std::this_thread::get_id();
      if (threads[0].load() == threads[1].load()) have_shared = true;
      if (have_shared || loops.at(own).now() > deadline) return std::nullopt;
      return loops.at(own).now() + 5ms;
    };
    return DriverPool::Job{&loops.at(own), poll, [] { return true; }};
  };
  DriverPool::run({job(0), job(1)}, 2);
  EXPECT_TRUE(have_shared);
}

TEST(DriverPool, ADriverHearsItsTimersAndWhatOtherThreadsPost) {
  EventLoop loop;
  bool has_heard = false;
  std::jthread other;
  Timer timer(loop, [&] { other = std::jthread([&] { loop.post([&] { has_heard = true; }); }); });
  timer.set(loop.now() + 2ms);
  const Time deadline = loop.now() + 30s;
  const auto poll = [&] {
    return has_heard || loop.now() >= deadline ? std::nullopt : std::optional(deadline);
  };
  DriverPool::run({{&loop, poll, [] { return true; }}}, 1);
  EXPECT_LT(loop.now(), deadline);
}

TEST(DriverPool, AFloodAndItsNeighboursPart) {
  EXPECT_EQ(best_thread({1.2, 0.3, 0}, 0, 1.0), 2U);
  EXPECT_EQ(best_thread({1.2, 0.2, 0}, 0, 0.05), 1U);
  EXPECT_EQ(best_thread({0.1, 1.0, 0}, 1, 1.0), 1U) << "it is alone already";
}

TEST(DriverPool, AnEvenLoadStaysWhereItIs) {
  EXPECT_EQ(best_thread({0.8, 0.75, 0.8}, 2, 0.1), 2U);
}

}  // namespace
}  // namespace keelhold::bench
