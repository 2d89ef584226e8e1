#pragma once

#include <array>
#include <cstdio>
#include <deque>
#include <future>
#include <memory>
#include <queue>
#include <vector>

#include "formats.hpp"

namespace checker {

// A row's place in the one order: a read at p comes after the entries below p, and before the entry at p.
inline std::pair<uint64_t, bool> place(const Row& row) {
  return {row.position, !row.is_read()};
}

// Sorted rows in a nameless file in $TMPDIR. Each word is stored as its difference from the row before, seven
// bits to a byte, which leaves about a third.
class SortedRun {
 public:
  explicit SortedRun(std::vector<Row> rows);

  // Moves on to the first row, or the next. False at the end.
  bool advance();
  Row row() const;

 private:
  using Words = std::array<uint64_t, sizeof(Row) / sizeof(uint64_t)>;
  struct Close {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };

  std::unique_ptr<std::FILE, Close> file_;
  size_t rows_left_;
  Words words_{};
};

// Sorts any number of rows by place. Other threads sort the runs, and merge them.
class RowSorter {
 public:
  explicit RowSorter(size_t rows_per_run) : rows_per_run_(rows_per_run) {}

  void add(const Row& row);
  void finish_adding();

  // The first row left, or a later one if it is at hand; null if there is none.
  const Row* peek(size_t skipped = 0) const {
    return next_ + skipped < merged_.size() ? &merged_[next_ + skipped] : nullptr;
  }
  Row pop();

 private:
  struct Head {
    std::pair<uint64_t, bool> place;
    SortedRun* run;
    bool operator<(const Head& other) const { return other.place < place; }
  };

  void spill();
  void collect_runs(size_t left_sorting);
  void advance(SortedRun& run);
  std::vector<Row> merge();
  void take_merged();

  size_t rows_per_run_;
  std::vector<Row> unsorted_;
  std::deque<std::future<SortedRun>> sorting_;
  std::vector<SortedRun> runs_;
  std::priority_queue<Head> heads_;
  std::vector<Row> merged_;
  size_t next_ = 0;
  std::future<std::vector<Row>> merging_;  // its thread has `runs_` and `heads_`
};

}  // namespace checker
