#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/runtime.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold {

// Writes one checkpoint without blocking the logic. Jobs pack its pieces side by side, and write them in
// order. The file gets its name on Queue::bulk_write, and so after every segment that was sealed before its
// block. A failed write halts the process.
class CheckpointWriter : public std::enable_shared_from_this<CheckpointWriter> {
 public:
  // On a busy host each job waits for a CPU, so one may pack up to this many.
  static constexpr std::size_t max_pieces_per_job = 16;

  struct Terms {
    Effort effort = Effort::usual;
    std::size_t max_jobs_under_way = 1;
    std::string_view purpose;  // as in "cannot install a checkpoint"
  };

  // For one job.
  struct Run {
    std::vector<Snapshot> pieces;
    std::vector<Digest> digests;   // of each, if they are known
    Queue queue = Queue::compute;  // which packs them
  };

  CheckpointWriter(Runtime& runtime, Files& files, Height height, const Terms& terms)
      : runtime_(runtime), terms_(terms), file_(std::make_shared<CheckpointFile::Writer>(files, height)) {}

  // The next pieces. They wait here while is_full().
  void add(Run run);
  bool is_full() const { return unwritten() >= terms_.max_jobs_under_way; }
  bool is_idle() const { return unwritten() == 0; }

  // After the last add(). `done` gets the file once it is on disk under its name.
  void finish(std::function<void(CheckpointFile)> done);
  // In place of finish(). The removal is queued at once, and no write follows it.
  void abandon();

 private:
  using Packed = std::vector<PackedPiece>;

  std::size_t unwritten() const { return waiting_.size() + packing_.size() + writing_; }
  void advance();
  void pack(Run run);
  Packed take_packed();
  void write(Packed pieces);
  void publish();
  void halt(const Error& error);

  Runtime& runtime_;
  Terms terms_;
  std::shared_ptr<CheckpointFile::Writer> file_;  // null once it is abandoned or finished
  std::deque<Run> waiting_;
  std::deque<std::optional<Packed>> packing_;  // each is filled in when its job is done
  std::size_t writing_ = 0;                    // runs, all in one job
  std::vector<std::shared_ptr<PiecePacker>> idle_packers_;
  std::function<void(CheckpointFile)> on_finished_;
};

}  // namespace keelhold
