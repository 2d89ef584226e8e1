#include "row_sorter.hpp"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <utility>

namespace checker {
namespace {

constexpr size_t runs_at_once = 4;
constexpr size_t rows_per_merge = 16384;

std::FILE* open_nameless_file() {
  std::string path = std::filesystem::temp_directory_path() / "keelhold-check-XXXXXX";
  const int descriptor = mkstemp(path.data());
  std::FILE* file = descriptor < 0 ? nullptr : fdopen(descriptor, "w+");
  if (file == nullptr) throw BadInput("cannot create " + path);
  unlink(path.c_str());
  return file;
}

}  // namespace

SortedRun::SortedRun(std::vector<Row> rows) : file_(open_nameless_file()), rows_left_(rows.size()) {
  std::ranges::sort(rows, {}, [](const Row& row) { return place(row); });
  Words last{};
  for (const Row& row : rows) {
    Words words;
    std::memcpy(words.data(), &row, sizeof row);
    for (size_t index = 0; index < words.size(); ++index) {
      // The sign goes in the lowest bit.
      const uint64_t difference = words[index] - last[index];
      uint64_t rest = (difference << 1) ^ (0 - (difference >> 63));
      for (; rest >= 0x80; rest >>= 7) putc_unlocked(static_cast<uint8_t>(rest | 0x80), file_.get());
      putc_unlocked(static_cast<uint8_t>(rest), file_.get());
    }
    last = words;
  }
  if (std::fseek(file_.get(), 0, SEEK_SET) != 0 || std::ferror(file_.get()) != 0)
    throw BadInput("cannot write a temporary file; set TMPDIR to a disk with 30 bytes free for each row");
}

bool SortedRun::advance() {
  if (rows_left_ == 0) return false;
  --rows_left_;
  for (uint64_t& word : words_) {
    uint64_t packed = 0;
    for (int shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
      byte = getc_unlocked(file_.get());
      if (byte == EOF || shift > 63) throw BadInput("cannot read a temporary file");
      packed |= static_cast<uint64_t>(byte & 0x7f) << shift;
    }
    word += (packed >> 1) ^ (0 - (packed & 1));
  }
  return true;
}

Row SortedRun::row() const {
  return std::bit_cast<Row>(words_);
}

void RowSorter::add(const Row& row) {
  unsorted_.push_back(row);
  if (unsorted_.size() < rows_per_run_) return;
  spill();
  unsorted_.reserve(rows_per_run_);
}

void RowSorter::finish_adding() {
  spill();
  collect_runs(0);
  for (SortedRun& run : runs_) advance(run);
  merging_ = std::async(std::launch::async, &RowSorter::merge, this);
  take_merged();
}

Row RowSorter::pop() {
  const Row row = merged_[next_++];
  if (next_ == merged_.size()) take_merged();
  return row;
}

void RowSorter::spill() {
  collect_runs(runs_at_once - 1);
  sorting_.push_back(std::async(
      std::launch::async, [](std::vector<Row> rows) { return SortedRun(std::move(rows)); },
      std::exchange(unsorted_, {})));
}

void RowSorter::collect_runs(size_t left_sorting) {
  for (; sorting_.size() > left_sorting; sorting_.pop_front()) runs_.push_back(sorting_.front().get());
}

void RowSorter::advance(SortedRun& run) {
  if (run.advance()) heads_.push({place(run.row()), &run});
}

std::vector<Row> RowSorter::merge() {
  std::vector<Row> rows;
  rows.reserve(rows_per_merge);
  while (!heads_.empty() && rows.size() < rows_per_merge) {
    SortedRun& run = *heads_.top().run;
    heads_.pop();
    rows.push_back(run.row());
    advance(run);
  }
  return rows;
}

void RowSorter::take_merged() {
  merged_ = merging_.get();
  next_ = 0;
  if (!merged_.empty()) merging_ = std::async(std::launch::async, &RowSorter::merge, this);
}

}  // namespace checker
