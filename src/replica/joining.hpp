#pragma once

#include <set>
#include <variant>

#include "replica/checkpoint_fetcher.hpp"
#include "replica/commit_pipeline.hpp"

namespace keelhold {

// Leads from a disk in any condition to the first vote.
//
// State can always be fetched again. Votes cannot: a replica that may have forgotten one never votes again in
// this incarnation. It still follows and attests, and its warden replaces it. One whose votes are intact and
// whose state is damaged keeps the votes in its log, regains the state, and then votes again.
class Joining {
 public:
  // All of these outlive it.
  struct Parts {
    const Process& process;
    const ReplicaPeers& peers;
    Log& log;
    Checkpoints& checkpoints;
    const CatchUp& catch_up;
    LogReplay& log_replay;
    CommitPipeline& pipeline;
  };

  explicit Joining(const Parts& parts);
  Joining(const Joining&) = delete;
  Joining& operator=(const Joining&) = delete;

  // Once, before all else. `mark` is the newest vote that the warden has heard of.
  void read_disk(bool first_start, VoteMark mark);

  void on_recalled_vote(const Lease& from, const RecalledVote& recalled);
  void on_blocks(Seat from, const std::vector<Block>& blocks);
  // After every block that the pipeline has executed and logged.
  void on_executed(bool is_checkpoint);
  CheckpointFetcher& fetcher() { return fetcher_; }
  const CheckpointFetcher& fetcher() const { return fetcher_; }

  // The log may lack a vote, so peers should be asked for the newest that they hold.
  bool is_in_doubt() const;
  // It votes in every epoch whose roster names it.
  bool has_joined() const { return std::holds_alternative<Joined>(stage_); }
  bool is_unfit() const { return std::holds_alternative<Unfit>(stage_); }
  std::optional<Time> first_vote() const;

  // These two need a state.
  void consider_voting();
  void replay_own_blocks();
  Time transfer_state();

 private:
  // The stages come in this order, and none comes twice. Any before Joined may lead to Unfit.

  // The disk has not been read. If it cannot be, the process halts.
  struct Unread {};
  // The log's votes are intact, and wait for the state to reach the block that they rest on.
  struct Restoring {
    Log::Votes votes;
    bool is_first_start = false;
  };
  // The disk may be an old copy, so peers are asked for this replica's newest vote. A first start skips this.
  struct Recalling {
    std::set<Seat> answered;
  };
  // The log holds every vote that this incarnation has cast. The replica waits until it is near its peers.
  struct CatchingUp {
    bool began_without_log = false;
    std::optional<Height> must_reach;  // what the peers had executed when this replica first came near them
  };
  struct Joined {
    std::optional<Time> first_vote;  // a successor has none until it is seated
  };
  // It may have forgotten a vote.
  struct Unfit {};
  using Stage = std::variant<Unread, Restoring, Recalling, CatchingUp, Joined, Unfit>;

  void enter(Stage next);
  const Executor* state() const { return pipeline_.state(); }
  std::optional<std::string> why_lost(const Expected<Log::Votes>& votes, VoteMark mark) const;
  void on_new_state();
  void on_installed(StateMachine checkpoint);
  void restore_votes();
  void catch_up(CatchingUp& stage);
  void lose_memory(std::string_view reason);
  void start_log_file();

  const Process& process_;
  const ReplicaPeers& peers_;
  Log& log_;
  Checkpoints& checkpoints_;
  const CatchUp& catch_up_;
  LogReplay& log_replay_;
  CommitPipeline& pipeline_;
  Epochs& epochs_;

  CheckpointFetcher fetcher_;
  Stage stage_;
  LogMark state_logged_ = 0;  // of the start of the log's file that names the checkpoint last taken up
};

}  // namespace keelhold
