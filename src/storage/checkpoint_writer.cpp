#include "storage/checkpoint_writer.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace keelhold {
namespace {

Expected<> append_all(CheckpointFile::Writer& file, const std::vector<PackedPiece>& pieces) {
  for (const PackedPiece& piece : pieces) KEELHOLD_TRY(file.append(piece));
  return {};
}

}  // namespace

void CheckpointWriter::add(Run run) {
  waiting_.push_back(std::move(run));
  advance();
}

void CheckpointWriter::finish(std::function<void(CheckpointFile)> done) {
  on_finished_ = std::move(done);
  advance();
}

void CheckpointWriter::abandon() {
  runtime_.submit(Queue::bulk_write, [file = std::exchange(file_, nullptr)] { file->abandon(); }, [] {});
}

// On a busy host each job waits for a CPU, so one writes all that has been packed meanwhile.
void CheckpointWriter::advance() {
  if (!file_) return;
  if (writing_ == 0) {
    const auto is_packed = [](const std::optional<Packed>& run) { return run.has_value(); };
    if (on_finished_ && waiting_.empty() && std::ranges::all_of(packing_, is_packed)) return publish();
    if (Packed next = take_packed(); writing_ > 0) write(std::move(next));
  }
  for (; !waiting_.empty() && packing_.size() + writing_ < terms_.max_jobs_under_way; waiting_.pop_front())
    pack(std::move(waiting_.front()));
}

CheckpointWriter::Packed CheckpointWriter::take_packed() {
  Packed pieces;
  for (; !packing_.empty() && packing_.front(); packing_.pop_front()) {
    std::ranges::move(*packing_.front(), std::back_inserter(pieces));
    ++writing_;
  }
  return pieces;
}

void CheckpointWriter::pack(Run run) {
  if (idle_packers_.empty()) idle_packers_.push_back(std::make_shared<PiecePacker>());
  const std::shared_ptr<PiecePacker> packer = idle_packers_.back();
  idle_packers_.pop_back();
  const Queue queue = run.queue;
  runtime_.run(
      queue,
      [packer, run = std::move(run), effort = terms_.effort] {
        return packer->pack(run.pieces, effort, run.digests);
      },
      [self = shared_from_this(), packer, &place = packing_.emplace_back()](Packed packed) {
        place = std::move(packed);
        self->idle_packers_.push_back(packer);
        self->advance();
      });
}

void CheckpointWriter::write(Packed pieces) {
  runtime_.run(
      Queue::bulk_write, [file = file_, pieces = std::move(pieces)] { return append_all(*file, pieces); },
      [self = shared_from_this()](const Expected<>& written) {
        if (!written) return self->halt(written.error());
        self->writing_ = 0;
        self->advance();
      });
}

// The same job writes the last pieces, and frees the packers' memory, which takes milliseconds.
void CheckpointWriter::publish() {
  runtime_.run(
      Queue::bulk_write,
      [file = std::exchange(file_, nullptr), last = take_packed(), packers = std::move(idle_packers_)] {
        return append_all(*file, last).and_then([&] { return file->finish(); });
      },
      [self = shared_from_this()](Expected<CheckpointFile> file) {
        if (!file) return self->halt(file.error());
        std::exchange(self->on_finished_, nullptr)(std::move(*file));
      });
}

void CheckpointWriter::halt(const Error& error) {
  runtime_.halt({fmt::format("cannot {} a checkpoint: {}", terms_.purpose, error.message)});
}

}  // namespace keelhold
