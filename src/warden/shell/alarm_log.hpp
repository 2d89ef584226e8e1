#pragma once

#include <set>

#include "os/logger.hpp"
#include "warden/warden.hpp"

namespace keelhold {

// With the alarms that only the warden's process knows of.
WardenStatus full_status(const Warden& warden, Time now);

// Writes a line when an alarm is raised and when it ends, so that the log tells of those that nobody saw.
class AlarmLog {
 public:
  AlarmLog(const Warden& warden, Logger& logger) : warden_(warden), logger_(logger) {}

  // After each of the warden's polls.
  void poll(Time now);
  // For a status that goes to an operator: an alarm that somebody has seen is in the log, however brief.
  void note(const WardenStatus& status);

 private:
  const Warden& warden_;
  Logger& logger_;
  std::set<std::string> raised_;
  Time next_look_;
};

}  // namespace keelhold
