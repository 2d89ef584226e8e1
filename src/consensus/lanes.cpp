#include "consensus/lanes.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

using Authenticity = Lane::Authenticity;

// A block writes about 40 KB to each seat's disks, however little it holds. So once batches keep coming more
// often than the gap, lone ones too are taken up together. One caller that waits for each answer is slower.
constexpr Duration prompt_batch_gap = 2700us;
constexpr Duration prompt_burst = 24 * prompt_batch_gap;
constexpr Duration shared_slot = 4ms;
// A slot may close a nap late. Naps are whole milliseconds, so a shorter slot than 12 ms has none.
constexpr int naps_per_slot = 12;

Lane::Held* first_unlogged(const Lane& lane) {
  const auto pending = lane.pending();
  const auto found = std::ranges::find(pending, LogMark{0}, &Lane::Held::logged);
  return found != pending.end() ? *found : nullptr;
}

}  // namespace

Lanes::Lanes(const Context& context, const SummaryTable& summaries, const Tips& executed)
    : context_(context),
      summaries_(summaries),
      recent_(context.cluster.seats()),
      served_(context.cluster),
      shares_(context.cluster),
      authenticator_(context, summaries),
      fetcher_(context),
      rate_(context.cluster),
      prompt_batches_(prompt_burst),
      young_until_(context.now() + context.slots().length() + context.gauge.delay()) {
  on_executed(executed);
}

Lane& Lanes::lane_of(LaneId id) {
  ++version_;
  return lanes_.try_emplace(id, Tip{id}).first->second;
}

void Lanes::set_full(bool is_full) {
  if (std::exchange(is_full_, is_full) != is_full) ++version_;
}

void Lanes::restore(const SharedBatch& batch) {
  if (exists(context_.cluster, batch->lane)) lane_of(batch->lane).restore(batch, context_.now());
}

void Lanes::append_records(std::vector<OrderingRecord>& records) const {
  for (const auto& [id, lane] : lanes_) {
    for (const auto& [name, held] : lane.held()) records.emplace_back(held.batch);
  }
}

void Lanes::go_on_from(const Lanes& earlier) {
  is_full_ = earlier.is_full_;
  shares_ = earlier.shares_;
  rate_ = earlier.rate_;
  for (const auto& [id, lane] : earlier.lanes_) {
    if (lane.rhythm().is_steady(slots(), context_.now())) lane_of(id).rhythm() = lane.rhythm();
  }
}

Time Lanes::last_logged_among(const Tips& tips) {
  Time last;
  for (const Tip& tip : tips) {
    if (const Lane::Held* held = lane_of(tip.lane).find_held(tip)) last = std::max(last, held->logged_at);
  }
  return last;
}

bool Lanes::is_writer(const Lease& lease, const Batch& batch) const {
  const LeaseTerms& terms = lease.terms;
  return LaneId{terms.seat, terms.slot} == batch.lane && terms.number == batch.run.lease &&
         (terms.role == Role::door || context_.terms.has_member(lease));
}

bool Lanes::has_room(Seat seat) const {
  std::size_t batches = 0;
  std::size_t bytes = 0;
  for (const auto& [id, lane] : lanes_) {
    if (id.seat != seat) continue;
    batches += lane.held().size();
    bytes += lane.held_bytes();
  }
  return batches < limits::seat_batches && bytes < limits::seat_credit(context_.gauge.delay());
}

void Lanes::on_batch(const Lease& from, const SharedBatch& batch) {
  if (!exists(context_.cluster, batch->lane) || batch->size() == 0) return;
  if (batch->bytes() > limits::batch_bytes || batch->operations() > limits::batch_operations) return;
  const Time now = context_.now();
  if (lanes_.contains(batch->lane) && lane_of(batch->lane).fill_gap(batch, now)) fetcher_.on_filled(*batch);
  if (!is_writer(from, *batch)) return;
  Lane& lane = lane_of(batch->lane);
  lane.rhythm().on_batch(slots(), now, batch->size());
  if (prompt_batches_.allows(now + prompt_burst)) prompt_batches_.spend(now, prompt_batch_gap);
  lane.append(batch, has_room(batch->lane.seat), now);
}

