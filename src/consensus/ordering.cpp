#include "consensus/ordering.hpp"

#include "base/overloaded.hpp"
#include "consensus/view_change.hpp"

namespace keelhold {

Epoch epoch_of(const OrderingMessage& message) {
  return std::visit(Overloaded{
                        [](const SharedBatch& batch) { return batch->epoch; },
                        [](const SharedSummary& summary) { return summary->summary.epoch; },
                        [](const Proposal& proposal) { return proposal.block.epoch; },
                        [](const Prepare& vote) { return vote.ballot.epoch; },
                        [](const Commit& vote) { return vote.ballot.epoch; },
                        [](const SignedBallot& vote) { return vote.ballot.epoch; },
                        [](const SignedViewChange& change) { return change.change.epoch; },
                        [](const auto& other) { return other.epoch; },
                    },
                    message);
}

Epoch epoch_of(const OrderingRecord& record) {
  return std::visit(Overloaded{
                        [](const SharedBatch& batch) { return batch->epoch; },
                        [](const Lock& lock) { return lock.block.epoch; },
                        [](const auto& other) { return other.epoch; },
                    },
                    record);
}

Ordering::Ordering(const Process& process, EffectQueue& effects, EpochTerms terms, Height executed,
                   const Tips& tips)
    : context_{process, effects, std::move(terms)},
      summaries_(context_),
      lanes_(context_, summaries_, tips),
      agreement_(context_, executed),
      views_(context_, agreement_),
      proposer_(context_, summaries_, lanes_, agreement_),
      monitor_(context_, summaries_, agreement_, views_) {
  agreement_.on_executed(executed, tips);
}

void Ordering::restore(const OrderingRecord& record) {
  std::visit(Overloaded{
                 [&](const SharedBatch& batch) {
                   if (!closed_) lanes_.restore(batch);
                 },
                 [&](const EnteredView& entered) { views_.restore(entered.view); },
                 [&](const auto& other) { agreement_.restore(other); },
             },
             record);
}

void Ordering::append_records(std::vector<OrderingRecord>& records) const {
  records.emplace_back(EnteredView{terms().epoch, views_.view()});
  agreement_.append_records(records);
  if (!closed_) lanes_.append_records(records);
}

void Ordering::on_message(const Lease& from, const OrderingMessage& message) {
  if (const auto* batch = std::get_if<SharedBatch>(&message)) {
    if (!closed_) lanes_.on_batch(from, *batch);
    return;
  }
  // A vote counts only from the roster of its own epoch.
  const Seat seat = from.terms.seat;
  if (!voting_ || !terms().has_member(from) || seat == context_.seat()) return;
  std::visit(Overloaded{
                 [&](const SharedSummary& summary) { summaries_.on_summary(from, summary); },
                 [&](const Proposal& proposal) { on_proposal(from, proposal); },
                 [&](const Prepare& prepare) { agreement_.on_prepare(from, prepare); },
                 [&](const Commit& commit) { agreement_.on_commit(from, commit); },
                 [&](const SignedBallot& vote) { agreement_.on_shown_vote(vote); },
                 [&](const SignedViewChange& change) { views_.on_view_change(seat, change); },
                 [&](const NewView& new_view) { views_.on_new_view(seat, new_view); },
                 [&](const Progress& progress) { views_.on_progress(seat, progress); },
                 [&](const Reminder& reminder) { proposer_.on_reminder(seat, reminder); },
                 [](const SharedBatch& /*taken above*/) {},
                 [](const FetchBatches& /*served by the replica, within the asker's allowance*/) {},
                 [](const LaneQuery& /*the same*/) {},
                 [](const LaneReport& /*for a writer*/) {},
                 [](const CutNow& /*the same*/) {},
             },
             message);
}

void Ordering::on_proposal(const Lease& from, const Proposal& proposal) {
  if (from.terms.seat != terms().leader_of(proposal.view)) return;
  const Ballot ballot = ballot_of(proposal.view, proposal.block);
  agreement_.on_prepare(from, {ballot, proposal.signature});
  if (!agreement_.awaits(proposal) || !proposer_.is_justified(proposal)) return;
  // The lock would check it anyway. Checked first, it makes two accepted blocks proof against the leader.
  if (!context_.verifier.is_genuine({from, proposal.signature}, digest_of(ballot))) return;
  agreement_.on_proposal(from, proposal);
  context_.send_to_writers(context_.seat(), CutNow{terms().epoch});
}

void Ordering::remind_leader(Summaries certificate) {
  Reminder reminder{terms().epoch, std::move(certificate)};
  if (views_.leader() == context_.seat()) return proposer_.on_reminder(context_.seat(), reminder);
  context_.send(views_.leader(), std::move(reminder));
}

void Ordering::on_executed(Height height, const Tips& tips) {
  lanes_.on_executed(tips);
  agreement_.on_executed(height, tips);
}

Time Ordering::poll() {
  Time wake = closed_ ? never : lanes_.fill_gaps();
  if (!voting_) return wake;
  if (!closed_) wake = std::min(wake, lanes_.acknowledge());
  wake = std::min(wake, views_.poll());
  if (!closed_ && views_.leader() == context_.seat()) wake = std::min(wake, proposer_.poll(views_.view()));
  agreement_.poll();
  if (agreement_.has_leader_equivocated()) views_.complain();
  return std::min(wake, monitor_.poll(!closed_));
}

}  // namespace keelhold
