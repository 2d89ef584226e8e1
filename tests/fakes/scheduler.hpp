#pragma once

#include <functional>

#include "fakes/random.hpp"

namespace keelhold::fakes {

inline constexpr Time start_of_time{std::chrono::seconds(1'800'000'000)};

// True time, and everything that is yet to happen. Events of one moment run in the order they were added.
class Scheduler {
 public:
  explicit Scheduler(u64 seed = 0) : random_(seed) {}

  Time now() const { return now_; }
  Duration elapsed() const { return now_ - start_of_time; }
  Random& random() { return random_; }

  void at(Time when, std::function<void()> event);
  void after(Duration delay, std::function<void()> event) { at(now_ + delay, std::move(event)); }

  void run_for(Duration duration);
  // Stops at the first event after which `done` holds. False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit);

 private:
  struct Entry {
    Time when;
    u64 order = 0;
    std::size_t slot = 0;

    auto operator<=>(const Entry&) const = default;
  };

  bool run_next(Time deadline);

  Random random_;
  Time now_ = start_of_time;
  u64 events_added_ = 0;
  std::vector<Entry> heap_;
  std::vector<std::function<void()>> slots_;
  std::vector<std::size_t> free_slots_;
};

}  // namespace keelhold::fakes