std::vector<SharedBatch> Lanes::on_fetch(const FetchBatches& fetch) const {
  std::vector<SharedBatch> reply;
  std::size_t bytes = 0;
  for (Tip tip = fetch.tip; tip.number > fetch.after && bytes < limits::lane_bytes;) {
    const SharedBatch found = find(tip);
    if (found == nullptr) break;
    reply.push_back(found);
    bytes += found->bytes();
    tip = found->parent_tip();
  }
  return reply;
}

LaneReport Lanes::on_query(const LaneQuery& query) const {
  LaneReport report{context_.terms.epoch, query.lane, query.sent};
  const auto found = lanes_.find(query.lane);
  if (found == lanes_.end()) return report;
  const Lane& lane = found->second;
  report.executed = lane.executed().id();
  if (lane.run() != query.sent.run) return report;
  report.received = lane.base().number;
  for (const Lane::Held* held : lane.chain()) {
    ++report.received;
    if (!report.forgery && held->authenticity == Authenticity::forged)
      report.forgery = Forgery{held->batch->number, held->forged_index};
  }
  // The writer sends again what is reported missing, on every beat. So report only what append() would keep.
  const u64 would_keep = has_room(query.lane.seat) ? limits::seat_batches : 1;
  report.sent.number = std::min(report.sent.number, lane.base().number + would_keep);
  return report;
}

void Lanes::on_checked(CheckId id, std::optional<u32> forged) {
  ++version_;
  authenticator_.on_checked(id, forged, lanes_);
}

void Lanes::on_proposed(const Tips& tips, const Summaries& proof, Seat leader) {
  const auto is_ready = [&](const Tip& tip) { return batches_through(tip).has_value(); };
  if (std::ranges::all_of(tips, is_ready)) return;
  // The slot may still be open here, and tags cost less than the proof.
  log_batches();
  for (auto& [id, lane] : lanes_) authenticate(lane);
  // The writer's own copy is probably on its way.
  const Time ask_at = context_.now() + context_.slots().length() / 2;
  for (const Tip& tip : tips) {
    if (is_ready(tip)) continue;
    SeatSet holders = summaries_.vouchers(tip, proof);
    if (holders.count() < context_.cluster.weak_quorum()) return;
    lane_of(tip.lane).vouch_for(tip, holders.set(leader), ask_at);
  }
}

void Lanes::on_prepared(const Tips& tips, SeatSet holders) {
  if (!is_well_formed(context_.cluster, tips)) return;
  for (const Tip& tip : tips) lane_of(tip.lane).vouch_for(tip, holders, context_.now());
}

void Lanes::on_decided(const Block& block) {
  on_prepared(block.tips, {});
}

void Lanes::on_executed(const Tips& tips) {
  for (const Tip& tip : tips) {
    for (SharedBatch& batch : lane_of(tip.lane).on_executed(tip))
      recent_[tip.lane.seat].add(std::move(batch));
  }
}

SharedBatch Lanes::find(const Tip& tip) const {
  const auto lane = lanes_.find(tip.lane);
  if (lane == lanes_.end()) return nullptr;
  const SharedBatch held = lane->second.find(tip);
  return held != nullptr ? held : recent_[tip.lane.seat].find(tip);
}

std::optional<std::vector<Lane::Held*>> Lanes::batches_through(const Tip& tip) {
  const auto lane = lanes_.find(tip.lane);
  return lane != lanes_.end() ? lane->second.batches_through(tip) : std::nullopt;
}

std::optional<LogMark> Lanes::log_through(const Tips& tips) {
  std::vector<Lane::Held*> all;
  for (const Tip& tip : tips) {
    const auto batches = batches_through(tip);
    if (!batches) return std::nullopt;
    all.insert(all.end(), batches->rbegin(), batches->rend());
  }
  LogMark last = 0;
  for (Lane::Held* held : all) {
    if (held->logged == 0) log(*held);
    last = std::max(last, held->logged);
  }
  return last;
}

Time Lanes::fill_gaps() {
  if (version_ == version_without_gaps_) return never;
  Time wake = never;
  for (auto& [id, lane] : lanes_) wake = std::min(wake, fetcher_.poll(lane));
  if (wake == never) version_without_gaps_ = version_;
  return wake;
}

