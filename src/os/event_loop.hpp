#pragma once

#include <functional>
#include <memory>

#include "base/time.hpp"
#include "os/threads.hpp"

namespace keelhold {

// One thread's events, in turns: handle what is ready, call poll, then run what was deferred.
//
// Timers, watches, connections and the like belong to one loop. They are used on its thread, or while it is
// not running, and destroyed before it. Each may be destroyed inside its own handler, and calls nothing
// after.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Until stop(). `poll` is called at the start, in every turn, and no later than the time that it returns.
  // The loop may be run again afterwards.
  void run(const std::function<Time()>& poll = {});

  // In place of run(), for a loop that shares a thread: one turn, which never sleeps. The next is due at the
  // time returned, or when descriptor() is readable, and then `has_events`. The thread may change between
  // turns.
  Time turn(const std::function<Time()>& poll, bool has_events);
  int descriptor() const;

  // Turns then begin at least this far apart. For a loop with thousands of connections: waking a thread costs
  // more than a small message does, so a steady stream is better taken in handfuls. A lone event never waits.
  void set_least_turn(Duration least);

  // For a loop whose input is needed only when a slot of the clock begins. Under a steady stream it then
  // looks at its descriptors and timers once in each slot, `lead` before the next. Posted tasks still run at
  // once, and a lone event never waits.
  void set_slots(Duration length, Duration lead);
  // A handler has left input unread, so the next look comes after the least turn, whatever the slots.
  void note_backlog();

  // For a busy loop, which other events wake often enough. While this is above zero, post_unhurried() does not
  // wake the loop, which then sleeps no longer than this. Only for run().
  void set_longest_nap(std::chrono::milliseconds longest);

  // Runs `task` before the next call of poll, once the events that are ready have been handled.
  void before_poll(std::function<void()> task);
  // Runs `task` at the end of this turn. That is how many sends become one write.
  void defer(std::function<void()> task);

  // Any thread may call these. Posted tasks run in order.
  Time now();
  void post(std::function<void()> task);
  // For a task that may wait for the end of a nap. It keeps its place among the others.
  void post_unhurried(std::function<void()> task);
  // At the end of this turn; from another thread, once what was posted before has run.
  void stop();

 private:
  friend class Timer;
  friend class Watch;
  struct State;
  std::unique_ptr<State> state_;
};

class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> on_due);
  Timer(const Timer&) = delete;
  ~Timer();

  // Replaces any earlier setting. `never` cancels it.
  void set(Time due);

 private:
  friend class EventLoop;
  struct State;
  std::shared_ptr<State> state_;
};

// Calls `on_readable` in every turn in which a descriptor (a socket, pipe, pidfd or signalfd) can be read or
// has ended. The descriptor must stay open for as long as the watch exists.
class Watch {
 public:
  Watch(EventLoop& loop, int descriptor, std::function<void()> on_readable,
        std::function<void()> on_writable = {});
  Watch(const Watch&) = delete;
  ~Watch();

  // On from the start, if there is an `on_readable`.
  void set_reading(bool reading);
  // Asks for one call of `on_writable`.
  void await_writable();

 private:
  friend class EventLoop;
  struct State;
  std::shared_ptr<State> state_;
};

// A loop that runs on a thread of its own from construction.
class LoopThread {
 public:
  LoopThread(std::string name, Priority priority, std::function<Time()> poll = {});
  ~LoopThread() { join(); }

  EventLoop& loop() { return loop_; }

  // Stops the loop. What belongs to it can then be destroyed from the calling thread.
  void join();

 private:
  EventLoop loop_;
  std::thread thread_;
};

}  // namespace keelhold
