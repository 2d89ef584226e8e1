#include "ordering/lanes.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr Duration least_check_patience = 4ms;
constexpr Duration excused_for = 2s;
constexpr std::size_t requests_per_job = 8;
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

std::optional<Forgery> first_forgery_in(const Lane& lane) {
  for (const auto& [number, held] : lane.held()) {
    if (!held.withdrawn && *held.trust == Lane::Trust::forged) return Forgery{number, *held.forged_index};
  }
  return std::nullopt;
}

}  // namespace

Lanes::Lanes(const Context& context, SummaryTable& summaries, const std::vector<Tip>& executed)
    : context_(context),
      summaries_(summaries),
      lanes_(executed.begin(), executed.end()),
      shares_(context.cluster),
      vouched_(executed),
      forgery_heard_in_(executed.size()),
      excused_until_(executed.size()),
      check_time_(std::make_shared<Duration>()) {}

void Lanes::restore(const SharedBatch& batch) {
  if (batch->lane < lanes_.size()) lanes_[batch->lane].restore(batch, context_.now());
}

void Lanes::append_records(std::vector<OrderingRecord>& records) const {
  for (const Lane& lane : lanes_) {
    for (const auto& [number, held] : lane.held()) records.emplace_back(held.batch);
  }
}

Time Lanes::next_batch_at() const {
  const Lane& own = lanes_[context_.seat()];
  const u64 unexecuted = own.end().number - own.executed().number;
  // The last place is kept for a withdrawal.
  if (unexecuted + 1 >= limits::lane_batches || own.held_bytes() >= limits::lane_bytes) return never;
  if (!shares_.has_room(context_.seat())) return shares_.next_change();
  // Batches grow as the credit runs out, so that it lasts through a long round trip.
  const Cadence cadence(context_.cluster);
  return last_batch_at_ +
         (round_has_batch_ ? cadence.batches_in_round : cadence.batches) * (1 + unexecuted / 8);
}

bool Lanes::is_all_within(const std::vector<Tip>& tips) const {
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    if (!lanes_[lane].held().empty() && lanes_[lane].end().number > tips[lane].number) return false;
  }
  return true;
}

Duration Lanes::held_for(Seat lane, u64 number) const {
  const auto found = lanes_[lane].held().find(number);
  return found != lanes_[lane].held().end() ? context_.now() - found->second.arrived : Duration{};
}

void Lanes::add_own(const std::vector<Request>& requests) {
  append_own(requests, 0);
}

void Lanes::append_own(const std::vector<Request>& requests, u32 withdraws) {
  Lane& own = lanes_[context_.seat()];
  const Tip end = own.end();
  last_batch_at_ = context_.now();
  round_has_batch_ = true;
  own.restore(
      make_batch({context_.terms.epoch, context_.seat(), end.number + 1, end.digest, withdraws}, requests),
      last_batch_at_);
  *own.held().at(end.number + 1).trust = Lane::Trust::authentic;
}

std::vector<SharedBatch> Lanes::unexecuted_own() const {
  std::vector<SharedBatch> batches;
  for (const auto& [number, held] : lanes_[context_.seat()].held()) {
    if (!held.withdrawn) batches.push_back(held.batch);
  }
  return batches;
}

std::vector<SharedBatch> Lanes::withdraw_if_held_up() {
  const Lane& own = lanes_[context_.seat()];
  if (!first_forgery_in(own)) return {};
  std::vector<SharedBatch> batches = unexecuted_own();
  append_own({}, static_cast<u32>(own.end().number - own.executed().number));
  return batches;
}

