// What a busy loop is woken for, and what it polls for.

#include <thread>

#include "loop_helpers.hpp"
#include "os/logic_loop.hpp"

namespace keelhold {
namespace {

// No timer is set, so only the post or the end of a nap can end the run.
void expect_unhurried_post_to_run(std::chrono::milliseconds longest_nap) {
  EventLoop loop;
  loop.set_longest_nap(longest_nap);
  int posts_run = 0;
  std::jthread poster;
  loop.run([&] {
    if (posts_run == 100) loop.stop();
    if (posts_run < 100) poster = std::jthread([&] { loop.post_unhurried([&] { ++posts_run; }); });
    return never;
  });
  EXPECT_EQ(posts_run, 100);
}

TEST(Naps, AnUnhurriedPostWakesALoopThatTakesNone) {
  expect_unhurried_post_to_run(0ms);
}

TEST(Naps, AnUnhurriedPostRunsWhenTheNapEnds) {
  expect_unhurried_post_to_run(1ms);
}

TEST(Naps, AnotherPostEndsTheNapAndKeepsItsPlace) {
  EventLoop loop;
  loop.set_longest_nap(24h);
  std::string order;
  std::jthread poster;
  loop.run([&] {
    if (poster.joinable()) return never;
    poster = std::jthread([&] {
      loop.post_unhurried([&] { order += 'u'; });
      loop.post([&] { order += 'p'; });
      loop.stop();
    });
    return never;
  });
  EXPECT_EQ(order, "up");
}

TEST(Naps, OneThatEndsWithNothingToDoBringsNoPoll) {
  EventLoop loop;
  loop.set_longest_nap(1ms);
  Timer end(loop, [&] { loop.stop(); });
  end.set(loop.now() + 50ms);
  int polls = 0;
  loop.run([&] {
    ++polls;
    return never;
  });
  EXPECT_EQ(polls, 2);
}

TEST(LogicLoops, TimeStandsStillOnlyForTheThreadThatPolls) {
  LogicLoop loop("test");
  Time polled_at;
  loop.poll_at_one_time([&] {
    polled_at = loop.now();
    std::jthread([&] {
      while (loop.now() <= polled_at) std::this_thread::yield();
    }).join();
    EXPECT_EQ(loop.now(), polled_at);
    return never;
  });
  EXPECT_GT(loop.now(), polled_at);
}

}  // namespace
}  // namespace keelhold
