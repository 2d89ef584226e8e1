#include "net/repeat_callers.hpp"

namespace keelhold {

void RepeatCallers::on_left(IpAddress ip, Time now) {
  const std::lock_guard lock(mutex_);
  departures_.emplace_back(now, ip);
  ++sources_[ip].left;
  forget_old(now);
}

bool RepeatCallers::is_excess(IpAddress ip, Time now) {
  const std::lock_guard lock(mutex_);
  forget_old(now);
  const auto source = sources_.find(ip);
  if (source == sources_.end() || source->second.returned == source->second.left) return false;
  ++source->second.returned;
  if (!affordable_.allows(now)) return true;
  affordable_.spend(now, affordable_gap);
  return false;
}

void RepeatCallers::forget_old(Time now) {
  while (!departures_.empty() &&
         (departures_.front().first + memory <= now || departures_.size() > max_remembered)) {
    const auto source = sources_.find(departures_.front().second);
    departures_.pop_front();
    if (source->second.returned > 0) --source->second.returned;
    if (--source->second.left == 0) sources_.erase(source);
  }
}

}  // namespace keelhold