// The door took the request on its own tag. A complaint costs it one signature check, so a faulty seat can
// cause one for each batch.
void Lanes::hear_of_forgeries() {
  const auto& own = lanes_[context_.seat()].held();
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    const Summary* summary = summaries_.newest(seat);
    const auto forgery = summary != nullptr ? summary->lanes[context_.seat()].forgery : std::nullopt;
    if (!forgery || forgery->batch <= forgery_heard_in_[seat]) continue;
    const auto held = own.find(forgery->batch);
    if (held == own.end() || forgery->index >= held->second.batch->size()) continue;
    forgery_heard_in_[seat] = forgery->batch;
    context_.runtime.run(
        Queue::compute,
        [&cluster = context_.cluster, batch = held->second.batch, index = forgery->index] {
          return is_authentic(cluster, batch->request(index));
        },
        [trust = held->second.trust](bool authentic) {
          if (!authentic) *trust = Lane::Trust::forged;
        });
  }
}

void Lanes::on_batch(const Lease& from, const SharedBatch& batch) {
  if (batch->lane >= lanes_.size() || (batch->size() == 0 && batch->withdraws == 0)) return;
  const bool from_owner = from.terms.seat == batch->lane && context_.terms.has_member(from);
  lanes_[batch->lane].offer(batch, from_owner, context_.now());
}

std::vector<SharedBatch> Lanes::on_fetch(const FetchBatches& fetch) const {
  std::vector<SharedBatch> reply;
  if (fetch.lane >= lanes_.size()) return reply;
  std::size_t bytes = 0;
  for (Tip tip = fetch.tip; tip.number > fetch.after && bytes < limits::lane_bytes;) {
    const SharedBatch found = find(fetch.lane, tip);
    if (found == nullptr) break;
    reply.push_back(found);
    bytes += found->bytes();
    tip = {tip.number - 1, found->parent};
  }
  return reply;
}

void Lanes::on_decided(const Block& block) {
  if (block.tips.size() != lanes_.size()) return;
  for (Seat lane = 0; lane < context_.cluster.seats(); ++lane)
    lanes_[lane].on_decided(block.tips[lane], context_.now());
}

void Lanes::on_executed(const std::vector<Tip>& tips) {
  for (Seat lane = 0; lane < context_.cluster.seats(); ++lane) lanes_[lane].on_executed(tips[lane]);
}

Time Lanes::fill_gaps() {
  const Time now = context_.now();
  Time wake = never;
  for (Seat index = 0; index < context_.cluster.seats(); ++index) {
    Lane& lane = lanes_[index];
    u64 after = lane.executed().number;
    for (auto& [number, gap] : lane.gaps()) {
      if (gap.ask_at <= now) {
        gap.ask_at = now + least_fetch_retry + 2 * context_.gauge.delay();
        if (const auto source = next_source(index, number, gap.times_asked++)) {
          context_.send(*source, FetchBatches{context_.terms.epoch, index, after, {number, gap.digest}});
        }
      }
      after = number;
      wake = std::min(wake, gap.ask_at);
    }
  }
  return wake;
}

// The next seat in turn that is known to have come as far as `number`; failing that, just the next seat. The
// owner has had its chance. In the end every seat is asked: an owner can stop those who hold a batch from
// listing it, by withdrawing it too late.
std::optional<Seat> Lanes::next_source(Seat lane, u64 number, std::size_t times_asked) {
  if (times_asked > context_.cluster.f()) {
    return static_cast<Seat>((context_.seat() + 1 + times_asked % (lanes_.size() - 1)) % lanes_.size());
  }
  std::optional<Seat> choice;
  for (std::size_t step = 1; step <= lanes_.size(); ++step) {
    const auto seat = static_cast<Seat>((last_source_ + step) % lanes_.size());
    if (seat == context_.seat() || seat == lane) continue;
    const Summary* summary = summaries_.newest(seat);
    const bool has_it =
        summary != nullptr && summary->lanes[lane].first + summary->lanes[lane].digests.size() > number;
    if (has_it || !choice) choice = seat;
    if (has_it) break;
  }
  if (choice) last_source_ = *choice;
  return choice;
}

