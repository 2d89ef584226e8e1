#pragma once

#include <functional>
#include <set>

#include "execution/executor.hpp"
#include "replica/replay_pace.hpp"
#include "storage/checkpoints.hpp"
#include "sync/state_transfer.hpp"

namespace keelhold {

// Chooses a checkpoint that peers offer, has it fetched, and writes it to the disk as it comes.
class CheckpointFetcher {
 public:
  // The state may have passed the checkpoint meanwhile.
  using OnInstalled = std::function<void(StateMachine)>;

  CheckpointFetcher(const Process& process, const ReplicaPeers& peers, Checkpoints& checkpoints,
                    OnInstalled on_installed)
      : process_(process), peers_(peers), checkpoints_(checkpoints), on_installed_(std::move(on_installed)) {}
  CheckpointFetcher(const CheckpointFetcher&) = delete;
  CheckpointFetcher& operator=(const CheckpointFetcher&) = delete;

  void on_manifest(const Manifest& manifest);
  void on_piece(PeerId from, const Piece& piece);

  // This replica once held it, so one seat's copy is enough.
  void vouch_for(const CheckpointName& name) { once_held_ = name; }

  // When a piece last came, was owed, or was being written.
  Time worked_at() const {
    return (is_writing() && !is_retrying()) || installing_ ? process_.now() : worked_at_;
  }
  // From choosing a checkpoint until it is installed or given up.
  bool is_busy() const { return transfer_.has_value(); }
  u32 pieces_fetched() const { return transfer_ ? transfer_->pieces_fetched() : 0; }
  u32 pieces_total() const { return transfer_ ? transfer_->pieces_total() : 0; }

  // `executed` is nothing for a replica without a state, which always needs one. No checkpoint is installed
  // that contradicts the journal of `state`.
  Time poll(std::optional<Height> executed, bool needs_state, const Executor* state = nullptr);
  // Whether replaying from `executed` to the newest checkpoint on offer would take longer than fetching it.
  // Once that is so, it stays so until the transfer ends or stalls. It is never so before a first transfer.
  bool is_worth_a_jump(Height executed);

 private:
  struct PartialFile {
    CheckpointName name;
    Checkpoints::Incoming file;
    std::size_t pieces = 0;
  };

  bool is_fetching() const { return transfer_ && !installing_; }
  bool is_writing() const { return partial_ && !partial_->file->is_idle(); }
  // Taking damaged checkpoints in turn is no progress.
  bool is_retrying() const { return transfer_ && damaged_.contains(transfer_->target()); }
  bool is_offered_above(Height height) const;
  bool has_chosen_too_soon() const;
  void choose_checkpoint(std::optional<Height> executed);
  void drop_unwanted_file();
  void write_next_pieces();
  void install(const Executor* state);

  const Process& process_;
  const ReplicaPeers& peers_;
  Checkpoints& checkpoints_;
  OnInstalled on_installed_;
  CheckpointName once_held_;
  ReplayPace pace_;
  bool is_jumping_ = false;
  Time began_at_;  // the transfer
  Time worked_at_;
  Time progress_at_;                  // when the transfer began, or a piece last came
  std::set<CheckpointName> damaged_;  // of those on offer
  std::optional<StateTransfer> transfer_;
  bool reading_own_pieces_ = false;
  std::optional<PartialFile> partial_;
  bool installing_ = false;  // the transfer's pages have been taken
};

}  // namespace keelhold
