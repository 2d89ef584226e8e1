#include "consensus/lane_writer.hpp"

#include "base/rank.hpp"
#include "consensus/batch_authenticator.hpp"

namespace keelhold {
namespace {

// A lane with this many under way keeps to the slots, however new its load is.
constexpr std::size_t max_lone_batches = 4;
// A member's quota has room for only a few large requests, so each wait for a slot would slow its payroll.
constexpr std::size_t bulk_operations = limits::operations_per_request / 2;
// A lane skips one more slot for each so much of them that it has under way. Every summary lists all those
// batches, and all of a seat's doors share its room for them.
constexpr Duration backlog_step = 192ms;
// Replicas take only two new runs a second.
constexpr Duration patience_when_full = 1s;
// A replica that gets nothing from the writer for longer still fetches the batches that are proposed.
constexpr Duration max_resend_pause = 1600ms;

}  // namespace

LaneWriter::LaneWriter(const Cluster& cluster, const Lease& own, Runtime& runtime)
    : cluster_(cluster),
      runtime_(runtime),
      end_{{own.terms.seat, own.terms.slot}, {own.terms.number, 1}},
      replicas_(cluster.seats()),
      rate_(cluster) {}

ClockSlots LaneWriter::slots() const {
  return ClockSlots(cluster_, quorum_delay_).for_batches(rate_.load(runtime_.now()));
}

Time LaneWriter::next_batch_at() const {
  if (unexecuted_.size() >= limits::lane_batches || unexecuted_bytes_ >= window_.bytes(quorum_delay_))
    return never;
  const ClockSlots slots = this->slots();
  // Batches grow as the credit runs out, so that it lasts through a long round trip.
  const auto under_way = static_cast<int>(unexecuted_.size());
  const auto skipped = static_cast<int>(
      std::max<Duration::rep>(2 * under_way / int{limits::lane_batches}, under_way * slots.length() / backlog_step));
  const Time last = rhythm_.last_batch_at();
  const bool is_lone = unexecuted_.size() < max_lone_batches && !rhythm_.is_steady(slots, last);
  // Between sites a slot is a small part of a payroll's wait, and only what did not fit goes at once.
  const bool is_bulky = slots.spans_sites() ? was_last_full_ : skipped == 0 && last < last_bulk_at_ + beat;
  if (is_lone || is_bulky) return last + ClockSlots(cluster_).length() / 4;
  return slots.next_after(last) + skipped * std::max(slots.length(), quorum_delay_ / 8);
}

SharedBatch LaneWriter::add(const std::vector<Request>& requests) {
  KEELHOLD_ASSERT(!requests.empty());
  const Time now = runtime_.now();
  rhythm_.on_batch(slots(), now, requests.size());
  if (unexecuted_.empty()) {
    query_at_ = now + beat;
    waiting_since_ = now;
  }
  SharedBatch batch = unexecuted_.emplace_back(make_batch(header_after(epoch_, end_), requests));
  unexecuted_bytes_ += batch->bytes();
  if (batch->operations() >= batch->size() + bulk_operations) last_bulk_at_ = now;
  const std::size_t counted_bytes = std::max(batch->bytes(), batch->operations() * limits::min_operation_bytes);
  was_last_full_ = counted_bytes + limits::to_door_bytes > limits::batch_bytes;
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

void LaneWriter::note_full_replicas() {
  if (unexecuted_.empty() || runtime_.now() < waiting_since_ + patience_when_full) return;
  if (may_write(*unexecuted_.front())) *is_held_up_ = true;
}

std::vector<SharedBatch> LaneWriter::restart_if_held_up() {
  return *is_held_up_ ? start_run() : std::vector<SharedBatch>();
}

void LaneWriter::on_executed(Place place) {
  // Beyond this writer's own end, it is a later process's.
  if (place <= executed() || place >= next_place()) return;
  executed_ = place.second;
  waiting_since_ = runtime_.now();
  query_at_ = runtime_.now() + beat;
  const std::size_t bytes_before = unexecuted_bytes_;
  for (; !unexecuted_.empty() && unexecuted_.front()->id() <= executed_; unexecuted_.pop_front())
    unexecuted_bytes_ -= unexecuted_.front()->bytes();
  window_.on_executed(bytes_before - unexecuted_bytes_, quorum_delay_, runtime_.now());
}

std::optional<LaneQuery> LaneWriter::take_query() {
  const Time now = runtime_.now();
  if (now < next_query_at()) return std::nullopt;
  query_at_ = now + beat;
  for (Replica& replica : replicas_) replica.may_resend = true;
  return LaneQuery{epoch_, lane(), end_.id()};
}

std::vector<SharedBatch> LaneWriter::on_report(Seat from, const LaneReport& report) {
  if (report.epoch != epoch_ || report.lane != lane()) return {};
  Replica& replica = replicas_[from];
  replica.executed = report.executed;
  std::vector<BatchId> executed;
  executed.reserve(replicas_.size());
  for (const Replica& one : replicas_) executed.push_back(one.executed);
  on_executed({epoch_, nth_highest(std::move(executed), cluster_.weak_quorum())});

  if (report.sent.run != end_.run) return {};
  if (report.forgery) check(replica, *report.forgery);
  // A link keeps its order, so what was sent before the query and has not arrived is lost.
  if (report.received >= report.sent.number || !std::exchange(replica.may_resend, false)) return {};
  return batches_to_resend(replica, report);
}

std::vector<SharedBatch> LaneWriter::batches_to_resend(Replica& to, const LaneReport& report) {
  const Time now = runtime_.now();
  const bool lacks_resent = BatchId{end_.run, report.received} < to.resent_through;
  u64 after = report.received;
  if (lacks_resent && now < to.resend_all_at) {
    after = to.resent_through.number;
  } else {
    to.resend_pause = lacks_resent ? std::min(2 * to.resend_pause, max_resend_pause) : beat / 2;
    to.resend_all_at = now + to.resend_pause;
  }
  std::vector<SharedBatch> lacking;
  std::ranges::copy_if(unexecuted_, std::back_inserter(lacking), [&](const SharedBatch& batch) {
    return batch->number > after && batch->number <= report.sent.number;
  });
  to.resent_through = std::max(to.resent_through, report.sent);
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
