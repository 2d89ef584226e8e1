#include "replica/roll_caller.hpp"

namespace keelhold {
namespace {

// For other callers' first answers. It is bounded because a hostile seat can claim to lack them.
constexpr Duration max_wait_for_callers = 2s;

}  // namespace

RollCaller::RollCaller(const Process& process, const ReplicaPeers& peers, const Log& log,
                       Witnesses& witnesses, CommitPipeline& pipeline, const RollAnswers& answers)
    : process_(process),
      peers_(peers),
      log_(log),
      witnesses_(witnesses),
      pipeline_(pipeline),
      epochs_(pipeline.epochs()),
      answers_(answers) {
  epochs_.doubt_all();
}

BlockChain RollCaller::executed() const {
  return {pipeline_.state()->height(), pipeline_.state()->chain().blocks};
}

void RollCaller::on_answer(const Lease& from, const RollAnswer& answer) {
  const auto found = calls_.find(answer.epoch);
  if (found != calls_.end() && !found->second.passed) found->second.roll.on_answer(from, answer);
}

// Had the epoch ended before the roll call, its last block would have been among the locks.
void RollCaller::on_executed() {
  const auto found = calls_.find(epochs_.current().terms().epoch);
  if (is_abreast_ || found == calls_.end() || !epochs_.is_voting()) return;
  const std::optional<Passed>& passed = found->second.passed;
  if (!passed || executed().height < passed->top) return;
  is_abreast_ = true;
  epochs_.trust_from(found->first);
}

Time RollCaller::poll() {
  Time wake = never;
  if (!witnesses_.is_sure()) {
    std::erase_if(calls_, [&](const auto& call) { return epochs_.find(call.first) == nullptr; });
    for (Ordering* ordering : epochs_.doubted()) {
      const EpochTerms& terms = ordering->terms();
      if (!calls_.contains(terms.epoch)) {
        process_.runtime.info("cannot tell whether its seat was restored, and calls the roll of epoch {}",
                              terms.epoch);
        calls_.emplace(terms.epoch, Call{RollCall(process_, terms)});
      }
      wake = std::min(wake, advance(calls_.at(terms.epoch), *ordering));
    }
    on_executed();
    consider_sure();
  }
  if (!witnesses_.is_sure()) return wake;
  calls_.clear();
  epochs_.trust_from(Epoch{});
  return never;
}

Time RollCaller::advance(Call& call, Ordering& ordering) {
  const Views& views = ordering.views();
  if (!call.passed) {
    const auto added = views.is_view_saved()
                           ? call.roll.outcome(views.view(), executed(), ordering.agreement().locks())
                           : std::nullopt;
    if (!added) return ask(call, ordering);
    Passed passed;
    for (const Lock& lock : *added) passed.locks_logged = ordering.take_lock(lock);
    for (const Lock& lock : ordering.agreement().locks()) passed.top = lock.block.height;
    call.passed = passed;
    process_.runtime.info("the roll call of epoch {} ends in view {}, and adds {} locks",
                          ordering.terms().epoch, views.view(), added->size());
  }
  if (call.passed->locks_logged == 0 || ordering.is_saved(call.passed->locks_logged)) ordering.start_voting();
  return never;
}

Time RollCaller::ask(Call& call, Ordering& ordering) {
  const Time now = process_.now();
  const Views& views = ordering.views();
  const CallRoll question = call.roll.question(views.view());
  if (question != call.asked || now >= call.ask_at) {
    call.asked = question;
    call.ask_at = now + beat;
    peers_.send_where([&](const Lease& lease) { return ordering.terms().has_member(lease); }, question);
  }
  if (question.wanted == View{}) {
    call.gathered_at = now;
    call.complain_at = now + 3 * beat;
  }
  if (views.view() >= question.wanted || views.has_complained()) return call.ask_at;
  // One change of view must serve all that call at the same time, since a few that are left over get none.
  if (now < call.gathered_at + max_wait_for_callers &&
      answers_.is_anyone_gathering(question.epoch, now - max_wait_for_callers))
    return call.ask_at;
  // One view a beat, since a liar may have named one that is never reached.
  if (now >= call.complain_at) {
    call.complain_at = now + beat;
    ordering.suspect_leader(suspicion::Reason::roll_call);
  }
  return std::min(call.ask_at, call.complain_at);
}

void RollCaller::consider_sure() {
  if (!is_abreast_ || !epochs_.is_voting() || !epochs_.doubted().empty()) return;
  if (!sure_at_) sure_at_ = log_.last_mark();
  if (log_.is_synced(*sure_at_)) witnesses_.become_sure();
}

std::optional<RollCallReport> RollCaller::report() const {
  const std::vector<Ordering*> doubted = epochs_.doubted();
  if (doubted.empty() || epochs_.is_voting()) return std::nullopt;
  const Ordering& ordering = *doubted.front();
  const auto found = calls_.find(ordering.terms().epoch);
  if (found == calls_.end()) return RollCallReport{};
  RollCallReport report =
      found->second.roll.report(ordering.views().view(), executed(), ordering.agreement().locks());
  report.is_restored = found->second.roll.shows_own_vote_after(ordering.agreement().reservation());
  // A seat that has left the epoch gives no answer.
  for (const Seat seat : report.absent) {
    const auto is_ahead = [&](const auto& peer) {
      return peer.second.lease.terms.seat == seat && peer.second.executed > executed().height;
    };
    if (std::ranges::any_of(peers_.all(), is_ahead)) report.ahead.push_back(seat);
  }
  return report;
}

}  // namespace keelhold
