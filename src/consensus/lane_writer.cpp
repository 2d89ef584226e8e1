#include "consensus/lane_writer.hpp"

#include "base/rank.hpp"

namespace keelhold {

LaneWriter::LaneWriter(const Cluster& cluster, const Lease& own, Runtime& runtime)
    : cluster_(cluster),
      runtime_(runtime),
      end_{{own.terms.seat, own.terms.slot}, {own.terms.number, 1}},
      replicas_(cluster.seats()) {}

Time LaneWriter::next_batch_at() const {
  if (unexecuted_.size() >= limits::lane_batches || unexecuted_bytes_ >= limits::lane_bytes) return never;
  // Batches grow as the credit runs out, so that it lasts through a long round trip.
  const Cadence cadence(cluster_);
  const Duration gap = round_has_batch_ ? cadence.batches_in_round : cadence.batches;
  return last_batch_at_ + gap * static_cast<int>(1 + unexecuted_.size() / 8);
}

SharedBatch LaneWriter::add(const std::vector<Request>& requests) {
  KEELHOLD_ASSERT(!requests.empty());
  last_batch_at_ = runtime_.now();
  round_has_batch_ = true;
  if (unexecuted_.empty()) query_at_ = last_batch_at_ + beat;
  SharedBatch batch = unexecuted_.emplace_back(make_batch(header_after(epoch_, end_), requests));
  unexecuted_bytes_ += batch->bytes();
  end_ = batch->tip();
  return batch;
}

std::vector<SharedBatch> LaneWriter::start_run() {
  end_ = {end_.lane, {end_.run.lease, end_.run.attempt + 1}};
  for (Replica& replica : replicas_) replica.forgery_heard_in = 0;
  is_held_up_ = std::make_shared<bool>();
  std::vector<SharedBatch> abandoned(unexecuted_.begin(), unexecuted_.end());
  unexecuted_.clear();
  unexecuted_bytes_ = 0;
  return abandoned;
}

std::vector<SharedBatch> LaneWriter::begin_epoch(Epoch epoch) {
  if (epoch <= epoch_) return {};
  epoch_ = epoch;
  executed_ = {};
  std::ranges::fill(replicas_, Replica{});
  return start_run();
}

std::vector<SharedBatch> LaneWriter::restart_if_held_up() {
  return *is_held_up_ ? start_run() : std::vector<SharedBatch>();
}

void LaneWriter::on_executed(Place place) {
  // Beyond this writer's own end, it is a later process's.
  if (place <= executed() || place >= next_place()) return;
  executed_ = place.second;
  query_at_ = runtime_.now() + beat;
  for (; !unexecuted_.empty() && unexecuted_.front()->id() <= executed_; unexecuted_.pop_front())
    unexecuted_bytes_ -= unexecuted_.front()->bytes();
}

std::optional<LaneQuery> LaneWriter::take_query() {
  const Time now = runtime_.now();
  if (now < next_query_at()) return std::nullopt;
  query_at_ = now + beat;
  for (Replica& replica : replicas_) replica.may_resend = true;
  return LaneQuery{epoch_, lane(), end_.id()};
}

std::vector<SharedBatch> LaneWriter::on_report(Seat from, const LaneReport& report) {
  std::vector<SharedBatch> lacking;
  if (report.epoch != epoch_ || report.lane != lane()) return lacking;
  Replica& replica = replicas_[from];
  replica.executed = report.executed;
  std::vector<BatchId> executed;
  executed.reserve(replicas_.size());
  for (const Replica& one : replicas_) executed.push_back(one.executed);
  on_executed({epoch_, nth_highest(std::move(executed), cluster_.weak_quorum())});

  if (report.sent.run != end_.run) return lacking;
  if (report.forgery) check(replica, *report.forgery);
  // A link keeps its order, so what was sent before the query and has not arrived is lost.
  if (report.received >= report.sent.number || !std::exchange(replica.may_resend, false)) return lacking;
  std::ranges::copy_if(unexecuted_, std::back_inserter(lacking), [&](const SharedBatch& batch) {
    return batch->number > report.received && batch->number <= report.sent.number;
  });
  return lacking;
}

// A complaint costs one signature check, so a faulty seat can cause one for each batch.
void LaneWriter::check(Replica& from, const Forgery& forgery) {
  const auto found =
      std::ranges::find(unexecuted_, forgery.batch, [](const auto& batch) { return batch->number; });
  if (found == unexecuted_.end() || forgery.index >= (*found)->size()) return;
  if (forgery.batch <= from.forgery_heard_in) return;
  from.forgery_heard_in = forgery.batch;
  runtime_.run(
      Queue::compute,
      [&cluster = cluster_, batch = *found, index = forgery.index] {
        return is_authentic(cluster, batch->request(index));
      },
      [is_held_up = is_held_up_](bool authentic) { *is_held_up = *is_held_up || !authentic; });
}

}  // namespace keelhold
