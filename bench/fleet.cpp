#include "bench/fleet.hpp"

namespace keelhold::bench {

Gateway& Fleet::add(GatewayId id, const SigningKey& key, TransferId first_id) {
  const std::size_t index = members_.size();
  Member& member = members_.emplace_back(*this, id, key, first_id);
  member.sockets.attach(member.gateway, [this, index] { use(index); });
  return use(index);
}

Gateway& Fleet::use(std::size_t index) {
  Member& member = members_[index];
  if (!std::exchange(member.is_stirred, true)) stirred_.push_back(index);
  return member.gateway;
}

Time Fleet::poll() {
  const Time now = loop_.now();
  for (auto due = wakes_.begin(); due != wakes_.end() && due->first <= now; ++due) use(due->second);
  for (const std::size_t index : std::exchange(stirred_, {})) {
    Member& member = members_[index];
    member.is_stirred = false;
    const Time wake = member.gateway.poll();
    if (wake == member.wake) continue;
    wakes_.erase({std::exchange(member.wake, wake), index});
    wakes_.emplace(wake, index);
  }
  return wakes_.empty() ? never : wakes_.begin()->first;
}

}  // namespace keelhold::bench
