#include "replica/journal_marker.hpp"

namespace keelhold {
namespace {

constexpr Duration ask_interval = 1s;
// A fork goes unseen only if all that it undid on this disk is newer than the saved mark.
constexpr Duration min_save_interval = 100ms;
// A slow disk is left to the checkpoints and segments, which share the mark's writer.
constexpr int pause_per_write_time = 20;
constexpr Duration max_save_interval = 10s;

}  // namespace

// A mark that cannot be read adds little, since the log gives back all but its last moments.
JournalMarker::JournalMarker(const Process& process, Files& files, Ask ask)
    : runtime_(process.runtime),
      files_(files),
      seat_(process.seat()),
      incarnation_(process.identity.incarnation()),
      ask_(std::move(ask)),
      mark_(read_mark(files).value_or(std::nullopt)),
      is_continued_(!mark_),
      saved_(mark_) {}

void JournalMarker::on_jump() {
  if (fork()) return;
  is_continued_ = !mark_;
  check_.reset();
  ask_at_ = {};
}

void JournalMarker::on_answer(const JournalRun& run) {
  if (check_) check_->on_answer(run);
}

Time JournalMarker::poll(const BlockHeader& header) {
  const Time wake = mark_ && !is_continued_ ? prove(*mark_, header) : never;
  if (is_continued_ && header.roster[seat_] >= incarnation_)
    mark_ = {incarnation_, header.height, header.journal_size, header.journal_root};
  return mark_ ? std::min(wake, save(*mark_)) : wake;
}

Time JournalMarker::prove(const DiskMark& mark, const BlockHeader& header) {
  // The mark may have outrun the log.
  if (header.height < mark.height && header.journal_size < mark.size) return never;
  if (!check_) check_.emplace(mark, header);
  if (const auto verdict = check_->is_consistent()) {
    is_continued_ = *verdict;
    return is_continued_ ? never : runtime_.now();
  }
  if (runtime_.now() >= ask_at_) {
    ask_at_ = runtime_.now() + ask_interval;
    ask_(check_->question(0));
  }
  return ask_at_;
}

Time JournalMarker::save(const DiskMark& mark) {
  if (saved_ && saved_->root == mark.root) return never;
  if (runtime_.now() < save_at_) return save_at_;
  save_at_ = never;
  runtime_.run(
      Queue::bulk_write,
      [&files = files_, mark, is_there = has_file_] { return write_mark(files, mark, is_there); },
      [this, mark, began = runtime_.now()](const Expected<>& written) {
        has_file_ = written.has_value();
        if (written) saved_ = mark;
        const Time now = runtime_.now();
        save_at_ =
            now + std::clamp(pause_per_write_time * (now - began), min_save_interval, max_save_interval);
      });
  return never;
}

std::optional<Height> JournalMarker::unproven() const {
  return mark_ && !is_continued_ ? std::optional(mark_->height) : std::nullopt;
}

std::optional<std::string> JournalMarker::fork() const {
  if (!mark_ || !check_ || check_->is_consistent() != false) return std::nullopt;
  return fmt::format(
      "block {}\nseat {} (this disk): journal of {} entries with root {}\n"
      "the other seats' journal does not begin with those. Checkpoints of later blocks are theirs\n",
      mark_->height, seat_, mark_->size, to_hex(mark_->root));
}

}  // namespace keelhold
