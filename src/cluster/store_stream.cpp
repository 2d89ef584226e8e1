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
      const auto is_ours =
          source_.has_entry((next_ + 1) * width - 1, split_entries(run.chunks.back()).back());
      KEELHOLD_TRY(is_ours);
      if (!*is_ours) continue;
    }
    for (const Bytes& chunk : run.chunks) buffer_.insert(buffer_.end(), chunk.begin(), chunk.end());
    ++next_;
    last_had_rivals_ = roots.size() > 1;
    return {};
  }
  return outcome;
}

}  // namespace keelhold
