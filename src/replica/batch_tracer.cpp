#include "replica/batch_tracer.hpp"

#include "protocol/limits.hpp"
#include "protocol/trace.hpp"

namespace keelhold {

// A hostile writer can spoil only its own lane's traces.
void BatchTracer::on_arrival(const Lease& writer, const Batch& batch, Time now) {
  if (batch.lane != LaneId{writer.terms.seat, writer.terms.slot}) return;
  std::vector<TimedBatch>& lane = lanes_[batch.lane];
  if (lane.size() == limits::seat_batches) lane.erase(lane.begin());
  lane.push_back({batch.epoch, batch.id(), now});
}

void BatchTracer::on_effects(const Effects& effects, LogMark mark, Time now) {
  for (const OrderingRecord& record : effects.persist) {
    if (const auto* batch = std::get_if<SharedBatch>(&record)) on_logged(**batch, mark);
    if (const auto* lock = std::get_if<Lock>(&record))
      note(lock->block.epoch, lock->view, lock->block.height, &TimedBlock::locked, now);
  }
  for (const Effects::Message& outgoing : effects.send) on_sent(outgoing.message, now);
  for (const Block& block : effects.decided) note(block.epoch, {}, block.height, &TimedBlock::decided, now);
}

void BatchTracer::on_logged(const Batch& batch, LogMark mark) {
  for (TimedBatch& timed : lanes_[batch.lane]) {
    if (timed.epoch == batch.epoch && timed.id == batch.id()) timed.logged = mark;
  }
}

void BatchTracer::on_synced(LogMark mark, Time now) {
  for (auto& [id, lane] : lanes_) {
    for (TimedBatch& timed : lane) {
      if (timed.logged != 0 && timed.logged <= mark) timed.synced = std::min(timed.synced, now);
    }
  }
}

void BatchTracer::on_summary(const Summary& summary, Time now) {
  for (const LaneAck& ack : summary.lanes) {
    for (TimedBatch& timed : lanes_[ack.lane]) {
      if (timed.epoch == summary.epoch && timed.id <= ack.end().id())
        timed.acknowledged = std::min(timed.acknowledged, now);
    }
  }
}

void BatchTracer::on_sent(const OrderingMessage& message, Time now) {
  const auto note_vote = [&](const Ballot& ballot, Time TimedBlock::* step) {
    note(ballot.epoch, ballot.view, ballot.height, step, now);
  };
  if (const auto* summary = std::get_if<SharedSummary>(&message)) on_summary((*summary)->summary, now);
  if (const auto* proposal = std::get_if<Proposal>(&message))
    note(proposal->block.epoch, proposal->view, proposal->block.height, &TimedBlock::proposed, now);
  if (const auto* prepare = std::get_if<Prepare>(&message)) note_vote(prepare->ballot, &TimedBlock::proposed);
  if (const auto* commit = std::get_if<Commit>(&message)) note_vote(commit->ballot, &TimedBlock::lock_synced);
}

// Votes are repeated, so the first time counts. A later view starts again, which charges a change of leader
// to the wait for a proposal.
void BatchTracer::note(Epoch epoch, View view, Height height, Time TimedBlock::* step, Time now) {
  TimedBlock& block = blocks_[height];
  if (block.view < std::pair(epoch, view)) block = {{epoch, view}};
  if (block.view.first == epoch) block.*step = std::min(block.*step, now);
}

LaneTimes BatchTracer::on_executed(const Block& block, Time now) {
  TimedBlock timed_block = blocks_[block.height];
  if (timed_block.view.first != block.epoch) timed_block = {};
  blocks_.erase(blocks_.begin(), blocks_.upper_bound(block.height));

  LaneTimes executed;
  for (const Tip& tip : block.tips) {
    std::erase_if(lanes_[tip.lane], [&](const TimedBatch& batch) {
      const bool is_done = std::pair(batch.epoch, batch.id) <= std::pair(block.epoch, tip.id());
      if (is_done && batch.epoch == block.epoch && batch.id.run == tip.run)
        executed[tip.lane].push_back({batch.id.number, times_of(batch, timed_block, now)});
      return is_done;
    });
  }
  return executed;
}

// The others do not wait for this replica, so a step may come after a later one, or never. Its stage then
// ends with that later step, whose own stage is empty.
StageTimes BatchTracer::times_of(const TimedBatch& batch, const TimedBlock& block, Time now) const {
  const std::array starts{batch.arrived, batch.acknowledged, batch.synced,  block.proposed,
                          block.locked,  block.lock_synced,  block.decided, executing_since_};
  static_assert(index_of(Stage::acknowledge) + starts.size() - 1 == index_of(Stage::execute));
  Trace trace;
  Time end = now;
  for (std::size_t step = starts.size(); step-- > 0;) {
    const Time start = std::clamp(starts[step], batch.arrived, end);
    trace.stages[index_of(Stage::acknowledge) + step] = end - start;
    end = start;
  }
  return trace.to_times();
}

}  // namespace keelhold
