// What a busy loop is woken for.

#include <thread>

#include "loop_helpers.hpp"

namespace keelhold {
namespace {

// No timer is set, so only the post or the end of a nap can end the run.
void expect_unhurried_post_to_run(std::chrono::milliseconds longest_nap) {
  EventLoop loop;
  loop.set_longest_nap(longest_nap);
  constexpr int posts = 100;
  int posts_run = 0;
  std::jthread poster;
  std::function<void()> post_next = [&] {
    poster =
        std::jthread([&] { loop.post_unhurried([&] { ++posts_run < posts ? post_next() : loop.stop(); }); });
  };
  post_next();
  loop.run();
  EXPECT_EQ(posts_run, posts);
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

}  // namespace
}  // namespace keelhold
