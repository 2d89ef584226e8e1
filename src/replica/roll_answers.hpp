#pragma once

#include "base/allowance.hpp"
#include "replica/commit_pipeline.hpp"

namespace keelhold {

// Answers the other members' roll calls: when asked, and from each later view, once that is saved.
//
// No call makes this replica wish for another view, since anybody can claim to have restarted. If the cluster
// needs the caller's vote, the view changes by timeout. If not, the caller's warden rebuilds its seat.
class RollAnswers {
 public:
  // All of these outlive it.
  RollAnswers(const Process& process, const ReplicaPeers& peers, const CommitPipeline& pipeline)
      : process_(process), peers_(peers), pipeline_(pipeline), callers_(process.cluster.seats()) {}

  void on_call(PeerId link, const Lease& from, const CallRoll& call);
  // `memory` is this replica's own.
  Time poll(Memory memory);

  // A member that has called since then had too few answers to know which view it needs.
  bool is_anyone_gathering(Epoch epoch, Time since) const;

 private:
  static constexpr Duration cost_of_an_answer = beat / 4;

  struct Question {
    PeerId link = 0;
    CallRoll call;
    Time lapses;
    std::optional<View> answered_from;
  };

  struct Caller {
    std::array<Question, 2> questions;  // in even and in odd epochs, since two may be open
    Allowance answers{silence};
  };

  Time answer(Caller& caller, Question& question, Memory memory);

  const Process& process_;
  const ReplicaPeers& peers_;
  const CommitPipeline& pipeline_;
  std::vector<Caller> callers_;  // by seat
};

}  // namespace keelhold
