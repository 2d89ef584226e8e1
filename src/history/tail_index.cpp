#include "history/tail_index.hpp"

namespace keelhold {

std::size_t TailIndex::bucket(GatewayId gateway, TransferId id) const {
  const u64 mixed = (id + gateway * std::rotl(salt_, 32)) * salt_;
  return ((mixed ^ (mixed >> 32)) * salt_) >> (64 - std::countr_zero(segment_entries_));
}

bool TailIndex::catch_up(const Journal& journal) {
  if (start_ != journal.tail_start() || start_ + earlier_.size() > journal.size()) {
    start_ = journal.tail_start();
    newest_.assign(segment_entries_, none);
    earlier_.clear();
    voids_.clear();
  }
  const Position end = std::min(journal.size(), start_ + earlier_.size() + entries_per_step);
  for (Position position = start_ + earlier_.size(); position < end; ++position) {
    const JournalEntry entry = journal.entry(position);
    if (entry.kind == EntryKind::void_ids) voids_[{entry.gateway, entry.id}] = position;
    const auto offset = static_cast<u32>(position - start_);
    earlier_.push_back(decides_id(entry.kind) && entry.kind != EntryKind::void_ids
                           ? std::exchange(newest_[bucket(entry.gateway, entry.id)], offset)
                           : none);
  }
  return end == journal.size();
}

std::optional<Position> TailIndex::find(const Journal& journal, GatewayId gateway, TransferId id) const {
  for (u32 offset = newest_[bucket(gateway, id)]; offset != none; offset = earlier_[offset]) {
    if (journal.entry(start_ + offset).decides(gateway, id)) return start_ + offset;
  }
  const auto range = voids_.lower_bound(std::pair(gateway, id));
  if (range != voids_.end() && journal.entry(range->second).decides(gateway, id)) return range->second;
  return std::nullopt;
}

}  // namespace keelhold
