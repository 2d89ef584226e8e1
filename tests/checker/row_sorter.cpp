#include "row_sorter.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>

namespace checker {
namespace {

std::FILE* open_nameless_file() {
  std::string path = std::filesystem::temp_directory_path() / "keelhold-check-XXXXXX";
  const int descriptor = mkstemp(path.data());
  std::FILE* file = descriptor < 0 ? nullptr : fdopen(descriptor, "w+");
  if (file == nullptr) throw BadInput("cannot create " + path);
  unlink(path.c_str());
  return file;
}

}  // namespace

void RowSorter::add(const Row& row) {
  unsorted_.push_back(row);
  if (unsorted_.size() >= rows_in_memory_) spill();
}

void RowSorter::finish_adding() {
  if (!unsorted_.empty()) spill();
  unsorted_.shrink_to_fit();
  for (const auto& run : runs_) advance(run.get());
}

Row RowSorter::pop() {
  const Head head = heads_.top();
  heads_.pop();
  advance(head.run);
  return head.row;
}

void RowSorter::spill() {
  std::ranges::sort(unsorted_, {}, [](const Row& row) { return place(row); });
  std::FILE* run = runs_.emplace_back(open_nameless_file()).get();
  if (std::fwrite(unsorted_.data(), sizeof(Row), unsorted_.size(), run) != unsorted_.size() ||
      std::fseek(run, 0, SEEK_SET) != 0) {
    throw BadInput("cannot write a temporary file; set TMPDIR to a disk with 72 bytes free for each row");
  }
  unsorted_.clear();
}

void RowSorter::advance(std::FILE* run) {
  Head head{.run = run};
  if (std::fread(&head.row, sizeof(Row), 1, run) == 1) heads_.push(head);
  if (std::ferror(run) != 0) throw BadInput("cannot read a temporary file");
}

}  // namespace checker
