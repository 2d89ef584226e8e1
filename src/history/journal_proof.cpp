#include "history/journal_proof.hpp"

namespace keelhold {

bool JournalProver::needs_the_cut(const Journal& journal) const {
  return cut_ > 0 && whole_ < journal.segment_roots().size() && cut_path_.empty();
}

std::optional<Digest> JournalProver::before_cut(std::size_t height) const {
  std::optional<Digest> root;
  for (std::size_t level = 0; level < height; ++level) {
    if ((cut_ >> level) % 2 == 1) root = root ? merkle_parent(cut_path_[level], *root) : cut_path_[level];
  }
  return root;
}

// Below the level where an entry's way parts from the cut's, its siblings are whole. There its sibling is
// cut short, and above that the siblings to the right did not exist yet.
MerklePath JournalProver::shortened(const MerklePath& path, u64 offset) const {
  const auto parting = static_cast<std::size_t>(std::bit_width(offset ^ cut_) - 1);
  MerklePath result(path.begin(), path.begin() + static_cast<std::ptrdiff_t>(parting));
  if (const auto rest = before_cut(parting)) result.push_back(*rest);
  for (std::size_t level = parting + 1; level < path.size(); ++level) {
    if ((offset >> level) % 2 == 1) result.push_back(path[level]);
  }
  return result;
}

void JournalProver::append_upper_path(const Journal& journal, ProvenEntry& proven) {
  if (cut_ > 0 && !cut_root_) {
    cut_root_ = cut_path_.empty() ? journal.tail_tree().root(cut_) : before_cut(cut_path_.size());
  }
  const MerklePath upper =
      journal.segment_roots().path(proven.position / segment_entries_, whole_, cut_root_);
  proven.path.insert(proven.path.end(), upper.begin(), upper.end());
}

ProvenEntry JournalProver::prove_in_tail(const Journal& journal, Position position) {
  ProvenEntry proven{position, journal.entry(position),
                     journal.tail_tree().path(position - journal.tail_start(), cut_)};
  append_upper_path(journal, proven);
  return proven;
}

ProvenEntry JournalProver::extend(const Journal& journal, ProvenEntry proven) {
  if (proven.position / segment_entries_ == whole_) {
    proven.path = shortened(proven.path, proven.position % segment_entries_);
  }
  append_upper_path(journal, proven);
  return proven;
}

}  // namespace keelhold
