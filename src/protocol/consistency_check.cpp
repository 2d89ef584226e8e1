#include "protocol/consistency_check.hpp"

#include "base/merkle.hpp"
#include "protocol/entry_format.hpp"

namespace keelhold {
namespace {

// Of the leaves before `index`, from that leaf's true path among `count`.
Digest root_before(u64 index, u64 count, const MerklePath& path) {
  std::optional<Digest> root;
  auto sibling = path.begin();
  for (u64 last = count - 1; index > 0; index /= 2, last /= 2) {
    if (index % 2 == 1) root = root ? merkle_parent(*sibling, *root) : *sibling;
    if (index % 2 == 1 || index < last) ++sibling;
  }
  return root.value_or(Digest{});
}

}  // namespace

ConsistencyCheck::ConsistencyCheck(const DiskMark& mark, const BlockHeader& header)
    : mark_(mark), size_(header.journal_size), root_(header.journal_root) {
  if (mark.size >= size_) is_consistent_ = mark.size == size_ && mark.root == root_;
}

void ConsistencyCheck::on_answer(const JournalRun& run) {
  if (is_consistent_.has_value() || run.start != mark_.size) return;
  if (entry_length(run.entries) != run.entries.size()) return;
  if (merkle_root_from(entry_leaf(run.entries), mark_.size, size_, run.path) != root_) return;
  is_consistent_ = root_before(mark_.size, size_, run.path) == mark_.root;
}

}  // namespace keelhold
