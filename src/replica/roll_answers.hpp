#pragma once

#include "base/allowance.hpp"
#include "replica/commit_pipeline.hpp"

namespace keelhold {

// Answers the other members' roll calls: when asked, and from each later view, once that is saved.
//
// A caller needs a change of view, which one complaint does not bring. So a voter joins it, once for each
// process and epoch, and seldom for any seat, or a hostile one could depose leaders at will.
class RollAnswers {
 public:
  // All of these outlive it.
  RollAnswers(const Process& process, const ReplicaPeers& peers, const CommitPipeline& pipeline)
      : process_(process), peers_(peers), pipeline_(pipeline), callers_(process.cluster.seats()) {}

  void on_call(PeerId link, const Lease& from, const CallRoll& call);
  // `memory` is this replica's own.
  Time poll(Memory memory);

 private:
  static constexpr Duration cost_of_an_answer = beat / 4;
  static constexpr Duration cost_of_a_view = 60s;

  struct Question {
    PeerId link = 0;
    CallRoll call;
    Time lapses;
    std::optional<View> answered_from;
  };

  struct Caller {
    std::array<Question, 2> questions;  // in even and in odd epochs, since two may be open
    Allowance answers{silence};
    Allowance views{2 * cost_of_a_view};
    std::pair<PublicKey, Epoch> last_joined;
  };

  void consider_joining(Caller& caller, const Lease& from, const CallRoll& call, Ordering& ordering);
  Time answer(Caller& caller, Question& question, Memory memory);

  const Process& process_;
  const ReplicaPeers& peers_;
  const CommitPipeline& pipeline_;
  std::vector<Caller> callers_;  // by seat
};

}  // namespace keelhold
