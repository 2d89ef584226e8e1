#pragma once

#include "protocol/disk_mark.hpp"
#include "protocol/door_messages.hpp"

namespace keelhold {

// Decides whether the journal of a header begins with that of a mark: a Merkle consistency proof. The path of
// the first entry beyond the mark is one, since its left siblings make up the earlier root. So nobody's word
// is taken.
class ConsistencyCheck {
 public:
  // The header must be no older than the mark, since a shorter journal counts as another.
  ConsistencyCheck(const DiskMark& mark, const BlockHeader& header);

  // Nothing until question() has had a true answer, unless the roots alone tell.
  std::optional<bool> is_consistent() const { return is_consistent_; }
  ReadJournal question(u64 number) const { return {number, mark_.size, 1, size_}; }
  void on_answer(const JournalRun& run);

 private:
  DiskMark mark_;
  u64 size_;
  Digest root_;
  std::optional<bool> is_consistent_;
};

}  // namespace keelhold