Time Lanes::vouch() {
  Time wake = never;
  shares_.advance_to(context_.now());
  for (Seat lane = 0; lane < context_.cluster.seats(); ++lane) {
    for (auto& [number, held] : lanes_[lane].held()) {
      if (held.logged == 0) {
        if (lane != context_.seat() && !held.decided && !shares_.has_room(lane)) {
          wake = std::min(wake, shares_.next_change());
          break;
        }
        shares_.charge(*held.batch);
        last_logged_ = held.logged = context_.outlet.persist(held.batch);
      }
      if (held.withdrawn) continue;
      if (*held.trust == Lane::Trust::forged) break;
      if (*held.trust != Lane::Trust::authentic) wake = std::min(wake, authenticate(lane, number, held));
    }
  }
  hear_of_forgeries();
  send_own();
  if (resend_at_ <= context_.now()) resend_own();
  return std::min({wake, summarise(), resend_at_});
}

// Tags usually settle it. If not: among f + 1 seats that have a batch, one is honest, so the first honest
// seat to have it authenticated it. The owner and f more check signatures at once. The rest wait for their
// word, and check only if it does not come.
Time Lanes::authenticate(Seat lane, u64 number, Lane::Held& held) {
  if (!held.untagged) held.untagged = find_untagged(*held.batch, context_.tag_keys);
  const Tip tip{number, held.batch->digest()};
  std::size_t have_it = 0;
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) have_it += seat_lists(seat, lane, tip) ? 1 : 0;
  // An owner that has restarted takes nobody's word: only it can withdraw a forgery that holds up the rest.
  if (held.untagged->empty() || (lane != context_.seat() && have_it >= context_.cluster.weak_quorum())) {
    held.trust = std::make_shared<Lane::Trust>(Lane::Trust::authentic);
    return never;
  }
  if (*held.trust == Lane::Trust::checking) return never;

  const std::vector<Seat> checkers = checkers_of(lane);
  if (lane != context_.seat() && std::ranges::find(checkers, context_.seat()) == checkers.end()) {
    const Time now = context_.now();
    const Time overdue = held.arrived + least_check_patience + 2 * context_.gauge.delay() + 3 * *check_time_;
    if (now < overdue) return overdue;
    for (const Seat checker : checkers) {
      if (!seat_lists(checker, lane, tip)) excused_until_[checker] = now + excused_for;
    }
  }
  check_signatures(held);
  return never;
}

bool Lanes::seat_lists(Seat seat, Seat lane, const Tip& tip) const {
  const Summary* summary = summaries_.newest(seat);
  return summary != nullptr && lists(summary->lanes[lane], tip);
}

// The f seats after the owner, passing over those that are silent or were late.
std::vector<Seat> Lanes::checkers_of(Seat lane) const {
  const Time now = context_.now();
  std::vector<Seat> checkers;
  for (std::size_t step = 1; step < lanes_.size() && checkers.size() < context_.cluster.f(); ++step) {
    const auto seat = static_cast<Seat>((lane + step) % lanes_.size());
    const bool dependable = excused_until_[seat] <= now && now < summaries_.heard_at(seat) + silence;
    if (seat == context_.seat() || dependable) checkers.push_back(seat);
  }
  return checkers;
}

// A job does nothing once its batch is gone or settled otherwise, so the lane's credit bounds the backlog.
void Lanes::check_signatures(Lane::Held& held) {
  *held.trust = Lane::Trust::checking;
  const std::weak_ptr<Lane::Trust> awaited = held.trust;
  const std::size_t count = held.untagged->size();
  auto jobs_left = std::make_shared<std::size_t>((count + requests_per_job - 1) / requests_per_job);
  for (std::size_t first = 0; first < count; first += requests_per_job) {
    const auto share = std::span(*held.untagged).subspan(first, std::min(requests_per_job, count - first));
    context_.runtime.run(
        Queue::compute,
        [&cluster = context_.cluster, awaited, batch = held.batch,
         indexes = std::vector(share.begin(), share.end())] {
          if (awaited.expired()) return std::optional<u32>();
          const auto forged = std::ranges::find_if_not(
              indexes, [&](u32 index) { return is_authentic(cluster, batch->request(index)); });
          return forged != indexes.end() ? std::optional(*forged) : std::nullopt;
        },
        [&runtime = context_.runtime, awaited, forged_index = held.forged_index, jobs_left,
         check_time = check_time_, started = context_.now()](std::optional<u32> forged) {
          const bool is_last = --*jobs_left == 0;
          if (is_last) *check_time += (runtime.now() - started - *check_time) / 8;
          const auto trust = awaited.lock();
          if (!trust) return;
          if (forged) *trust = Lane::Trust::forged;
          if (forged) *forged_index = *forged;
          if (is_last && *trust == Lane::Trust::checking) *trust = Lane::Trust::authentic;
        });
  }
}

