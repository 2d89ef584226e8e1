#include "history/page_draft.hpp"

namespace keelhold {

bool PageDraft::add(FoundEntry found) {
  auto view = view_of(found.entry, member_);
  // Whoever asks by position can name any entry.
  has_refused_ = !view || !view->head.names(member_);
  if (has_refused_) return false;
  PageEntry entry{found.position, std::move(*view)};
  if (!advance(place_, entry, member_)) return false;
  // The proof has a subtree for each bit of the gap on either side of where two entries' paths meet.
  const u64 gap = entries_.empty() ? 0 : found.position - entries_.back().position - 1;
  bytes_ += encoded_size(entry) + 2 * sizeof(Digest) * std::bit_width(gap);
  entries_.push_back(std::move(entry));
  paths_.push_back(std::move(found.path));
  return true;
}

EntryPage PageDraft::finish(const JournalProver& prover) && {
  if (entries_.empty()) return has_refused_ ? EntryPage{.attested = *attested_} : EntryPage{};
  std::vector<Position> positions(entries_.size());
  std::ranges::transform(entries_, positions.begin(), &PageEntry::position);
  return {std::move(entries_), prover.prove(positions, paths_), *attested_};
}

}  // namespace keelhold
