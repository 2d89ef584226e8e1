#include <sys/eventfd.h>
#include <unistd.h>

#include <future>
#include <numeric>

#include "loop_helpers.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "os/logic_loop.hpp"

namespace keelhold {
namespace {

TEST(Clocks, FollowTheWallForwardsAndKeepGoingWhenItIsSetBack) {
  Clock clock;
  EXPECT_EQ(clock.advance(Time{1000s}, 10s), Time{1000s});
  EXPECT_EQ(clock.advance(Time{500s}, 11s), Time{1001s});
  EXPECT_EQ(clock.advance(Time{502s}, 13s), Time{1003s});
  EXPECT_EQ(clock.advance(Time{2000s}, 14s), Time{2000s});
}

TEST(Clocks, ASmallStepForwardsAndBackWearsOff) {
  Clock clock;
  Time last = clock.advance(Time{1003s}, 0s);
  for (Duration passed = 1s; passed <= 60s; passed += 1s) {
    const Time now = clock.advance(Time{1000s} + passed, passed);
    EXPECT_GT(now, std::exchange(last, now));
  }
  EXPECT_EQ(last, Time{1060s});
}

TEST(Clocks, OneThatIsFarAheadOfTheSystemsIsFoundOut) {
  EXPECT_TRUE(check_not_set_back(Clock().now() + 3s));
  EXPECT_FALSE(check_not_set_back(Clock().now() + 1h));
}

TEST(EventLoops, AnIdleLoopSleepsUntilTheTimeThatPollReturned) {
  EventLoop loop;
  const Time due = loop.now() + 100ms;
  int polls = 0;
  loop.run([&] {
    ++polls;
    if (loop.now() < due) return due;
    loop.stop();
    return never;
  });
  EXPECT_LE(polls, 5);
}

TEST(EventLoops, ATurnIsEventsThenPollThenWhatWasDeferred) {
  EventLoop loop;
  std::string order;
  loop.post([&] {
    loop.defer([&] { order += 'd'; });
    order += 'e';
  });
  loop.stop();
  loop.run([&] {
    order += 'p';
    return never;
  });
  EXPECT_EQ(order, "pepd");
}

TEST(EventLoops, WhatAnEventLeavesForBeforeThePollRunsInTheSameTurn) {
  EventLoop loop;
  std::string order;
  loop.post([&] {
    loop.before_poll([&] { order += 'b'; });
    order += 'e';
  });
  loop.stop();
  loop.run([&] {
    order += 'p';
    return never;
  });
  EXPECT_EQ(order, "pebp");
}

// A descriptor that is always ready, in slots that outlast the test.
TEST(EventLoops, WithSlotsInputIsReadOnceInEachUnlessItBacksUpAndPostedTasksDoNotWait) {
  const Descriptor always_ready(eventfd(1, EFD_CLOEXEC));
  LoopThread thread("test", Priority::normal);
  EventLoop& loop = thread.loop();
  std::optional<Watch> watch;
  std::atomic<int> looks = 0;
  loop.post([&] {
    loop.set_slots(24h, 24h - loop.now().time_since_epoch() % 24h);
    watch.emplace(loop, always_ready.get(), [&] {
      if (++looks < 3) loop.note_backlog();
    });
  });
  EventLoop waiter;
  EXPECT_TRUE(run_until(waiter, [&] { return looks >= 3; }));
  std::atomic<int> tasks = 0;
  for (int posted = 1; posted <= 5; ++posted) {
    loop.post([&] { ++tasks; });
    EXPECT_TRUE(run_until(waiter, [&] { return tasks == posted; }));
  }
  thread.join();
  EXPECT_EQ(looks, 3);
}

TEST(EventLoops, StoppingTwiceInOneRunDoesNotStopTheNext) {
  EventLoop loop;
  loop.run([&] {
    loop.stop();
    return never;
  });
  run_for(loop, 10ms);
}

TEST(EventLoops, ATaskThatKeepsPostingItselfStarvesNothing) {
  EventLoop loop;
  const std::function<void()> again = [&] { loop.post(again); };
  again();
  bool fired = false;
  Timer timer(loop, [&] { fired = true; });
  timer.set(loop.now() + 5ms);
  EXPECT_TRUE(run_until(loop, [&] { return fired; }));
}

TEST(Timers, FireOnceAtTheirLastSettingUnlessCancelledOrDestroyed) {
  EventLoop loop;
  const Time start = loop.now();
  std::vector<Time> firings;
  const auto record = [&] { firings.push_back(loop.now()); };
  Timer moved(loop, record);
  for (const Duration delay : {Duration(1h), Duration(1ms), Duration(30ms)}) moved.set(start + delay);
  Timer cancelled(loop, record);
  cancelled.set(start);
  cancelled.set(never);
  Timer(loop, record).set(start);
  ASSERT_TRUE(run_until(loop, [&] { return !firings.empty(); }));
  run_for(loop, 40ms);
  ASSERT_EQ(firings.size(), 1U);
  EXPECT_GE(firings[0], start + 30ms);
}

TEST(LogicLoops, OrderedQueuesWorkAndFinishInOrder) {
  for (const Queue queue : {Queue::log, Queue::bulk_write}) {
    LogicLoop loop("test");
    std::vector<int> worked;
    std::vector<int> finished;
    std::vector<int> jobs(500);
    std::iota(jobs.begin(), jobs.end(), 0);
    for (const int job : jobs)
      loop.submit(queue, [&, job] { worked.push_back(job); }, [&, job] { finished.push_back(job); });
    ASSERT_TRUE(run_until(loop, [&] { return finished.size() == jobs.size(); }));
    EXPECT_EQ(worked, jobs);
    EXPECT_EQ(finished, jobs);
  }
}

// So a write that fails halts the process before the next one is made.
TEST(LogicLoops, ABulkWriteBeginsOnlyOnceTheLastHasBeenReported) {
  LogicLoop loop("test");
  std::atomic<int> reported = 0;
  std::vector<int> seen;
  for (int job = 0; job < 3; ++job)
    loop.submit(Queue::bulk_write, [&] { seen.push_back(reported); }, [&] { ++reported; });
  std::this_thread::sleep_for(50ms);
  ASSERT_TRUE(run_until(loop, [&] { return reported == 3; }));
  EXPECT_EQ(seen, (std::vector{0, 1, 2}));
}

TEST(LogicLoops, AStuckJobHoldsUpNeitherTheLogNorOtherComputing) {
  std::promise<void> release;
  LogicLoop loop("test", 2);
  const std::shared_future<void> released = release.get_future();
  for (const Queue queue : {Queue::bulk_write, Queue::bulk_read, Queue::compute}) {
    loop.submit(queue, [released] { released.wait(); }, [] {});
  }
  int finished = 0;
  for (const Queue queue : {Queue::log, Queue::compute}) loop.submit(queue, [] {}, [&] { ++finished; });
  EXPECT_TRUE(run_until(loop, [&] { return finished == 2; }));
  release.set_value();
}

// Among a replica's many threads, one in the background gets next to nothing of a busy machine.
TEST(LogicLoops, WorkThatAReplicaMayWaitForHasItsFullShareOfTheProcessors) {
  for (const Queue queue : {Queue::supply, Queue::bulk_write}) {
    LogicLoop loop("test");
    std::optional<int> niceness;
    loop.run(queue, [] { return nice(0); }, [&](int found) { niceness = found; });
    ASSERT_TRUE(run_until(loop, [&] { return niceness.has_value(); }));
    EXPECT_EQ(niceness, nice(0));
  }
}

TEST(LogicLoops, HaltSaysWhyAndExits) {
  EXPECT_EXIT(LogicLoop("test").halt({"the disk is full"}), testing::ExitedWithCode(1), "the disk is full");
}

}  // namespace
}  // namespace keelhold
