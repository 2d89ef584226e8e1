#pragma once

#include <deque>
#include <map>

#include "recovery/checkpoint_file.hpp"
#include "recovery/state_machine.hpp"

namespace keelhold {

// The checkpoints on a replica's disk. Hashing and writing run beside execution, on frozen pages, and
// at a pace that leaves the disk to the log.
class Checkpoints {
 public:
  Checkpoints(const Cluster& cluster, Runtime& runtime, Files& files)
      : cluster_(cluster), runtime_(runtime), files_(files) {}

  // Once, at start-up: the state of the newest checkpoint that is intact.
  std::optional<StateMachine> read();

  // Written only once the block's own record, `logged`, is synced. Were the checkpoint to outrun the log, a
  // power cut would leave blocks that lead up to nothing, and a laggard might find too few seats for either.
  void save(Height height, Snapshot pages, LogMark logged);
  Time poll(LogMark synced);
  // For pages fetched from peers: `done` gets their state once they are on disk.
  void install(Height height, Snapshot pages, std::function<void(StateMachine)> done);

  // Frozen pages take memory, and no checkpoint may be skipped: execute no more for now.
  bool is_congested() const { return frozen_.size() >= most_frozen; }

  std::vector<CheckpointName> names() const;
  std::shared_ptr<const CheckpointFile> find(const CheckpointName& name) const;

  // Removes old checkpoints, but keeps for a while what follows `in_use`, for a peer that is working from
  // there. Returns the height of the oldest that is left.
  Height prune(std::optional<Height> in_use);

 private:
  static constexpr std::size_t most_frozen = 2;
  static constexpr std::size_t kept = 3;
  static constexpr std::size_t kept_for_peers = 12;

  struct Frozen {
    std::shared_ptr<CheckpointFile::Writer> writer;
    LogMark logged = 0;
    Duration piece_gap{};
  };

  void write_piece();
  void add(CheckpointFile file);
  void remove(Height height, std::shared_ptr<const CheckpointFile> file);

  const Cluster& cluster_;
  Runtime& runtime_;
  Files& files_;
  std::map<Height, std::shared_ptr<const CheckpointFile>> on_disk_;
  std::deque<Frozen> frozen_;
  Time frozen_at_;
  bool writing_ = false;
  Time next_piece_at_;
};

}  // namespace keelhold
