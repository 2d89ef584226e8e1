#pragma once

#include "ledger/journal.hpp"

namespace keelhold {

// Proves entries against the journal as it was at an earlier size. That size cut one segment short. If the
// segment has been sealed since, the path of the first entry beyond the cut holds all that is needed: its
// left siblings cover exactly what came before it.
class JournalProver {
 public:
  JournalProver(u64 segment_entries, u64 journal_size)
      : segment_entries_(segment_entries),
        whole_(journal_size / segment_entries),
        cut_(journal_size % segment_entries) {}

  // The journal must be at least of that size, here and below. Nothing can be proved while this is true.
  bool needs_the_cut(const Journal& journal) const;
  // From the entry at position `journal_size` to its segment's root.
  void set_cut(MerklePath path) { cut_path_ = std::move(path); }

  ProvenEntry prove_in_tail(const Journal& journal, Position position);
  // Takes a path that ends at the root of a sealed segment.
  ProvenEntry extend(const Journal& journal, ProvenEntry proven);

 private:
  // The root of the entries before the cut that share its subtree of this height, if there are any.
  std::optional<Digest> before_cut(std::size_t height) const;
  MerklePath shortened(const MerklePath& path, u64 offset) const;
  void append_upper_path(const Journal& journal, ProvenEntry& proven);

  u64 segment_entries_;
  u64 whole_;
  u64 cut_;
  MerklePath cut_path_;
  std::optional<Digest> cut_root_;
};

}  // namespace keelhold
