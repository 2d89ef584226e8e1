#include "cli/export_file.hpp"

#include <fcntl.h>
#include <fmt/compile.h>
#include <unistd.h>

#include "os/descriptor.hpp"

namespace keelhold {
namespace {

constexpr std::size_t rows_per_job = 256;
// The replay stands still while it sorts idempotency keys, and a reader has these to go on with.
constexpr std::size_t jobs_ahead = 512;

void append_transfer(std::string& text, Position position, const Entry& entry) {
  std::array<char, 160> row;  // six numbers of at most 20 digits, and an outcome
  char* end =
      fmt::format_to(row.data(), FMT_COMPILE("{},{},{},{},{},{},{}\n"), position, entry.first.book,
                     entry.first.id, entry.debit, entry.credit, entry.amount, to_string(entry.verdict));
  text.append(row.data(), end);
}

}  // namespace

ExportFile::ExportFile(std::filesystem::path path, const std::optional<DetailedExport>& detailed,
                       Workers workers)
    : path_(std::move(path)),
      file_(path_, std::ios::binary),
      detailed_(detailed),
      texts_(std::move(workers), 1),
      writes_({.start = [this](std::function<void()> job) { writer_.submit(std::move(job)); }}, jobs_ahead) {
  if (detailed_) file_ << DetailedExport::header;
}

Expected<> ExportFile::check() const {
  if (!file_) return failure("cannot write {}", path_.string());
  return {};
}

void ExportFile::resume_in(WindowNumber open_window) {
  if (detailed_) detailed_->resume_in(open_window);
}

void ExportFile::add(Position position, const Entry& entry, ByteView stored) {
  if (!detailed_ && entry.type() != EntryType::transfer) return;
  rows_.reserve(rows_per_job);
  rows_.push_back({position, detailed_ ? detailed_->follow(entry, stored) : std::nullopt, entry});
  if (rows_.size() == rows_per_job) hand_over();
}

void ExportFile::hand_over() {
  if (writes_.is_full()) writes_.pop();
  texts_.push([rows = std::exchange(rows_, {}), detailed = detailed_]() mutable {
    std::string text;
    for (const auto& [position, window, entry] : std::exchange(rows, {})) {
      if (detailed) {
        detailed->append_row(text, position, window, entry);
      } else {
        append_transfer(text, position, entry);
      }
    }
    return text;
  });
  writes_.push([this, text = texts_.pop_future()]() mutable { file_ << text.get(); });
}

void ExportFile::flush() {
  if (!rows_.empty()) hand_over();
  while (!writes_.empty()) writes_.pop();
}

Expected<> ExportFile::close() {
  flush();
  file_.close();
  KEELHOLD_TRY(check());
  // No later run repeats these rows once --state has moved, so a power cut must not take them.
  if (!is_regular_file(path_)) return {};
  for (const std::filesystem::path& path : {path_, canonical(path_).parent_path()}) {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fsync(file.get()) != 0) return system_failure("cannot sync", path.native());
  }
  return {};
}

}  // namespace keelhold
