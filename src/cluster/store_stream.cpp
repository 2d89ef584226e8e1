#include "cluster/store_stream.hpp"

#include <set>

#include "audit/any_entry.hpp"

namespace keelhold {

StoreStream::int_type StoreStream::underflow() {
  if (next_chunk_ == chunks_.size()) {
    if (!has_ended_) outcome_ = read_next();
    has_ended_ = next_chunk_ == chunks_.size();
    if (has_ended_) return traits_type::eof();
  }
  Bytes& chunk = chunks_[next_chunk_++];
  char* first = reinterpret_cast<char*>(chunk.data());
  setg(first, first, first + chunk.size());
  return traits_type::to_int_type(*first);
}

void StoreStream::read_ahead() {
  for (; !reads_.is_full(); ++unasked_) {
    if (unasked_ % numbers_per_folder == 0) {
      auto listed = store_->list_folder(ObjectKind::segment, 0, unasked_ / numbers_per_folder);
      folder_ = listed.value_or(std::vector<ObjectId>{});
      if (!listed) {
        reads_.push([error = listed.error()] { return Expected<Candidates>(tl::unexpect, error); });
        continue;
      }
    }
    std::set<Digest> roots;
    for (const ObjectId& id : folder_) {
      if (id.node.number == unasked_) roots.insert(id.root);
    }
    reads_.push([this, roots = std::move(roots), number = unasked_]() -> Expected<Candidates> {
      Candidates runs;
      for (const Digest& root : roots)
        runs.push_back(history_.chunks({{0, number}, root}, 0, history_.shape().chunks()));
      return runs;
    });
  }
}

Expected<> StoreStream::read_next() {
  read_ahead();
  auto runs = reads_.pop();
  KEELHOLD_TRY(runs);
  const u64 width = cluster_.segment_entries();
  // Positions leap where an earlier recovery may have given entries up.
  const auto is_here = [&](const Leap& leap) { return leap.index / width == next_; };
  const bool ends_a_cluster = (cluster_.genesis().descent && next_ == cluster_.first_entries() / width) ||
                              std::ranges::any_of(cluster_.positions().leaps, is_here);
  const bool is_in_doubt = runs->size() > 1 || last_had_rivals_ || ends_a_cluster;
  Expected<> outcome;
  for (StoredHistory::ChunkRun& run : *runs) {
    if (run.flaw) {
      outcome = failure("{}", run.flaw->cause);
      continue;
    }
    if (is_in_doubt) {
      const auto belongs = is_ours(next_, run);
      KEELHOLD_TRY(belongs);
      if (!*belongs) continue;
    }
    chunks_ = std::move(run.chunks);
    next_chunk_ = 0;
    ++next_;
    last_had_rivals_ = runs->size() > 1;
    return {};
  }
  return outcome && !runs->empty() ? check_only_rivals_follow() : outcome;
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
