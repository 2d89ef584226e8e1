#include "consensus/lanes.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Duration least_check_patience = 4ms;
constexpr Duration excused_for = 2s;
constexpr std::size_t requests_per_check = 8;
constexpr int checks_per_seat = 4;
constexpr Duration least_fetch_retry = 5ms;

std::vector<u32> find_untagged(const Batch& batch, const TagKeys& keys) {
  std::vector<u32> untagged;
  Request request;
  for (u32 index = 0; index < batch.size(); ++index) {
    batch.read(index, request);
    if (!keys.authenticates(request, batch.request_digest(index))) untagged.push_back(index);
  }
  return untagged;
}

using Authenticity = Lane::Authenticity;

// Then the bare opening of its run would only cost a block.
bool is_about_to_list(const Lane& lane) {
  const auto next = lane.held().find({lane.run(), lane.base().number + 1});
  return next != lane.held().end() && next->second.authenticity != Authenticity::forged;
}

}  // namespace

Lanes::Lanes(const Context& context, SummaryTable& summaries, const Tips& executed)
    : context_(context),
      summaries_(summaries),
      recent_(context.cluster.seats()),
      shares_(context.cluster),
      acknowledged_(executed),
      excused_until_(context.cluster.seats()) {
  on_executed(executed);
}

void Lanes::restore(const SharedBatch& batch) {
  if (exists(context_.cluster, batch->lane)) lane_of(batch->lane).restore(batch, context_.now());
}

void Lanes::append_records(std::vector<OrderingRecord>& records) const {
  for (const auto& [id, lane] : lanes_) {
    for (const auto& [batch_id, held] : lane.held()) records.emplace_back(held.batch);
  }
}

bool Lanes::is_all_within(const Tips& tips) const {
  return std::ranges::all_of(lanes_, [&](const auto& entry) {
    const auto& held = entry.second.held();
    return held.empty() || held.rbegin()->first <= tip_in(tips, entry.first).id();
  });
}

bool Lanes::is_writer(const Lease& lease, const Batch& batch) const {
  const LeaseTerms& terms = lease.terms;
  return LaneId{terms.seat, terms.slot} == batch.lane && terms.number == batch.run.lease &&
         (terms.role == Role::door || context_.terms.has_member(lease));
}

bool Lanes::has_room(Seat seat) {
  std::size_t batches = 0;
  std::size_t bytes = 0;
  for (const Lane& lane : lanes_of(seat)) {
    batches += lane.held().size();
    bytes += lane.held_bytes();
  }
  return batches < limits::seat_batches && bytes < limits::seat_bytes;
}

void Lanes::on_batch(const Lease& from, const SharedBatch& batch) {
  if (!exists(context_.cluster, batch->lane) || batch->size() == 0) return;
  if (batch->bytes() > limits::batch_bytes || batch->operations() > limits::batch_operations) return;
  const Time now = context_.now();
  const auto known = lanes_.find(batch->lane);
  if (known != lanes_.end() && known->second.fill_gap(batch, now)) return;
  if (is_writer(from, *batch)) lane_of(batch->lane).append(batch, has_room(batch->lane.seat), now);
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
  for (const auto& [id, held] : lane.current()) {
    if (id.number != report.received + 1) break;
    ++report.received;
    if (!report.forgery && held.authenticity == Authenticity::forged)
      report.forgery = Forgery{id.number, held.forged_index};
  }
  return report;
}

void Lanes::on_decided(const Block& block) {
  if (!is_well_formed(context_.cluster, block.tips)) return;
  for (const Tip& tip : block.tips) lane_of(tip.lane).on_decided(tip, context_.now());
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

Time Lanes::fill_gaps() {
  const Time now = context_.now();
  Time wake = never;
  for (auto& [lane_id, lane] : lanes_) {
    Tip below = lane.executed();
    for (auto& [id, gap] : lane.gaps()) {
      const Tip tip{lane_id, id.run, id.number, gap.digest};
      if (gap.ask_at <= now) {
        gap.ask_at = now + least_fetch_retry + 2 * context_.gauge.delay();
        if (const auto source = next_source(tip, gap.times_asked++))
          context_.send(*source, FetchBatches{context_.terms.epoch, below.number_in(id.run), tip});
      }
      below = tip;
      wake = std::min(wake, gap.ask_at);
    }
  }
  return wake;
}

// The next seat in turn that is known to have come as far as `tip`; failing that, just the next seat. The
// lane's own seat has had its chance. In the end every seat is asked: a writer can stop those who hold a
// batch from listing it, by opening another run.
std::optional<Seat> Lanes::next_source(const Tip& tip, std::size_t times_asked) {
  const Seat seats = context_.cluster.seats();
  if (times_asked > context_.cluster.f())
    return static_cast<Seat>((context_.seat() + 1 + times_asked % (seats - 1U)) % seats);
  std::optional<Seat> choice;
  for (std::size_t step = 1; step <= seats; ++step) {
    const auto seat = static_cast<Seat>((last_source_ + step) % seats);
    if (seat == context_.seat() || seat == tip.lane.seat) continue;
    const Summary* summary = summaries_.newest(seat);
    // A seat that has executed all that it had of a lane no longer names it.
    const LaneAck* ack = summary != nullptr ? ack_of(*summary, tip.lane) : nullptr;
    const bool may_have_it =
        summary != nullptr && !summaries_.is_silent(seat) &&
        (ack == nullptr || BatchId{ack->run, ack->first + ack->digests.size()} > tip.id());
    if (may_have_it || !choice) choice = seat;
    if (may_have_it) break;
  }
  if (choice) last_source_ = *choice;
  return choice;
}

Time Lanes::acknowledge() {
  Time wake = never;
  shares_.advance_to(context_.now());
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) wake = std::min(wake, log_batches_of(seat));
  for (auto& [id, lane] : lanes_) wake = std::min(wake, authenticate(lane));
  return std::min(wake, summarise());
}

