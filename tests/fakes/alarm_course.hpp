#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "fakes/scheduler.hpp"
#include "warden/status.hpp"

namespace keelhold::fakes {

// Follows one alarm through its trouble. tests/cluster/test_monitoring.py fails if the runbook has an alarm
// that no test names in a call of begins_and_ends().
struct AlarmCourse {
  using Step = std::function<void()>;

  void begins_and_ends(std::string_view name, const Step& cause, const Step& mend) const {
    const auto comes_to = [&](bool wanted, Duration within) {
      for (const Time end = scheduler.now() + within; scheduler.now() < end; scheduler.run_for(100ms)) {
        if ((std::ranges::count(alarms(), name, &Alarm::name) > 0) == wanted) return true;
      }
      return false;
    };
    ASSERT_FALSE(comes_to(true, 2s)) << name << " is raised without its trouble";
    cause();
    ASSERT_TRUE(comes_to(true, limit)) << name << " does not begin";
    ASSERT_FALSE(comes_to(false, lasts)) << name << " ends while its trouble lasts";
    mend();
    ASSERT_TRUE(comes_to(false, limit)) << name << " does not end";
    ASSERT_FALSE(comes_to(true, lasts)) << name << " comes back";
  }

  // For a trouble that is switched on and off.
  void begins_and_ends(std::string_view name, const std::function<void(bool)>& set) const {
    begins_and_ends(name, [&] { set(true); }, [&] { set(false); });
  }

  Scheduler& scheduler;
  std::function<std::vector<Alarm>()> alarms;
  Duration lasts = 70s;
  Duration limit = 90s;  // for it to begin, and to end
};

}  // namespace keelhold::fakes
