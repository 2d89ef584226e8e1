#include "history/gathering.hpp"

#include <algorithm>

#include "history/entries.hpp"
#include "history/remnants.hpp"

namespace keelhold {

std::optional<std::vector<Digest>> gather_roots(const TreeNode& node, std::span<const StoreAtHand> stores) {
  if (stores.empty()) return std::nullopt;
  for (const StoreAtHand& store : stores) store.history->try_every_copy();
  std::vector<Remnant> remnants;
  for (const StoreAtHand& store : stores) {
    std::vector<Bytes> lists;
    auto roots = store.history->roots(node, &lists);
    if (roots) return std::move(*roots);
    store.on_flaw(roots.error());
    for (Bytes& list : lists) remnants.push_back({store.seat, std::move(list)});
  }
  return mend_roots(stores.front().history->shape(), node, remnants);
}

std::optional<Bytes> gather_entries(const TreeNode& segment, std::span<const StoreAtHand> stores) {
  const auto roots = gather_roots(segment, stores);
  if (!roots) return std::nullopt;
  const TreeShape shape = stores.front().history->shape();
  std::vector<Bytes> chunks(roots->size());
  std::vector<std::vector<Remnant>> remnants(roots->size());
  for (const StoreAtHand& store : stores) {
    StoredHistory::ChunkRun run = store.history->chunks(segment, 0, chunks.size());
    if (run.flaw) store.on_flaw(*run.flaw);
    for (const Bytes& chunk : run.chunks) place_chunk(*roots, root_of_chunk(shape, chunk), chunk, chunks);
    if (std::ranges::none_of(chunks, &Bytes::empty)) break;
    for (auto& [chunk, packed] : run.remnants) remnants[chunk].push_back({store.seat, std::move(packed)});
  }
  Bytes entries;
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    Bytes& chunk = chunks[index];
    if (chunk.empty()) chunk = mend_chunk(shape, (*roots)[index], remnants[index]).value_or(Bytes());
    if (chunk.empty()) return std::nullopt;
    entries.insert(entries.end(), chunk.begin(), chunk.end());
  }
  return entries;
}

}  // namespace keelhold
