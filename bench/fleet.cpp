#include "bench/fleet.hpp"

namespace keelhold::bench {

Gateway& Fleet::add(GatewayId id, const SigningKey& key, TransferId first_id, bool is_impatient) {
  const std::size_t index = members_.size();
  Member& member = members_.emplace_back(*this, id, key, first_id, is_impatient);
  if (is_impatient) member.impatience->attach(member.gateway);
  member.sockets.attach(member.logic(), [this, index] { use(index); });
  return use(index);
}

Gateway& Fleet::use(std::size_t index) {
  Member& member = members_[index];
  if (!std::exchange(member.is_stirred, true)) stirred_.push_back(index);
  return member.gateway;
}

u64 Fleet::operations_resent() const {
  u64 total = 0;
  for (const Member& member : members_)
    total += member.impatience ? member.impatience->operations_resent() : 0;
  return total;
}

Time Fleet::poll() {
  const Time now = loop_.now();
  for (auto due = wakes_.begin(); due != wakes_.end() && due->first <= now; ++due) use(due->second);
  for (const std::size_t index : std::exchange(stirred_, {})) {
    Member& member = members_[index];
    member.is_stirred = false;
    const Time wake = member.logic().poll();
    if (wake == member.wake) continue;
    wakes_.erase({std::exchange(member.wake, wake), index});
    wakes_.emplace(wake, index);
  }
  return wakes_.empty() ? never : wakes_.begin()->first;
}

}  // namespace keelhold::bench
