#include "io/event_loop.hpp"

#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "io/clock.hpp"
#include "io/descriptor.hpp"

namespace keelhold {
namespace {

namespace asio = boost::asio;
using Executor = asio::io_context::executor_type;
using Tasks = std::vector<std::function<void()>>;

// Timers run on the steady clock. Looking at the wall clock this often notices when it has jumped ahead.
constexpr Duration longest_sleep = 10s;

}  // namespace

struct EventLoop::State {
  // Only the loop's own thread touches the context. Other threads come in through `posted`, and ring the
  // bell after they have let go of the mutex, so that a background thread cannot be descheduled holding it.
  asio::io_context context{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  Clock clock;
  Tasks deferred;

  std::mutex mutex;
  Tasks posted;
  Descriptor bell{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::optional<Watch> bell_watch;
  std::atomic<std::thread::id> runner;
  bool stopping = false;
  Duration least_turn{};
  std::chrono::steady_clock::time_point turn_began;

  void run_posted() {
    eventfd_t rings = 0;
    eventfd_read(bell.get(), &rings);
    Tasks tasks;
    {
      const std::lock_guard lock(mutex);
      tasks.swap(posted);
    }
    for (const auto& task : tasks) task();
  }

  void run_deferred() {
    while (!deferred.empty()) {
      for (const auto& task : std::exchange(deferred, {})) task();
    }
  }

  // Waits for an event, then handles all that were ready with it, and none that come later.
  void handle_events() {
    if (least_turn > 0s) std::this_thread::sleep_until(turn_began + least_turn);
    context.run_one();
    turn_began = std::chrono::steady_clock::now();
    bool reached_end = false;
    asio::post(context, [&reached_end] { reached_end = true; });
    while (!reached_end) context.run_one();
  }
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  state_->bell_watch.emplace(*this, state_->bell.get(), [this] { state_->run_posted(); });
}

EventLoop::~EventLoop() = default;

void EventLoop::run(const std::function<Time()>& poll) {
  Timer wake(*this, [] {});
  state_->runner = std::this_thread::get_id();
  while (true) {
    if (poll) wake.set(poll());
    state_->run_deferred();
    if (std::exchange(state_->stopping, false)) break;
    state_->handle_events();
  }
  state_->runner = std::thread::id();
}

void EventLoop::set_least_turn(Duration least) {
  state_->least_turn = least;
}

void EventLoop::defer(std::function<void()> task) {
  state_->deferred.push_back(std::move(task));
}

Time EventLoop::now() {
  return state_->clock.now();
}

void EventLoop::post(std::function<void()> task) {
  bool first = false;
  {
    const std::lock_guard lock(state_->mutex);
    first = state_->posted.empty();
    state_->posted.push_back(std::move(task));
  }
  if (first) eventfd_write(state_->bell.get(), 1);
}

void EventLoop::stop() {
  if (state_->runner.load() == std::this_thread::get_id()) {
    state_->stopping = true;
  } else {
    post([this] { state_->stopping = true; });
  }
}

struct Timer::State : std::enable_shared_from_this<State> {
  State(EventLoop::State& loop, std::function<void()> handler)
      : clock(loop.clock), timer(loop.context.get_executor()), on_due(std::move(handler)) {}

  // A timer that is put off stays armed for the earlier time, which saves a system call in most turns.
  void arm() {
    if (due >= armed_for) return;
    armed_for = due;
    const Time now = clock.now();
    timer.expires_after(std::clamp(due, now, now + longest_sleep) - now);
    timer.async_wait([self = shared_from_this()](boost::system::error_code error) {
      if (!error) self->on_expiry();
    });
  }

  void on_expiry() {
    armed_for = never;
    if (clock.now() < due) return arm();
    due = never;
    on_due();
  }

  Clock& clock;
  asio::basic_waitable_timer<std::chrono::steady_clock, asio::wait_traits<std::chrono::steady_clock>,
                             Executor>
      timer;
  std::function<void()> on_due;
  Time due = never;
  Time armed_for = never;
};

Timer::Timer(EventLoop& loop, std::function<void()> on_due)
    : state_(std::make_shared<State>(*loop.state_, std::move(on_due))) {}

Timer::~Timer() {
  state_->due = never;
  state_->timer.cancel();
}

void Timer::set(Time due) {
  state_->due = due;
  state_->arm();
}

struct Watch::State : std::enable_shared_from_this<State> {
  using Stream = asio::posix::basic_stream_descriptor<Executor>;

  State(EventLoop::State& loop, int descriptor) : stream(loop.context.get_executor(), descriptor) {}

  void await_readable() {
    if (!reading || std::exchange(awaiting_readable, true)) return;
    stream.async_wait(Stream::wait_read, [self = shared_from_this()](boost::system::error_code /*error*/) {
      self->awaiting_readable = false;
      if (self->reading) self->on_readable();
      self->await_readable();
    });
  }

  void await_writable() {
    if (std::exchange(awaiting_writable, true)) return;
    stream.async_wait(Stream::wait_write, [self = shared_from_this()](boost::system::error_code /*error*/) {
      self->awaiting_writable = false;
      if (self->stream.is_open()) self->on_writable();
    });
  }

  Stream stream;
  std::function<void()> on_readable;
  std::function<void()> on_writable;
  bool reading = false;
  bool awaiting_readable = false;
  bool awaiting_writable = false;
};

Watch::Watch(EventLoop& loop, int descriptor, std::function<void()> on_readable,
             std::function<void()> on_writable)
    : state_(std::make_shared<State>(*loop.state_, descriptor)) {
  state_->on_readable = std::move(on_readable);
  state_->on_writable = std::move(on_writable);
  set_reading(static_cast<bool>(state_->on_readable));
}

Watch::~Watch() {
  state_->reading = false;
  state_->stream.release();
}

void Watch::set_reading(bool reading) {
  state_->reading = reading;
  state_->await_readable();
}

void Watch::await_writable() {
  state_->await_writable();
}

LoopThread::LoopThread(std::string name, Priority priority, std::function<Time()> poll)
    : thread_(start_thread(std::move(name), priority, [this, poll = std::move(poll)] { loop_.run(poll); })) {}

void LoopThread::join() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

}  // namespace keelhold
