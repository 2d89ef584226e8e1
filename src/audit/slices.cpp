#include "audit/slices.hpp"

#include "audit/any_entry.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

u64 slice_entries(const Cluster& cluster) {
  return std::min(cluster.segment_entries(), limits::entries_per_slice);
}

Digest root_of_run(std::span<const ByteView> entries) {
  MerkleTree tree;
  tree.append_all(entry_leaves(entries));
  return tree.root();
}

void SliceRoots::append(const Digest& root) {
  Digest joined = root;
  for (u64 below = count++; below % 2 == 1; below /= 2) {
    joined = merkle_parent(subtrees.back(), joined);
    subtrees.pop_back();
  }
  subtrees.push_back(joined);
}

Digest SliceRoots::root(std::optional<Digest> last) const {
  for (auto left = subtrees.rbegin(); left != subtrees.rend(); ++left)
    last = last ? merkle_parent(*left, *last) : *left;
  return last.value_or(Digest{});
}

Query slice_query(const Cluster& cluster, const BlockHeader& header, Position start,
                  std::function<void(HashedSlice)> done) {
  const u64 width = slice_entries(cluster);
  KEELHOLD_ASSERT(start % width == 0 && start < header.journal_size);
  const u64 count = std::min(width, header.journal_size - start);
  const u64 slices = (header.journal_size - 1) / width + 1;
  auto examine = [=, journal_root = header.journal_root, done = std::move(done)](const FromDoor& reply) {
    const auto* run = std::get_if<JournalRun>(&reply);
    if (run != nullptr && run->entries.empty()) return Query::Finding::not_here;
    // The path is the first entry's, so it starts with this many siblings inside the slice.
    const auto inside = static_cast<std::ptrdiff_t>(std::bit_width(count - 1));
    if (run == nullptr || std::ssize(run->path) < inside) return Query::Finding::lie;
    const std::vector<ByteView> entries = split_entries(run->entries);
    if (entries.size() != count || &entries.back().back() != &run->entries.back()) return Query::Finding::lie;
    const Digest root = root_of_run(entries);
    const MerklePath above(run->path.begin() + inside, run->path.end());
    if (merkle_root_from(root, start / width, slices, above) != journal_root) return Query::Finding::lie;
    done({run->entries, root});
    return Query::Finding::answered;
  };
  return {ReadJournal{.start = start, .count = static_cast<u32>(count), .journal_size = header.journal_size},
          std::move(examine), [] { return true; }};
}

}  // namespace keelhold
