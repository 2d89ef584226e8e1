#pragma once

#include <deque>
#include <map>

#include "recovery/checkpoint_file.hpp"
#include "recovery/state_machine.hpp"

namespace keelhold {

// The checkpoints on a replica's disk. Hashing and writing run beside execution, on frozen pages.
class Checkpoints {
 public:
  Checkpoints(const Cluster& cluster, Runtime& runtime, Files& files)
      : cluster_(cluster), runtime_(runtime), files_(files) {}

  // Once, at start-up: the state of the newest checkpoint that is intact.
  std::optional<StateMachine> read();

  // Written only once the block's own record, `logged`, is synced. Were the checkpoint to outrun the log, a
  // power cut would leave blocks that lead up to nothing, and a laggard might find too few seats for either.
  void save(Height height, Snapshot pages, LogMark logged);
  void on_log_synced(LogMark mark);
  // For pages fetched from peers: `done` gets their state once they are on disk.
  void install(Height height, Snapshot pages, std::function<void(StateMachine)> done);

  // Frozen pages take memory, and no checkpoint may be skipped: execute no more for now.
  bool is_congested() const { return being_written_ >= most_being_written; }

  std::vector<CheckpointName> names() const;
  std::shared_ptr<const CheckpointFile> find(const CheckpointName& name) const;

  // Removes old checkpoints, but keeps for a while what follows `in_use`, for a peer that is working from
  // there. Returns the height of the oldest that is left.
  Height prune(std::optional<Height> in_use);

 private:
  static constexpr std::size_t most_being_written = 2;
  static constexpr std::size_t kept = 3;
  static constexpr std::size_t kept_for_peers = 12;

  struct Frozen {
    Height height;
    Snapshot pages;
    LogMark logged = 0;
  };

  void write(Height height, Snapshot pages);
  void add(CheckpointFile file);
  void remove(Height height, std::shared_ptr<const CheckpointFile> file);

  const Cluster& cluster_;
  Runtime& runtime_;
  Files& files_;
  std::map<Height, std::shared_ptr<const CheckpointFile>> on_disk_;
  std::deque<Frozen> awaiting_log_;
  std::size_t being_written_ = 0;  // those too
};

}  // namespace keelhold
