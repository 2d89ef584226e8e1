#include "consensus/effects.hpp"

namespace keelhold {

std::optional<u32> Effects::RequestCheck::find_forgery(const Cluster& cluster) const {
  const auto forged = std::ranges::find_if_not(
      indexes, [&](u32 index) { return is_authentic(cluster, batch->request(index)); });
  return forged != indexes.end() ? std::optional(*forged) : std::nullopt;
}

LogMark EffectQueue::persist(OrderingRecord record) {
  next_.persist.push_back(std::move(record));
  return ++last_mark_;
}

void EffectQueue::on_synced(LogMark mark) {
  KEELHOLD_ASSERT(mark >= synced_ && mark <= last_mark_ - next_.persist.size());
  synced_ = mark;
}

CheckId EffectQueue::check(SharedBatch batch, std::vector<u32> indexes) {
  next_.check_requests.push_back({++last_check_, std::move(batch), std::move(indexes)});
  return last_check_;
}

}  // namespace keelhold
