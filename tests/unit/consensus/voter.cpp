#include "unit/consensus/voter.hpp"

namespace keelhold {

Voter::Voter(bool votes) {
  ordering.emplace(process, outlet.queue, terms, start, Tips{});
  if (votes) ordering->start_voting();
  runtime.drive([this] {
    // A replica polls again when a sync has finished, and here each does at once.
    const Time wake = ordering->poll();
    const bool has_synced = outlet.take_effects(
        process,
        [this](Epoch, CheckId id, std::optional<u32> forged) { ordering->lanes().on_checked(id, forged); });
    return has_synced ? runtime.now() : wake;
  });
  settle();
}

void Voter::restart(Log log) {
  std::vector<OrderingRecord> records;
  if (log == Log::appended) records = outlet.records;
  if (log == Log::rewritten) ordering->append_records(records);
  ordering.emplace(process, outlet.queue, terms, start, Tips{});
  for (const OrderingRecord& record : records) ordering->restore(record);
  ordering->start_voting();
  outlet.messages.clear();
  settle();
}

void Voter::deliver(const Identity& from, const OrderingMessage& message) {
  ordering->on_message(from.lease, message);
  settle();
}

void Voter::execute_through(Height height) {
  ordering->on_executed(height, Tips{});
  settle();
}

Summary Voter::summary(const std::vector<SharedBatch>& batches) const {
  Summary summary{epoch, 1, fakes::start_of_time};
  if (!batches.empty()) summary.lanes = {{batches[0]->lane, batches[0]->run, batches[0]->number}};
  for (const SharedBatch& batch : batches) summary.lanes[0].digests.push_back(batch->digest());
  return summary;
}

SharedSummary Voter::sign(const Identity& author, const Summary& summary) const {
  return std::make_shared<const SignedSummary>(SignedSummary{summary, endorse(author, summary)});
}

Proposal Voter::proposal(Height height, View view) {
  const SharedBatch batch = batch_after(epoch, opening(0));
  Proposal proposal{view, {epoch, height, runtime.now(), terms.leader_of(view), terms.leader_of(view + 1)}};
  proposal.block.tips = {batch->tip()};
  proposed_batches[batch->digest()] = batch;
  for (const Seat seat : std::span(others).last(f + 1))
    proposal.summaries.push_back(sign(member(seat), summary({batch})));
  return proposal;
}

void Voter::propose(Proposal proposal, const std::optional<Identity>& from) {
  const Identity sender = from.value_or(member(terms.leader_of(proposal.view)));
  proposal.signature =
      sender.endorse(cluster, SignedBallot{ballot_of(proposal), {}, proposal.is_vote}.subject()).signature;
  deliver(sender, proposal);
  send_copies(proposal.block);
}

void Voter::send_copies(const Block& block) {
  for (const Tip& tip : block.tips) {
    if (proposed_batches.contains(tip.digest)) deliver(member(last), proposed_batches.at(tip.digest));
  }
}

void Voter::prepare(const Identity& from, const Ballot& ballot) {
  deliver(from, Prepare{ballot, endorse(from, ballot).signature});
}

Proposal Voter::lock(Height height, View view) {
  Proposal locked = proposal(height, view);
  propose(locked);
  for (const Seat seat : others) prepare(member(seat), ballot_of(locked));
  return locked;
}

Lock Voter::lock_of(View view, const Block& block) const {
  Lock lock{view, block};
  for (const Seat seat : others) lock.prepares.push_back(endorse(member(seat), ballot_of(view, block)));
  return lock;
}

SignedViewChange Voter::sign(const Identity& author, const ViewChange& change) const {
  return {change, endorse(author, change)};
}

NewView Voter::new_view(View view, const std::vector<Lock>& locks) const {
  NewView new_view{epoch, view};
  for (const Seat seat : others) {
    new_view.changes.push_back(
        sign(member(seat), ViewChange{epoch, view, seat == last ? locks : std::vector<Lock>()}));
  }
  return new_view;
}

void Voter::wish_for(View view, std::size_t count) {
  for (const Seat seat : std::span(others).first(count))
    deliver(member(seat), Progress{epoch, {}, true, view, start});
}

bool Voter::has_prepared(const Ballot& ballot) const {
  return std::ranges::count(outlet.sent<Prepare>(), ballot, &Prepare::ballot) > 0;
}

bool Voter::has_committed(const Ballot& ballot) const {
  return std::ranges::count(outlet.sent<Commit>(), ballot, &Commit::ballot) > 0;
}

bool Voter::has_listed(const SharedBatch& batch) const {
  return std::ranges::any_of(outlet.sent<SharedSummary>(), [&](const SharedSummary& sent) {
    return std::ranges::any_of(sent->summary.lanes, [&](const LaneAck& ack) {
      return std::ranges::count(ack.digests, batch->digest()) > 0;
    });
  });
}

}  // namespace keelhold
