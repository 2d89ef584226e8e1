#include "cluster/store_stream.hpp"

#include <set>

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
  if (roots.size() != 1) return {};
  const StoredHistory::ChunkRun run =
      history_.chunks({{0, next_}, *roots.begin()}, 0, history_.shape().chunks());
  if (run.flaw) return failure("{}", run.flaw->cause);
  for (const Bytes& chunk : run.chunks) buffer_.insert(buffer_.end(), chunk.begin(), chunk.end());
  ++next_;
  return {};
}

}  // namespace keelhold
