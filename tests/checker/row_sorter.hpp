#pragma once

#include <cstdio>
#include <memory>
#include <queue>
#include <vector>

#include "formats.hpp"

namespace checker {

// A row's place in the one order: a read at p comes after the entries below p, and before the entry at p.
inline std::pair<uint64_t, bool> place(const Row& row) {
  return {row.position, !row.is_read()};
}

// Sorts any number of rows by place, through nameless files in $TMPDIR.
class RowSorter {
 public:
  explicit RowSorter(size_t rows_in_memory) : rows_in_memory_(rows_in_memory) {}

  void add(const Row& row);
  void finish_adding();

  // The first row left; null if there is none.
  const Row* peek() const { return heads_.empty() ? nullptr : &heads_.top().row; }
  Row pop();

 private:
  struct Head {
    Row row;
    std::FILE* run;
    bool operator<(const Head& other) const { return place(other.row) < place(row); }
  };
  struct Close {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };

  void spill();
  void advance(std::FILE* run);

  size_t rows_in_memory_;
  std::vector<Row> unsorted_;
  std::vector<std::unique_ptr<std::FILE, Close>> runs_;
  std::priority_queue<Head> heads_;
};

}  // namespace checker
