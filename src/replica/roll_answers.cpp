#include "replica/roll_answers.hpp"

namespace keelhold {

void RollAnswers::on_call(PeerId link, const Lease& from, const CallRoll& call) {
  Ordering* ordering = pipeline_.epochs().find(call.epoch);
  if (ordering != nullptr && !ordering->terms().has_member(from)) return;
  Caller& caller = callers_[from.terms.seat];
  Question& question = caller.questions[call.epoch.value % caller.questions.size()];
  const Time now = process_.now();
  // A replica that is long retired must not crowd out its successor.
  if (ordering == nullptr && call.epoch != question.call.epoch && now < question.lapses &&
      (call.epoch < question.call.epoch || pipeline_.epochs().find(question.call.epoch) != nullptr))
    return;
  question = {link, call, now + silence};
  if (ordering != nullptr) consider_joining(caller, from, call, *ordering);
}

void RollAnswers::consider_joining(Caller& caller, const Lease& from, const CallRoll& call,
                                   Ordering& ordering) {
  const Views& views = ordering.views();
  if (!ordering.is_voting() || call.wanted != views.view() + 1 || views.has_complained()) return;
  const std::pair occasion(from.terms.key, call.epoch);
  if (caller.last_joined == occasion || !caller.views.allows(process_.now())) return;
  caller.last_joined = occasion;
  caller.views.spend(process_.now(), cost_of_a_view);
  ordering.suspect_leader(suspicion::Reason::roll_call);
}

Time RollAnswers::poll(Memory memory) {
  const Time now = process_.now();
  Time wake = never;
  for (Caller& caller : callers_) {
    for (Question& question : caller.questions) {
      if (now < question.lapses) wake = std::min(wake, answer(caller, question, memory));
    }
  }
  return wake;
}

Time RollAnswers::answer(Caller& caller, Question& question, Memory memory) {
  RollAnswer answer{question.call.epoch, question.call.round, memory};
  // A replica that has lost its votes enters no view, and has nothing to show.
  const Ordering* ordering = memory != Memory::lost ? pipeline_.epochs().find(answer.epoch) : nullptr;
  if (memory != Memory::lost) {
    if (ordering == nullptr || !ordering->is_attending() || !ordering->views().is_view_saved()) return never;
    answer.view = ordering->views().view();
  }
  if (question.answered_from == answer.view) return never;
  if (!caller.answers.allows(process_.now())) return caller.answers.free_at();
  caller.answers.spend(process_.now(), cost_of_an_answer);
  question.answered_from = answer.view;
  if (ordering != nullptr) {
    answer.executed = pipeline_.state()->height();
    answer.chain = pipeline_.state()->chain().blocks;
    answer.locks = ordering->agreement().locks();
  }
  peers_.send(question.link, std::move(answer));
  return never;
}

}  // namespace keelhold
