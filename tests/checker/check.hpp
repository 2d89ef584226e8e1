// Do these records and this journal tell one story?
//
// Every answer names its position, so linearizability needs no search: the journal is the only candidate
// order. It is enough to replay it once, meeting each answer at its place.
#pragma once

#include <vector>

#include "formats.hpp"

namespace checker {

// A broken promise. The message starts with its name.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Options {
  std::string journal;
  std::vector<std::string> records;
  std::vector<std::string> founding_keys;  // see Model::take_founding_keys()
  // Without it, entries from before the earliest record are replayed but need no sender.
  bool whole_journal = false;
  // With it, those entries are replayed before any record is read beyond its first line.
  std::optional<uint64_t> longest_statement;
  size_t rows_in_memory = size_t{1} << 21;
};

struct Totals {
  uint64_t entries = 0, transfers = 0, resends = 0, reads = 0, unknown = 0, unknown_but_settled = 0;
};

// Throws the first Violation, or BadInput.
Totals check(const Options& options);

}  // namespace checker
