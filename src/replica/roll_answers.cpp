#include "replica/roll_answers.hpp"

namespace keelhold {

void RollAnswers::on_call(PeerId link, const Lease& from, const CallRoll& call) {
  const Ordering* ordering = pipeline_.epochs().find(call.epoch);
  if (ordering != nullptr && !ordering->terms().has_member(from)) return;
  auto& questions = callers_[from.terms.seat].questions;
  Question& question = questions[call.epoch.value % questions.size()];
  const Time now = process_.now();
  // A replica that is long retired must not crowd out its successor.
  if (ordering == nullptr && call.epoch != question.call.epoch && now < question.lapses &&
      (call.epoch < question.call.epoch || pipeline_.epochs().find(question.call.epoch) != nullptr))
    return;
  question = {link, call, now + silence};
}

bool RollAnswers::is_anyone_gathering(Epoch epoch, Time since) const {
  return std::ranges::any_of(callers_, [&](const Caller& caller) {
    const Question& question = caller.questions[epoch.value % caller.questions.size()];
    return question.call.epoch == epoch && question.call.wanted == View{} &&
           question.lapses > since + silence;
  });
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
