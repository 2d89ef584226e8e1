#include "cluster/store_stream.hpp"

#include <set>

#include "audit/any_entry.hpp"

namespace keelhold {

StoreStream::int_type StoreStream::underflow() {
  buffer_.clear();
  if (outcome_) outcome_ = read_next();
  setg(buffer_.data(), buffer_.data(), buffer_.data() + buffer_.size());
  return buffer_.empty() ? traits_type::eof() : traits_type::to_int_type(buffer_.front());
}

Expected<> StoreStream::read_next() {
  if (next_ % numbers_per_folder == 0) {
    auto listed = store_->list_folder(ObjectKind::segment, 0, next_ / numbers_per_folder);
    KEELHOLD_TRY(listed);
    folder_ = std::move(*listed);
  }
  std::set<Digest> roots;
  for (const ObjectId& id : folder_) {
    if (id.node.number == next_) roots.insert(id.root);
  }
  const u64 width = cluster_.segment_entries();
  // Positions leap where an earlier recovery may have given entries up.
  const auto is_here = [&](const Leap& leap) { return leap.index / width == next_; };
  const bool ends_a_cluster = (cluster_.genesis().descent && next_ == cluster_.first_entries() / width) ||
                              std::ranges::any_of(cluster_.positions().leaps, is_here);
  const bool is_in_doubt = roots.size() > 1 || last_had_rivals_ || ends_a_cluster;
  Expected<> outcome;
  for (const Digest& root : roots) {
    const StoredHistory::ChunkRun run = history_.chunks({{0, next_}, root}, 0, history_.shape().chunks());
    if (run.flaw) {
      outcome = failure("{}", run.flaw->cause);
      continue;
    }
    if (is_in_doubt) {
      const auto belongs = is_ours(next_, run);
      KEELHOLD_TRY(belongs);
      if (!*belongs) continue;
    }
    for (const Bytes& chunk : run.chunks) buffer_.insert(buffer_.end(), chunk.begin(), chunk.end());
    ++next_;
    last_had_rivals_ = roots.size() > 1;
    return {};
  }
  return outcome && !roots.empty() ? check_only_rivals_follow() : outcome;
}

Expected<bool> StoreStream::is_ours(SegmentNumber number, const StoredHistory::ChunkRun& run) {
  return source_.has_entry((number + 1) * cluster_.segment_entries() - 1,
                           split_entries(run.chunks.back()).back());
}

// The names show no gap where a segment that was given up stands in for the missing one.
Expected<> StoreStream::check_only_rivals_follow() {
  std::set<ObjectId> rest;
  KEELHOLD_TRY(store_->list(ObjectKind::segment, 0, [&](const ObjectId& id) {
    if (id.node.number >= next_) rest.insert(id);
    return true;
  }));
  for (const ObjectId& id : rest) {
    const StoredHistory::ChunkRun run = history_.chunks({id.node, id.root}, history_.shape().chunks() - 1, 1);
    if (run.flaw) return failure("{}", run.flaw->cause);
    const auto belongs = is_ours(id.node.number, run);
    KEELHOLD_TRY(belongs);
    if (!*belongs) continue;
    // It has been stored meanwhile.
    if (id.node.number == next_) return {};
    return failure("it has a GAP: segment {} is missing, and the next that it has is {}", next_,
                   id.node.number);
  }
  return {};
}

}  // namespace keelhold
