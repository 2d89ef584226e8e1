#include "client/core/router.hpp"

#include "base/overloaded.hpp"
#include "protocol/payments.hpp"

namespace keelhold {
namespace {

using Evidence = DoorScores::Evidence;

constexpr Duration time_per_operation = 40us;
constexpr std::size_t copied_operations_max = 16;
// Every score may date from one bad spell long ago.
constexpr Duration hedge_timeout_max = 250ms;
// A hedge costs up to f copies and f canaries, and is earned back with this many timely answers for each f.
constexpr u32 answers_per_copy = 25;
constexpr u32 free_hedges_min = 3;
constexpr u32 overdraft_max = 2;
constexpr Duration large_excuse_max = 1s;
constexpr Duration large_timeout_max = 5s;
constexpr Duration first_retry = 600ms;
constexpr Duration retry_max = 4s;
constexpr Duration canary_timeout_min = 1s;
constexpr Duration backlog_min = 40ms;
// If all of a gateway's doors are equally slow, only a new one can show it.
constexpr u32 comparisons_per_rotation = 32;
// Keeping the extra doors through a slowdown costs one dial in this time. In an outage they are free.
constexpr Duration extras_period = 5s;
constexpr Duration outage_min = 2s;
// An overload has payments refused too, but not for this long after they are overdue.
constexpr Duration lasting_refusal = 4s;

bool submits_payment(const ToDoor& submit) {
  const auto* request = std::get_if<GatewayRequest>(&std::get<Submit>(submit).request);
  return request != nullptr && has_payment(request->order);
}

}  // namespace

Router::Router(Trust& trust, Runtime& runtime, DoorLinks& links, const SigningKey& own_key,
               std::function<Request()> make_canary)
    : trust_(trust),
      runtime_(runtime),
      own_key_(own_key),
      make_canary_(std::move(make_canary)),
      pool_(trust, runtime, links, own_key.public_key()),
      window_(runtime),
      queries_(trust.cluster(), runtime, pool_),
      search_(runtime, pool_, own_key.public_key()),
      hedge_price_(answers_per_copy * std::max<u32>(trust.cluster().f(), 1)),
      free_hedges_(std::max<u32>(trust.cluster().f(), free_hedges_min)) {}

void Router::submit(Request request, OnAnswer done) {
  enqueue(std::move(request), std::move(done));
  send_waiting();
}

void Router::submit_passing(Request request, OnAnswer done) {
  KEELHOLD_ASSERT(!passing_);
  passing_ = enqueue(std::move(request), std::move(done));
  send_waiting();
}

Router::Requests::iterator Router::enqueue(Request request, OnAnswer done) {
  const Digest digest = request_digest(request);
  const std::size_t operations = operation_count(request);
  waiting_.push_back({Submit{std::move(request)}, digest, operations, std::move(done)});
  waiting_.back().overdue_at = runtime_.now() + search_.patience() +
                               time_per_operation * (operations_in_flight_ + operations) +
                               (may_copy(waiting_.back()) ? 0us : large_excuse());
  const bool is_new = requests_.emplace(digest, std::prev(waiting_.end())).second;
  KEELHOLD_ASSERT(is_new);
  ++counts_.requests;
  return std::prev(waiting_.end());
}

void Router::sign(Query::Question& question) const {
  std::visit(
      Overloaded{[](Probe& /*anybody may ask*/) {},
                 [this](auto& one) { one.signature = trust_.cluster().sign(own_key_, query_digest(one)); }},
      question);
}

u64 Router::ask(Query query) {
  sign(query.question);
  return queries_.ask(std::move(query));
}

void Router::amend(u64 query, Query::Question question) {
  sign(question);
  queries_.amend(query, std::move(question));
}

void Router::fetch_header(std::function<void(const AttestedHeader&)> done) {
  auto examine = [this, done = std::move(done)](const FromDoor& reply) {
    const auto* standing = std::get_if<DoorStanding>(&reply);
    if (standing == nullptr) return Query::Finding::lie;
    const auto verified = standing->attested ? trust_.verify(*standing->attested, runtime_.now()) : nullptr;
    if (!verified) return Query::Finding::not_here;
    // A replaced warden's heir is named by its own leases, and perhaps by none of the endorsers'.
    const std::size_t leases = std::min<std::size_t>(standing->replicas.size(), 2 * trust_.cluster().seats());
    for (const Lease& lease : std::span(standing->replicas).first(leases)) {
      if (term_of(lease.terms.incarnation) > 0) trust_.believes(lease, runtime_.now());
    }
    done(*verified);
    return Query::Finding::answered;
  };
  ask({Probe{}, std::move(examine), [] { return true; }});
}

// Unlike the scores, this bound does not get used to a slow cluster.
bool Router::is_backed_up() const {
  if (in_flight_.size() < 2) return false;
  const PendingRequest& oldest = in_flight_.front();
  return runtime_.now() - oldest.last_sent >
         2 * quickest_answer_ + backlog_min + time_per_operation * oldest.operations;
}

bool Router::are_payments_refused() const {
  return is_a_payment_refused_by(trust_.cluster().weak_quorum());
}

bool Router::is_a_payment_refused_by(std::size_t seats) const {
  return std::ranges::any_of(requests_, [&](const auto& entry) {
    const PendingRequest& request = *entry.second;
    return request.refused_by.count() >= seats && runtime_.now() >= request.overdue_at + lasting_refusal;
  });
}

std::string_view Router::trouble() const {
  if (pool_.routes().empty()) return "no open door was found";
  if (last_refusal_ == RefusalReason::not_admitted) return "doors say that the key is not admitted";
  if (last_refusal_ == RefusalReason::busy) return "doors say that they are busy";
  return "the cluster did not answer in time";
}

// Receiving

void Router::on_door_message(DoorId door, FromDoor message) {
  if (!std::holds_alternative<Greeting>(message) && !pool_.is_greeted(door)) return;
  std::visit(Overloaded{
                 [&](const Greeting& greeting) { pool_.on_greeting(door, greeting); },
                 [&](Answer& answer) { on_answer(door, std::move(answer)); },
                 [&](const Refusal& refusal) { on_refusal(door, refusal); },
                 [&](const DoorStanding& standing) {
                   queries_.on_reply(door, standing.query, message);
                   pool_.on_standing(door, standing);
                 },
                 [&](const Entries& entries) { queries_.on_reply(door, entries.query, message); },
                 [&](const JournalRun& run) { queries_.on_reply(door, run.query, message); },
             },
             message);
  take_back_lost();
}

void Router::on_answer(DoorId door, Answer answer) {
  const Digest digest = answer.result.request;
  const auto found = requests_.find(digest);
  const bool is_awaited = found != requests_.end();
  const bool is_canary = this->is_canary(door, digest);
  const Hedge::Leg* leg = hedge_ ? hedge_->leg_at(door) : nullptr;
  const bool is_leg = leg != nullptr && ((hedge_->request == digest && !leg->has_answered) ||
                                         (leg->canary == digest && !leg->has_forwarded));
  if (!is_awaited && !is_canary && !is_leg) return;
  const Time now = runtime_.now();
  VerifiedHeader verified = trust_.verify(answer, now);
  if (!verified || (is_awaited && answer.result.operations.size() != found->second->operations)) {
    const Time asked = is_awaited ? found->second->first_sent.value_or(now)
                       : is_leg   ? hedge_->started
                                  : canary_->sent;
    // Mostly it is the door's own lease. And a hostile door gains nothing: it could have hung up itself.
    const bool has_expired = trust_.has_expired(answer, asked, now);
    ++(has_expired ? counts_.expired_answers : counts_.false_answers);
    return has_expired ? pool_.on_down(door) : pool_.dismiss(door);
  }
  answer.attested = std::move(verified);
  if (is_awaited) {
    const PendingRequest& request = *found->second;
    const bool is_own_door = request.route && request.route->door == door;
    answer_asked_at_ = is_own_door ? request.last_sent
                       : is_leg    ? leg->asked
                                   : request.first_sent.value_or(now);
  }
  if (is_awaited) measure(*found->second, door);
  if (is_leg || (hedge_ && hedge_->request == digest)) on_hedge_answer(door, digest);
  if (is_canary) end_canary(now - canary_->sent);
  if (is_awaited) finish(found->second, answer);
}

bool Router::is_canary(DoorId door, const Digest& request) const {
  return canary_ && canary_->route.door == door && canary_->request == request;
}

void Router::end_canary(Duration took) {
  const Seat seat = std::exchange(canary_, std::nullopt)->route.seat;
  if (pool_.routes().empty()) return;
  pool_.scores().on_canary_answer(seat, took, pool_.routes().front().seat);
  pool_.sort_routes();
  if (++comparisons_ % comparisons_per_rotation == 0) pool_.rotate();
}

void Router::measure(const PendingRequest& request, DoorId door) {
  const Time now = runtime_.now();
  const bool is_own_door = request.route && request.route->door == door;
  const Duration took = now - (is_own_door ? request.last_sent : request.first_sent.value_or(now));
  if (!may_copy(request)) last_large_answer_ = took;
  pool_.budget().on_wait(now - request.first_sent.value_or(now) - request.allowance, pool_.is_widest());
  if (!is_own_door) return;
  quickest_answer_ = std::min(quickest_answer_, took);
  if (canary_ && canary_->sent <= request.last_sent)
    canary_->deadline = std::min(canary_->deadline, now + std::max(canary_timeout_min, 2 * took));
  const Duration timeout = pool_.timeout();
  if (took < timeout + request.allowance && hedge_debt_ > 0) --hedge_debt_;
  // Once a round trip, as in TCP, or a stall would count once for each request that it held up.
  if (request.last_sent < last_measured_) return;
  last_measured_ = now;
  pool_.scores().on_answer(request.route->seat, std::max(took - request.allowance, quickest_answer_),
                           timeout);
  pool_.budget().on_answer(std::max(took - request.allowance, quickest_answer_));
  widen_if_slowing();
}

void Router::finish(Requests::iterator request, const Answer& answer) {
  const bool has_passed = passing_ && &**passing_ == &*request;
  const PendingRequest finished = std::move(*request);
  requests_.erase(finished.digest);
  (finished.route ? in_flight_ : waiting_).erase(request);
  if (finished.route) operations_in_flight_ -= finished.operations;
  if (finished.refused_by.any()) --refused_payments_;
  if (has_passed) {
    passing_.reset();
  } else {
    window_.on_answer();
    last_refusal_.reset();
  }
  for (Trial* trial : {&trial_, &read_trial_}) {
    if (trial->visit == search_.visit() && trial->request == finished.digest) on_trial_answer(*trial);
  }
  finished.done(answer);
}

void Router::on_refusal(DoorId door, const Refusal& refusal) {
  // Counted as late, or a door could keep its good score, and with it all the canaries, by refusing them.
  if (is_canary(door, refusal.request)) return end_canary(pool_.timeout());
  const auto found = requests_.find(refusal.request);
  if (found == requests_.end()) return;
  // Of a copy too, since the payment's own door may hold it and say nothing.
  if (refusal.reason != RefusalReason::not_open && submits_payment(found->second->submit)) {
    if (found->second->refused_by.none()) ++refused_payments_;
    found->second->refused_by.set(pool_.seat_of(door));
  }
  if (!found->second->route || found->second->route->door != door) return;
  ++counts_.refusals;
  last_refusal_ = refusal.reason;
  if (refusal.reason == RefusalReason::not_open) return pool_.on_not_open(door);
  found->second->was_refused = true;
  const Seat seat = found->second->route->seat;
  if (window_.on_refusal(in_flight_.size(), pool_.timeout(), trust_.cluster().weak_quorum()))
    eject(seat, Evidence::ambiguous);
  window_.on_retry_after(seat, refusal.retry_after, trust_.cluster().weak_quorum());
  take_back(found->second);
}

// Sending

bool Router::can_send() const {
  const std::size_t passing = passing_ && (*passing_)->route ? 1 : 0;
  return !pool_.routes().empty() && window_.allows(in_flight_.size() - passing);
}

Route Router::target() const {
  if (hedge_ && hedge_->winner() != hedge_->legs.end()) return hedge_->winner()->route;
  return pool_.routes().front();
}

void Router::send_waiting() {
  take_back_lost();
  const auto is_ejected = [&](const Route& route) { return pool_.scores().ejection(route.seat) > 0; };
  if (!in_flight_.empty() && in_flight_.front().is_stopgap && is_ejected(*in_flight_.front().route) &&
      !is_ejected(target())) {
    take_back_all(in_flight_.front().route->door);
  }
  // Once it has been refused itself, it waits for the pause like any other.
  if (passing_ && !(*passing_)->route && !pool_.routes().empty() &&
      (!(*passing_)->was_refused || runtime_.now() >= window_.paused_until()))
    launch(*passing_);
  while (!waiting_.empty() && can_send()) launch(waiting_.begin());
}

void Router::launch(Requests::iterator waiting) {
  in_flight_.splice(in_flight_.end(), waiting_, waiting);
  PendingRequest& request = in_flight_.back();
  request.route = target();
  request.is_stopgap = pool_.scores().ejection(request.route->seat) > 0 && !pool_.are_all_open();
  request.last_sent = runtime_.now();
  operations_in_flight_ += request.operations;
  request.allowance = time_per_operation * operations_in_flight_;
  send(request, request.route->door);
  if (request.first_sent) return;
  request.first_sent = request.last_sent;
  if (!make_canary_ || canary_ || hedge_) return;
  if (const auto route = pool_.scores().next_canary(pool_.routes()))
    canary_ = Canary{*route, send_canary(route->door), request.last_sent};
}

void Router::send(const PendingRequest& request, DoorId door) {
  counts_.operations_sent += request.operations;
  pool_.send(door, request.submit);
}

Digest Router::send_canary(DoorId door) {
  Request canary = make_canary_();
  const Digest digest = request_digest(canary);
  ++counts_.requests;
  ++counts_.canaries;
  ++counts_.operations_sent;
  pool_.send(door, Submit{std::move(canary)});
  return digest;
}

void Router::take_back(Requests::iterator request) {
  if (hedge_ && hedge_->request == request->digest) hedge_.reset();
  request->route.reset();
  operations_in_flight_ -= request->operations;
  // The oldest go out again first: the floor waits for them.
  const auto younger = std::ranges::find_if(waiting_, [&](const PendingRequest& other) {
    return !other.first_sent || other.first_sent > request->first_sent;
  });
  waiting_.splice(younger, in_flight_, request);
}

void Router::take_back_all(DoorId door) {
  for (auto next = in_flight_.begin(); next != in_flight_.end();) {
    const auto request = next++;
    if (request->route->door == door) take_back(request);
  }
}

void Router::take_back_lost() {
  for (const DoorId door : pool_.take_lost()) {
    if (canary_ && canary_->route.door == door) canary_.reset();
    if (hedge_) std::erase_if(hedge_->legs, [&](const Hedge::Leg& leg) { return leg.route.door == door; });
    // It may open again at once. One that hangs up is kept waiting by the pool instead.
    const auto held =
        std::ranges::find(in_flight_, door, [](const auto& request) { return request.route->door; });
    if (held != in_flight_.end() && pool_.is_greeted(door)) eject(held->route->seat, Evidence::ambiguous);
    take_back_all(door);
    queries_.on_lost(door);
  }
}

void Router::eject(Seat seat, Evidence evidence) {
  pool_.scores().eject(seat, evidence);
  pool_.sort_routes();
}

// Hedging

Duration Router::hedge_timeout() const {
  return std::min(pool_.timeout(), hedge_timeout_max);
}

bool Router::may_copy(const PendingRequest& request) const {
  return request.operations <= copied_operations_max || !make_canary_;
}

Duration Router::large_excuse() const {
  return std::min(2 * last_large_answer_, large_excuse_max);
}

Time Router::hedge_due(const PendingRequest& request) const {
  // A gateway that has overdrawn its budget hedges later, but still hedges, or a hostile leader could spend
  // the budget with short stalls and leave it at its door's mercy.
  const u32 spent = (hedge_debt_ + hedge_price_ - 1) / hedge_price_;
  const u32 overdrawn = std::max(spent + 1, free_hedges_) - free_hedges_;
  const Duration delay = doubled(hedge_timeout(), overdrawn, std::max(hedge_timeout_max, pool_.timeout()));
  // When a stall has just ended, the next request is late too, and its answer is on the way.
  const Time since = std::max(request.last_sent + request.allowance, last_needless_hedge_);
  // Doors that each hold a request and then give it back do not get the whole delay each.
  if (may_copy(request)) return since + (request.last_sent == request.first_sent ? delay : delay / 2);
  // Doors serve small requests first, so a canary overtakes a large one at any busy door. And one that was
  // late at one door after another is meeting overload, which moving it adds to.
  return since + doubled(delay + large_excuse(), request.moves, large_timeout_max);
}

void Router::start_hedge_if_late(WakeTime& wake) {
  if (hedge_ || in_flight_.empty()) return;
  const PendingRequest& oldest = in_flight_.front();
  if (const Time due = hedge_due(oldest); runtime_.now() < due) return wake.offer(due);
  hedge_debt_ = std::min(hedge_debt_ + hedge_price_, (free_hedges_ + overdraft_max) * hedge_price_);
  hedge_ = Hedge{oldest.digest, runtime_.now(), {{*oldest.route}}};
}

Duration Router::leg_gap() const {
  return std::min<Duration>(hedge_timeout(), hedge_timeout_max / std::max<u32>(trust_.cluster().f(), 1)) / 2;
}

void Router::extend_hedge(WakeTime& wake) {
  if (!hedge_ || hedge_->verdict_at != never) return;
  const Time now = runtime_.now();
  const Duration gap = leg_gap();
  if (now < hedge_->last_leg_at + gap) return wake.offer(hedge_->last_leg_at + gap);
  const PendingRequest& request = *requests_.at(hedge_->request);
  for (const Route& route : pool_.routes()) {
    if (route.seat == request.route->seat || hedge_->leg_at(route.door) != nullptr) continue;
    hedge_->legs.push_back({route});
    hedge_->legs.back().asked = hedge_->last_leg_at = now;
    wake.offer(now + gap);
    if (!may_copy(request)) {
      hedge_->legs.back().canary = send_canary(route.door);
      return;
    }
    ++counts_.hedges;
    hedge_->is_copied = true;
    return send(request, route.door);
  }
  // No door has helped. Most likely the cluster has stalled, so go slowly round the same doors, in case one
  // lost the request.
  if (hedge_->retry_at != never && now < hedge_->retry_at) return wake.offer(hedge_->retry_at);
  pool_.hurry();
  if (hedge_->retry_at != never) {
    hedge_->is_copied = true;
    send(request, hedge_->legs[++hedge_->retries % hedge_->legs.size()].route.door);
  }
  hedge_->retry_at =
      now + request.allowance + jittered(runtime_, doubled(first_retry, hedge_->retries, retry_max));
  wake.offer(hedge_->retry_at);
}

void Router::on_hedge_answer(DoorId door, const Digest& request) {
  const Time now = runtime_.now();
  if (Hedge::Leg* leg = hedge_->leg_at(door)) {
    leg->has_answered = true;
    leg->has_forwarded = leg->has_forwarded || leg->canary == request || !hedge_->is_copied;
  }
  if (hedge_->verdict_at != never) return;
  // The longer a stall was, the longer an honest door may need for its backlog.
  const Duration waited = std::max(now - hedge_->started - hedge_->held_back, hedge_timeout());
  hedge_->verdict_at = now + std::min(waited / 2, hedge_timeout_max);
  const bool follows_copy = hedge_->is_copied && now < hedge_->last_leg_at + hedge_timeout();
  if (request != hedge_->request || !follows_copy || !make_canary_) return;
  // To every warm door, or one that colludes could cover for the first by dropping its canary.
  const Seat suspect = hedge_->legs.front().route.seat;
  for (const Route& route : pool_.routes()) {
    if (route.seat == suspect) continue;
    Hedge::Leg* leg = hedge_->leg_at(route.door);
    if (leg == nullptr) leg = &hedge_->legs.emplace_back(route);
    if (!leg->canary) leg->canary = send_canary(route.door);
  }
}

void Router::end_hedge() {
  const Hedge hedge = *std::exchange(hedge_, std::nullopt);
  const auto winner = hedge.winner();
  const auto unanswered = requests_.find(hedge.request);
  const bool was_needless = winner == hedge.legs.end() || winner == hedge.legs.begin();
  if (was_needless) {
    last_needless_hedge_ = runtime_.now();
    return;
  }
  // A copy rescued the request from a silent door, so the hedge was no waste.
  if (unanswered == requests_.end() && !hedge.legs.front().has_answered)
    hedge_debt_ -= std::min(hedge_debt_, hedge_price_);
  if (winner - hedge.legs.begin() >= 2 && !hedge.legs[0].has_answered && !hedge.legs[1].has_answered)
    pool_.budget().refund();
  for (const Hedge::Leg& loser : std::span(hedge.legs.begin(), winner)) {
    if (!loser.has_answered) ++counts_.doors_blamed;
    eject(loser.route.seat, loser.has_answered ? Evidence::ambiguous : Evidence::clear);
    for (PendingRequest& request : in_flight_) {
      if (request.route->door == loser.route.door) ++request.moves;
    }
    take_back_all(loser.route.door);
  }
  if (++comparisons_ % comparisons_per_rotation == 0) pool_.rotate();
  // The silent door is no reserve any more.
  if (!hedge.legs.front().has_answered && pool_.budget().has_prompt_dials()) pool_.widen();
}

// Further seats

// From when no open door is likely to help the request. The last gets half a gap, so that a dial fits in the
// rest.
Time Router::out_of_doors_at(const PendingRequest& request, WakeTime& wake) const {
  const auto routes = pool_.routes();
  if (routes.empty()) return never;
  const bool is_resent = !request.route || request.last_sent != request.first_sent;
  if (is_resent && pool_.scores().ejection(routes.front().seat) > 0) return {};
  // Doors can keep a hedge from ever going round.
  const Time latest = *request.first_sent + request.allowance + 2 * hedge_timeout_max;
  if (may_copy(request) && runtime_.now() >= latest) return latest;
  wake.offer(latest);
  if (!hedge_ || hedge_->verdict_at != never || hedge_->legs.size() < routes.size()) return never;
  return hedge_->last_leg_at + leg_gap() / 2;
}

void Router::widen_if_stuck(WakeTime& wake) {
  if (trust_.cluster().f() < 2) return;
  PendingRequest* oldest = in_flight_.empty() ? nullptr : &in_flight_.front();
  if (!waiting_.empty() && waiting_.front().first_sent &&
      (oldest == nullptr || waiting_.front().first_sent < oldest->first_sent)) {
    oldest = &waiting_.front();
  }
  const Time stuck_at = oldest != nullptr ? out_of_doors_at(*oldest, wake) : never;
  if (stuck_at == never) return;
  if (!oldest->dial_jitter) oldest->dial_jitter = static_cast<double>(runtime_.random() % 1024) / 1024;
  const Time now = runtime_.now();
  const Time since = *oldest->first_sent + oldest->allowance;
  const Time due =
      std::max({stuck_at, since + pool_.budget().required_wait(*oldest->dial_jitter), next_widening_});
  if (now < due) return wake.offer(due);
  if (pool_.can_widen()) {
    if (hedge_ && hedge_->legs.size() > 1)
      hedge_->held_back = std::max(hedge_->held_back, now - hedge_->last_leg_at);
    next_widening_ = now + leg_gap() / 2;
    extras_paid_until_ = now + extras_period;
  } else {
    next_widening_ = now + extras_period / 2;
    if (now >= extras_paid_until_ && now - since < outage_min) {
      pool_.budget().spend();
      extras_paid_until_ = now + extras_period;
    }
  }
  pool_.widen();
  wake.offer(next_widening_);
}

// Two colluders can stretch the timeout by slowing down together, and only other seats can show that.
void Router::widen_if_slowing() {
  const Duration bar = std::max(2 * DoorScores::timeout_min, 12 * pool_.budget().usual_latency());
  if (!pool_.can_widen() || pool_.timeout() < bar) return;
  while (pool_.can_widen() && pool_.budget().has_prompt_dials()) pool_.widen();
}

// The search

void Router::search(WakeTime& wake) {
  PendingRequest* oldest = nullptr;
  for (Requests* requests : {&in_flight_, &waiting_}) {
    for (PendingRequest& request : *requests) {
      if (oldest == nullptr || request.overdue_at < oldest->overdue_at) oldest = &request;
    }
  }
  const Time query_sent = queries_.first_sent();
  search_.poll(std::min(oldest != nullptr ? oldest->overdue_at : never,
                        query_sent != never ? query_sent + search_.patience() : never),
               wake);
  const auto door = pool_.visited_door();
  if (!door) return;
  const Time now = runtime_.now();
  queries_.hand_over(*door, search_.visit(), now - search_.patience());
  if (oldest == nullptr || now < oldest->overdue_at) return;
  // In an outage a visit costs one copy. The rest follow once that is answered, by whichever door: another
  // may read its result and be quicker.
  if (trial_.visit != search_.visit()) {
    trial_ = {search_.visit(), oldest->digest, now};
    hand_over(*oldest, *door);
  }
  if (refused_payments_ > 0) try_oldest_read(*door, wake);
  if (!trial_.is_answered) return;
  for (Requests* requests : {&in_flight_, &waiting_}) {
    for (PendingRequest& request : *requests) {
      if (now >= request.overdue_at) hand_over(request, *door);
    }
  }
}

// No honest door may answer that payment for hours, so it tells nothing about the visited one.
void Router::try_oldest_read(DoorId door, WakeTime& wake) {
  PendingRequest* oldest = nullptr;
  for (Requests* requests : {&in_flight_, &waiting_}) {
    for (PendingRequest& request : *requests) {
      if ((oldest == nullptr || request.overdue_at < oldest->overdue_at) && !submits_payment(request.submit))
        oldest = &request;
    }
  }
  if (oldest == nullptr || oldest->visit == search_.visit()) return;
  if (runtime_.now() < oldest->overdue_at) return wake.offer(oldest->overdue_at);
  read_trial_ = {search_.visit(), oldest->digest, runtime_.now()};
  hand_over(*oldest, door);
}

void Router::hand_over(PendingRequest& request, DoorId door) {
  if (std::exchange(request.visit, search_.visit()) == search_.visit()) return;
  if (!request.first_sent) request.first_sent = runtime_.now();
  send(request, door);
}

// If the answer came this soon, it was most likely the visited door's doing, and not the end of a stall.
void Router::on_trial_answer(Trial& trial) {
  trial.is_answered = true;
  if (runtime_.now() - trial.sent < std::max(hedge_timeout_max, pool_.timeout())) pool_.favour_visited();
}

Time Router::poll() {
  WakeTime wake(runtime_.now());
  if (canary_ && runtime_.now() >= canary_->deadline) pool_.dismiss(std::exchange(canary_, {})->route.door);
  if (hedge_ && runtime_.now() >= hedge_->verdict_at) end_hedge();
  do {
    pool_.poll(wake);
    send_waiting();
    start_hedge_if_late(wake);
    extend_hedge(wake);
    widen_if_stuck(wake);
    queries_.poll(wake);
    search(wake);
  } while (pool_.has_work());
  if (canary_) wake.offer(canary_->deadline);
  if (hedge_) wake.offer(hedge_->verdict_at);
  wake.offer(window_.paused_until());
  return wake.earliest();
}

}  // namespace keelhold