Holding Lanes::holding_of(const Lane& lane) const {
  Holding holding{.first = lane.executed().number + 1, .forgery = first_forgery_in(lane)};
  Tip end = lane.executed();
  std::size_t bytes = 0;
  for (const auto& [number, held] : lane.held()) {
    if (holding.digests.size() == limits::lane_batches) break;
    if (bytes >= limits::lane_bytes && held.batch->size() > 0) break;
    if (number != end.number + 1 || held.batch->parent != end.digest) break;
    if (!held.withdrawn && *held.trust != Lane::Trust::authentic) break;
    if (!context_.outlet.is_synced(held.logged)) break;
    holding.digests.push_back(held.withdrawn ? Digest{} : held.batch->digest());
    end = {number, held.batch->digest()};
    bytes += held.batch->bytes();
  }
  while (!holding.digests.empty() && holding.digests.back() == Digest{}) holding.digests.pop_back();
  return holding;
}

bool Lanes::is_syncing() const {
  return last_logged_ != 0 && !context_.outlet.is_synced(last_logged_);
}

Time Lanes::summarise() {
  const Time now = context_.now();
  const Cadence cadence(context_.cluster);
  const Time earliest = last_summary_at_ + (is_syncing() ? cadence.summaries_in_sync : cadence.summaries);
  if (now < earliest) return earliest;
  Summary summary{context_.terms.epoch, summary_serial_ + 1, now};
  std::vector<Tip> ends(lanes_.size());
  for (Seat lane = 0; lane < context_.cluster.seats(); ++lane) {
    const Holding& holding = summary.lanes.emplace_back(holding_of(lanes_[lane]));
    if (!holding.digests.empty())
      ends[lane] = {holding.first + holding.digests.size() - 1, holding.digests.back()};
  }
  if (!advances(ends, vouched_) && now < last_summary_at_ + beat) return last_summary_at_ + beat;

  raise_tips(vouched_, ends);
  ++summary_serial_;
  last_summary_at_ = now;
  Endorsement endorsement = context_.endorse(digest_of(summary));
  const auto signed_summary =
      std::make_shared<const SignedSummary>(SignedSummary{std::move(summary), endorsement});
  summaries_.on_summary(context_.identity.lease, signed_summary);
  context_.broadcast(signed_summary);
  return now + beat;
}

// Only once it is synced, so that a crash cannot make an honest owner use a number twice.
void Lanes::send_own() {
  const auto& held = lanes_[context_.seat()].held();
  for (auto next = held.upper_bound(own_sent_); next != held.end(); ++next) {
    if (!context_.outlet.is_synced(next->second.logged)) break;
    context_.outlet.send_to_all(next->second.batch);
    own_sent_ = next->first;
  }
}

void Lanes::resend_own() {
  const Seat own = context_.seat();
  const Time now = context_.now();
  const auto& held = lanes_[own].held();
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    const Summary* summary = summaries_.newest(seat);
    if (seat == own || summary == nullptr || summaries_.heard_at(seat) + silence < now) continue;
    const u64 lacks = summary->lanes[own].first + summary->lanes[own].digests.size();
    for (auto next = held.lower_bound(lacks); next != held.end() && next->first <= own_sent_a_beat_ago_;
         ++next) {
      context_.send(seat, next->second.batch);
    }
  }
  own_sent_a_beat_ago_ = own_sent_;
  resend_at_ = now + beat + 2 * context_.gauge.delay();
}

}  // namespace keelhold
