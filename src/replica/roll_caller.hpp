#pragma once

#include "replica/commit_pipeline.hpp"
#include "replica/roll_answers.hpp"
#include "replica/roll_call.hpp"

namespace keelhold {

// Leads a replica that is not sure of its votes, since its whole seat may have come back from a snapshot,
// through a roll call in each open epoch of which it is a member.
//
// Invariants:
// - An unsure replica votes in an epoch only once it has saved the locks that a roll call there has shown, or
//   knows that no former process can have reached that epoch.
// - It becomes sure only once a restart would find that it may vote in every open epoch.
class RollCaller {
 public:
  // All of these outlive it.
  RollCaller(const Process& process, const ReplicaPeers& peers, const Log& log, Witnesses& witnesses,
             CommitPipeline& pipeline, const RollAnswers& answers);

  void on_answer(const Lease& from, const RollAnswer& answer);
  // After every block.
  void on_executed();
  // It needs a state.
  Time poll();

  // Nothing unless a roll call keeps the replica from voting in the latest epoch of which it is a member.
  std::optional<RollCallReport> report() const;

 private:
  struct Passed {
    LogMark locks_logged = 0;  // the consensus core's mark; 0 if there were none to add
    Height top;                // of the locks
  };

  struct Call {
    RollCall roll;
    CallRoll asked;
    Time ask_at;
    Time gathered_at;  // the first answers
    Time complain_at;
    std::optional<Passed> passed;
  };

  BlockChain executed() const;
  Time advance(Call& call, Ordering& ordering);
  Time ask(Call& call, Ordering& ordering);
  void consider_sure();

  const Process& process_;
  const ReplicaPeers& peers_;
  const Log& log_;
  Witnesses& witnesses_;
  const CommitPipeline& pipeline_;
  Epochs& epochs_;
  const RollAnswers& answers_;
  std::map<Epoch, Call> calls_;
  bool is_abreast_ = false;         // no former process can have reached a later epoch than this one has
  std::optional<LogMark> sure_at_;  // the log's mark
};

}  // namespace keelhold
