#include "history/shared_cover.hpp"

namespace keelhold {
namespace {

// 32 MB. Further damaged segments are searched by their own rows, as far as those are intact.
constexpr u64 max_rows_of_damaged = 1'000'000;

}  // namespace

SharedCover::ByEnd::iterator SharedCover::erase(ByEnd::iterator subtree) {
  rows_ -= subtree->second->summary.rows.size();
  snapshot_ = nullptr;
  return by_end_.erase(subtree);
}

void SharedCover::erase(SegmentRange range) {
  auto next = by_end_.upper_bound(range.first);
  while (next != by_end_.end() && shape_.first_segment(next->second->node.id) < range.end) next = erase(next);
}

void SharedCover::add(Subtree subtree) {
  const NodeId id = subtree.node.id;
  if (const auto known = over(id); known && known->id != id) return;
  const std::scoped_lock lock(mutex_);
  erase(SegmentRange{shape_.first_segment(id), shape_.end_segment(id)});
  damaged_.erase(damaged_.upper_bound(shape_.first_segment(id)),
                 damaged_.upper_bound(shape_.end_segment(id)));
  rows_ += subtree.summary.rows.size();
  by_end_[shape_.end_segment(id)] = std::make_shared<const Subtree>(std::move(subtree));
  snapshot_ = nullptr;
}

void SharedCover::add_damaged(Subtree segment) {
  const NodeId id = segment.node.id;
  if (over(id)) return;
  const std::scoped_lock lock(mutex_);
  u64 rows = segment.summary.rows.size();
  for (const auto& [end, other] : damaged_) rows += other->summary.rows.size();
  if (rows > max_rows_of_damaged) segment = {segment.node, {summarize(segment.summary.rows)}};
  damaged_[shape_.end_segment(id)] = std::make_shared<const Subtree>(std::move(segment));
  snapshot_ = nullptr;
}

bool SharedCover::has_damaged(SegmentNumber segment) const {
  const std::scoped_lock lock(mutex_);
  return damaged_.contains(segment + 1);
}

void SharedCover::remove(SegmentRange range) {
  const std::scoped_lock lock(mutex_);
  erase(range);
}

void SharedCover::trim_to(u64 rows) {
  const std::scoped_lock lock(mutex_);
  for (auto next = by_end_.begin(); rows_ > rows; ++next) {
    const Subtree& old = *next->second;
    if (old.lacks_rows) continue;
    rows_ -= old.summary.rows.size();
    next->second = std::make_shared<const Subtree>(
        Subtree{.node = old.node, .summary = {{}, old.summary.entry_bytes}, .lacks_rows = true});
    snapshot_ = nullptr;
  }
}

std::optional<TreeNode> SharedCover::over(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const auto found = by_end_.upper_bound(shape_.first_segment(node));
  if (found == by_end_.end() || !shape_.contains(found->second->node.id, node)) return std::nullopt;
  return found->second->node;
}

SegmentNumber SharedCover::end() const {
  const std::scoped_lock lock(mutex_);
  return std::max(by_end_.empty() ? 0 : by_end_.rbegin()->first,
                  damaged_.empty() ? 0 : damaged_.rbegin()->first);
}

SharedCover::Totals SharedCover::totals(SegmentNumber end) const {
  Totals totals;
  const std::scoped_lock lock(mutex_);
  for (const auto& [its_end, subtree] : by_end_) {
    totals.segments += std::min(its_end, end) - std::min(shape_.first_segment(subtree->node.id), end);
    totals.entry_bytes += subtree->summary.entry_bytes;
  }
  return totals;
}

std::shared_ptr<const Cover> SharedCover::snapshot() const {
  const std::scoped_lock lock(mutex_);
  if (!snapshot_) {
    Cover all;
    all.reserve(by_end_.size() + damaged_.size());
    for (const auto& [end, subtree] : by_end_) all.push_back(subtree);
    for (const auto& [end, subtree] : damaged_) all.push_back(subtree);
    std::ranges::sort(all, {}, [&](const auto& one) { return shape_.end_segment(one->node.id); });
    snapshot_ = std::make_shared<const Cover>(std::move(all));
  }
  return snapshot_;
}

}  // namespace keelhold