// Signatures are checked a few at a time, so each check must be heard of at once.
std::chrono::milliseconds Lanes::longest_nap() const {
  if (authenticator_.is_checking()) return 0ms;
  return std::chrono::floor<std::chrono::milliseconds>(slots().length() / naps_per_slot);
}

bool Lanes::has_steady_lane() const {
  return std::ranges::any_of(lanes_ | std::views::values,
                             [slots = slots(), now = context_.now()](const Lane& lane) {
                               return lane.rhythm().is_steady(slots, now);
                             });
}

// Lone requests wait for no slot, but those that come close together share a block. The shared slots are the
// clock's, so that all replicas take up the same batches.
Time Lanes::lone_batches_due(Time last) const {
  const Time spaced = last + context_.slots().min_block_gap();
  if (prompt_batches_.allows(context_.now())) return spaced;
  return std::max(spaced, last - last.time_since_epoch() % shared_slot + shared_slot);
}

// When every steady lane has sent its batch, or has had time to.
Time Lanes::slot_closes_at(Time last) const {
  const ClockSlots slots = this->slots();
  const Time now = context_.now();
  const Time start = slots.start_of(now);
  if (is_epoch_young()) return start;
  if (!keeps_to_slots()) return lone_batches_due(last);
  if (last >= start) return start + slots.length();
  if (slots.spans_sites() && !has_steady_lane()) return start + slots.max_wait();
  for (const auto& [id, lane] : lanes_) {
    const bool has_sent = lane.rhythm().last_batch_at() >= start - slots.max_lead();
    if (!has_sent && lane.rhythm().is_steady(slots, now)) return start + slots.max_wait();
  }
  return start;
}

Time Lanes::poll() {
  if (std::exchange(version_polled_, version_) == version_ && context_.now() < poll_due_) return poll_due_;
  const bool has_unlogged = std::ranges::any_of(lanes_ | std::views::values, first_unlogged);
  Time wake = has_unlogged ? slot_closes_at(last_logged_at_) : never;
  if (const Time now = context_.now(); wake <= now) {
    const LogMark before = context_.effects.last_mark();
    wake = log_batches();
    if (context_.effects.last_mark() != before) last_logged_at_ = now;
  }
  for (auto& [id, lane] : lanes_) wake = std::min(wake, authenticate(lane));
  return poll_due_ = wake;
}

Time Lanes::log_batches() {
  Time wake = never;
  shares_.advance_to(context_.now());
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) wake = std::min(wake, log_batches_of(seat));
  return wake;
}

// In order of arrival, so that a seat's lanes share its quota fairly.
Time Lanes::log_batches_of(Seat seat) {
  while (true) {
    Lane::Held* oldest = nullptr;
    for (const Lane& lane : lanes_of(seat)) {
      Lane::Held* next = first_unlogged(lane);
      if (next != nullptr && (oldest == nullptr || next->arrived < oldest->arrived)) oldest = next;
    }
    if (oldest == nullptr) return never;
    if (!oldest->is_vouched_for && !shares_.has_room(seat)) return shares_.next_change();
    log(*oldest);
  }
}

void Lanes::log(Lane::Held& held) {
  ++version_;
  shares_.charge(*held.batch);
  held.logged = context_.effects.persist(held.batch);
  held.logged_at = context_.now();
}

Time Lanes::authenticate(Lane& lane) {
  Time wake = never;
  for (Lane::Held* held : lane.pending()) {
    if (held->logged == 0) break;
    ++version_;  // it also waits for summaries, so it is looked at in every turn
    if (held->authenticity == Authenticity::forged) {
      const LaneId lane_id = held->batch->lane;
      if (!std::exchange(held->forgery_reported, true))
        context_.send_to_writers(lane_id.seat, on_query({context_.terms.epoch, lane_id, {lane.run()}}));
      break;
    }
    if (held->authenticity != Authenticity::authentic)
      wake = std::min(wake, authenticator_.authenticate(*held, is_full_, slots().length()));
  }
  return wake;
}

}  // namespace keelhold
