#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace keelhold {

// Time in which a process stood still says nothing about those that it waits for. It counts neither against
// them nor for them: whoever was silent before the pause is as silent after it.
class OwnPauses {
 public:
  // Its owner calls look() at least this often while it runs.
  static constexpr Duration beat = 500ms;

  explicit OwnPauses(Time now) : now_(now) {}

  // True if the process has stood still since the last look.
  bool look(Time now) {
    const Duration gap = now - std::exchange(now_, now);
    pause_ = gap > 2 * beat ? gap : Duration{};
    return pause_ != Duration{};
  }

  // Takes the pause that the last look found, if any, out of a wait that began at `since`.
  void discount(Time& since) const {
    if (since < now_) since = std::min(since + pause_, now_);
  }

 private:
  Time now_;
  Duration pause_{};
};

}  // namespace keelhold
