#pragma once

#include <variant>

#include "protocol/control_messages.hpp"
#include "replica/checkpoint_fetcher.hpp"
#include "replica/commit_pipeline.hpp"
#include "replica/journal_marker.hpp"

namespace keelhold {

// Leads from a disk in any condition to the first vote.
//
// A disk may be an old copy, so its votes are joined with those that the witnesses hold. If they rest on a
// later state than the disk has, because it is old or damaged, the replica regains that state and then votes
// again. One whose log is lost never votes again in this incarnation. It still follows and attests, and its
// warden replaces it.
class Joining {
 public:
  // All of these outlive it.
  struct Parts {
    const Process& process;
    const ReplicaPeers& peers;
    Log& log;
    Witnesses& witnesses;
    Checkpoints& checkpoints;
    const CatchUp& catch_up;
    LogReplay& log_replay;
    CommitPipeline& pipeline;
    JournalMarker& marker;
  };

  explicit Joining(const Parts& parts);
  Joining(const Joining&) = delete;
  Joining& operator=(const Joining&) = delete;

  // Once, before all else.
  void read_disk(const Grant& grant);
  // In every poll, before the replica may vote.
  void take_news_from_witnesses();

  void on_blocks(Seat from, const std::vector<Block>& blocks);
  // After every block that the pipeline has executed and logged.
  void on_executed(bool is_checkpoint);
  CheckpointFetcher& fetcher() { return fetcher_; }
  const CheckpointFetcher& fetcher() const { return fetcher_; }

  // When the replica last came nearer to a later state, or was held up by its own disk or CPU.
  Time worked_at() const;

  // Its votes rest on a block that the state has not reached.
  bool is_restoring() const { return std::holds_alternative<Restoring>(stage_); }
  // It votes in every epoch whose roster names it.
  bool has_joined() const { return std::holds_alternative<Joined>(stage_); }
  bool is_unfit() const { return std::holds_alternative<Unfit>(stage_); }
  std::optional<Time> first_vote() const { return first_vote_; }

  // These two need a state.
  void consider_voting();
  void replay_own_blocks();
  Time transfer_state();

 private:
  // The stages come in this order, but news from a witness leads back to Restoring. Unfit is for good.

  // The disk has not been read. If it cannot be, the process halts.
  struct Unread {};
  // The votes wait for the state to reach the block that they rest on.
  struct Restoring {
    Log::Votes votes;
  };
  // The replica waits until it has read and written its witnesses, and is near its peers.
  struct CatchingUp {};
  struct Joined {};
  // It may have forgotten a vote.
  struct Unfit {};
  using Stage = std::variant<Unread, Restoring, CatchingUp, Joined, Unfit>;

  void enter(Stage next);
  const Executor* state() const { return pipeline_.state(); }
  std::optional<std::string> why_lost(const Expected<Log::Votes>& votes) const;
  bool start_witnesses(const Grant& grant, const Log::Votes* logged);
  void on_new_state();
  void on_installed(StateMachine checkpoint);
  void keep_resume_point();
  void restore_votes();
  void catch_up();
  void lose_memory(std::string_view reason);
  Log::Votes present_votes() const;
  void start_log_file();
  void tell_witnesses_of_state();

  const Process& process_;
  const ReplicaPeers& peers_;
  Log& log_;
  Witnesses& witnesses_;
  Checkpoints& checkpoints_;
  const CatchUp& catch_up_;
  LogReplay& log_replay_;
  CommitPipeline& pipeline_;
  JournalMarker& marker_;
  Epochs& epochs_;

  CheckpointFetcher fetcher_;
  Stage stage_;
  PublicKey first_key_{};
  std::vector<HostId> witness_hosts_;
  std::optional<Time> first_vote_;  // a successor has none until it is seated
  LogMark state_logged_ = 0;        // of the start of the log's file that names the checkpoint last taken up
};

}  // namespace keelhold
