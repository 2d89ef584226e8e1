#include "door/throttled_members.hpp"

#include <utility>

namespace keelhold {

std::bitset<observed_seconds> ThrottledMembers::History::as_of(Duration::rep later) const {
  return throttled << static_cast<std::size_t>(later - second);
}

void ThrottledMembers::on_throttled(u32 member, Time now) {
  const Duration::rep second = now.time_since_epoch() / 1s;
  if (std::exchange(pruned_in_, second) != second)
    std::erase_if(members_, [&](const auto& one) { return one.second.as_of(second).none(); });
  History& history = members_[member];
  history = {second, history.as_of(second).set(0)};
}

std::vector<u32> ThrottledMembers::flooding(Time now) const {
  std::vector<u32> found;
  for (const auto& [member, history] : members_) {
    if (history.as_of(now.time_since_epoch() / 1s).count() > observed_seconds / 2) found.push_back(member);
    if (found.size() > max_flooders) return {};
  }
  return found;
}

}  // namespace keelhold