// In order of arrival, so that a seat's lanes share its quota fairly.
Time Lanes::log_batches_of(Seat seat) {
  while (true) {
    Lane::Held* oldest = nullptr;
    for (Lane& lane : lanes_of(seat)) {
      auto batches = lane.current() | std::views::values;
      const auto next = std::ranges::find(batches, LogMark{0}, &Lane::Held::logged);
      if (next != batches.end() && (oldest == nullptr || (*next).arrived < oldest->arrived)) oldest = &*next;
    }
    if (oldest == nullptr) return never;
    if (!oldest->decided && !shares_.has_room(seat)) return shares_.next_change();
    shares_.charge(*oldest->batch);
    last_logged_ = oldest->logged = context_.effects.persist(oldest->batch);
  }
}

Time Lanes::authenticate(Lane& lane) {
  Time wake = never;
  for (auto& [id, held] : lane.current()) {
    if (held.logged == 0) break;
    if (held.authenticity == Authenticity::forged) {
      const LaneId lane_id = held.batch->lane;
      if (!std::exchange(held.forgery_reported, true))
        context_.send_to_writers(lane_id.seat, on_query({context_.terms.epoch, lane_id, {id.run}}));
      break;
    }
    if (held.authenticity != Authenticity::authentic) wake = std::min(wake, authenticate(held));
  }
  return wake;
}

// Tags usually settle it. If not: among f + 1 seats that list a batch, one is honest, so the first honest
// seat to list it authenticated it. f + 1 seats check the signatures at once. The rest wait for their word,
// and check only if it does not come.
Time Lanes::authenticate(Lane::Held& held) {
  if (!held.untagged) held.untagged = find_untagged(*held.batch, context_.tag_keys);
  const Tip tip = held.batch->tip();
  const auto is_listed_by_enough = [&] {
    std::size_t listing = 0;
    for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) listing += seat_lists(seat, tip) ? 1 : 0;
    return listing >= context_.cluster.weak_quorum();
  };
  if (held.untagged->empty() || is_listed_by_enough()) {
    held.authenticity = Authenticity::authentic;
    return never;
  }
  if (held.authenticity == Authenticity::checking) {
    check_signatures(held);
    return never;
  }

  const Time now = context_.now();
  const std::vector<Seat> checkers = checkers_of(tip.lane.seat);
  if (std::ranges::find(checkers, context_.seat()) == checkers.end()) {
    const Time overdue = held.arrived + least_check_patience + 2 * context_.gauge.delay() + 3 * check_time_;
    if (now < overdue) return overdue;
    for (const Seat checker : checkers) {
      if (!seat_lists(checker, tip)) excused_until_[checker] = now + excused_for;
    }
  }
  held.authenticity = Authenticity::checking;
  held.checking_since = now;
  check_signatures(held);
  return never;
}

bool Lanes::seat_lists(Seat seat, const Tip& tip) const {
  const Summary* summary = summaries_.newest(seat);
  return summary != nullptr && lists(*summary, tip);
}

// The f + 1 seats from the lane's own on, passing over those that are silent or were late.
std::vector<Seat> Lanes::checkers_of(Seat owner) const {
  const Cluster& cluster = context_.cluster;
  std::vector<Seat> checkers;
  for (std::size_t step = 0; step < cluster.seats() && checkers.size() < cluster.weak_quorum(); ++step) {
    const auto seat = static_cast<Seat>((owner + step) % cluster.seats());
    const bool dependable = excused_until_[seat] <= context_.now() && !summaries_.is_silent(seat);
    if (seat == context_.seat() || dependable) checkers.push_back(seat);
  }
  return checkers;
}

