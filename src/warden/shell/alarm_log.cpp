#include "warden/shell/alarm_log.hpp"

#include "net/floods.hpp"

namespace keelhold {
namespace {

constexpr Duration look_beat = 100ms;

}  // namespace

WardenStatus full_status(const Warden& warden, Time now) {
  WardenStatus status = warden.status();
  status.release = this_release();
  if (const auto source = flood_source(now)) add_flood_alarm(status.alarms, *source, "the warden");
  return status;
}

void AlarmLog::poll(Time now) {
  if (now < next_look_) return;
  next_look_ = now + look_beat;
  note(full_status(warden_, now));
}

void AlarmLog::note(const WardenStatus& status) {
  std::set<std::string> raised;
  for (const Alarm& alarm : status.alarms) {
    if (!raised.insert(alarm.name).second || raised_.erase(alarm.name) > 0) continue;
    logger_.write(Severity::warning, alarm.detail, {{"alarm", alarm.name}});
  }
  for (const std::string& name : std::exchange(raised_, std::move(raised))) {
    logger_.write(Severity::info, "the alarm has ended", {{"alarm", name}});
  }
}

}  // namespace keelhold