// A few at a time for each seat, so that no seat's lanes can take all the processors or leave a backlog.
void Lanes::check_signatures(Lane::Held& held) {
  const Tip tip = held.batch->tip();
  const auto is_of_seat = [&](const auto& entry) { return entry.second.batch.lane.seat == tip.lane.seat; };
  while (held.checks_begun < held.untagged->size() &&
         std::ranges::count_if(checks_, is_of_seat) < checks_per_seat) {
    const auto rest = std::span(*held.untagged).subspan(held.checks_begun);
    const auto share = rest.first(std::min(requests_per_check, rest.size()));
    held.checks_begun += share.size();
    checks_[context_.effects.check(held.batch, {share.begin(), share.end()})] = {tip, share.size()};
  }
}

void Lanes::on_checked(CheckId id, std::optional<u32> forged) {
  const auto check = checks_.extract(id);
  if (check.empty()) return;
  const Tip& tip = check.mapped().batch;
  Lane& lane = lane_of(tip.lane);
  if (lane.find(tip) == nullptr) return;
  Lane::Held& held = lane.held().at(tip.id());
  if (held.authenticity != Authenticity::checking) return;
  if (forged) {
    held.authenticity = Authenticity::forged;
    held.forged_index = *forged;
    return;
  }
  held.checks_passed += check.mapped().requests;
  KEELHOLD_ASSERT(held.checks_passed <= held.checks_begun);
  if (held.checks_passed < held.untagged->size()) return;
  held.authenticity = Authenticity::authentic;
  check_time_ += (context_.now() - held.checking_since - check_time_) / 8;
}

LaneAck Lanes::ack_for(const Lane& lane, std::size_t batches_max) const {
  Tip end = lane.base();
  LaneAck ack{end.lane, end.run, end.number + 1};
  std::size_t bytes = 0;
  for (const auto& [id, held] : lane.current()) {
    if (ack.digests.size() == batches_max || bytes >= limits::lane_bytes) break;
    if (held.batch->parent_tip() != end) break;
    if (held.authenticity != Authenticity::authentic) break;
    if (!context_.effects.is_synced(held.logged)) break;
    end = held.batch->tip();
    ack.digests.push_back(end.digest);
    bytes += held.batch->bytes();
  }
  return ack;
}

bool Lanes::is_syncing() const {
  return last_logged_ != 0 && !context_.effects.is_synced(last_logged_);
}

// Nobody passes on a summary whose lease is about to end, though it may be an honest seat's, and needed. The
// word of f + 1 seats with longer leases takes its place.
void Lanes::vouch_for_certified(Summary& summary) const {
  // Followers leave out a lease that has two margins left, and their clocks may be ahead.
  if (!summaries_.is_any_ending(3 * lease_margin)) return;
  const Tips certified = certified_tips(context_.cluster, summaries_.all());
  for (LaneAck& ack : summary.lanes) {
    if (const Tip tip = tip_in(certified, ack.lane); lists(summary, tip))
      ack.certified = static_cast<u8>(tip.number + 1 - ack.first);
  }
}

Time Lanes::summarise() {
  const Time now = context_.now();
  const Cadence cadence(context_.cluster);
  const Time earliest = last_summary_at_ + (is_syncing() ? cadence.summaries_in_sync : cadence.summaries);
  if (now < earliest) return earliest;
  Summary summary{context_.terms.epoch, summary_serial_ + 1, now};
  Tips ends;
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    std::size_t room = limits::seat_batches;
    for (const Lane& lane : lanes_of(seat)) {
      LaneAck ack = ack_for(lane, std::clamp<std::size_t>(room, 1, limits::lane_batches));
      if (ack.end().id() <= lane.executed().id() || (ack.digests.empty() && is_about_to_list(lane))) continue;
      room -= std::min(room, ack.digests.size());
      ends.push_back(ack.end());
      summary.lanes.push_back(std::move(ack));
    }
  }
  if (!advances(ends, acknowledged_) && now < last_summary_at_ + beat) return last_summary_at_ + beat;

  vouch_for_certified(summary);
  raise_tips(acknowledged_, ends);
  ++summary_serial_;
  last_summary_at_ = now;
  Endorsement endorsement = context_.endorse(digest_of(summary));
  const auto signed_summary =
      std::make_shared<const SignedSummary>(SignedSummary{std::move(summary), endorsement});
  summaries_.on_summary(context_.identity.lease, signed_summary);
  context_.broadcast(signed_summary);
  return now + beat;
}

}  // namespace keelhold
