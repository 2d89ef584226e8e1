#include "client/core/router.hpp"
#include "base/overloaded.hpp"
#include "client/core/router_rules.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_small_operations = 16;
constexpr Duration max_large_excuse = 1s;
// The latency decides which doors count as equally near.
constexpr Duration latency_step = 32ms;
constexpr Duration backlog_min = 40ms;
// Between sites, a cluster that keeps up with a heavy load takes up to six times its quickest answer.
constexpr Duration max_distance_excuse = 180ms;
// From this many in flight, requests are spaced so that twice as many more fit in a prompt answer's time.
// Otherwise they would fill the SendWindow in one clump, and the next call would wait for a whole round trip.
constexpr std::size_t spaced_from = 64;
// A request is overdue after three quarters of this at the least, as the gateway's key has it.
constexpr Duration max_overdue_after = 1s;
// An overload has payments refused too, but not for this long after they are overdue.
constexpr Duration lasting_refusal = 4s;

bool is_kind_for(const Result& result, const ToDoor& submit) {
  return (result.for_gateway() != nullptr) ==
         std::holds_alternative<GatewayRequest>(std::get<Submit>(submit).request);
}

}  // namespace

Router::Router(Trust& trust, Runtime& runtime, DoorLinks& links, const SigningKey& own_key)
    : trust_(trust),
      runtime_(runtime),
      own_key_(own_key),
      pool_(trust, runtime, links, own_key.public_key()),
      window_(runtime),
      timeout_(trust.cluster().blocking_set()),
      trials_(runtime, pool_),
      exchange_(runtime, pool_),
      queries_(trust.cluster(), runtime, pool_, timeout_, own_key_),
      overdue_after_(max_overdue_after - own_key.public_key()[0] * max_overdue_after / 1024) {}

bool Router::is_small(const PendingRequest& request) {
  return request.operations <= max_small_operations;
}

// Doors serve small requests first.
Duration Router::large_excuse(const PendingRequest& request) const {
  return is_small(request) ? 0us : std::min(2 * last_large_answer_, max_large_excuse);
}

void Router::submit(Request request, OnAnswer done, std::function<bool()> gives_up) {
  enqueue(std::move(request), std::move(done))->gives_up = std::move(gives_up);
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
  waiting_.back().overdue_at = runtime_.now() + overdue_after_ +
                               time_per_operation * (operations_in_flight_ + operations) +
                               large_excuse(waiting_.back());
  waiting_.back().overdue_at =
      std::min(waiting_.back().overdue_at, std::exchange(dropped_overdue_at_, never));
  const bool is_new = requests_.emplace(digest, std::prev(waiting_.end())).second;
  KEELHOLD_ASSERT(is_new);
  ++counts_.requests;
  return std::prev(waiting_.end());
}

u64 Router::ask(Query query) {
  ++counts_.queries;
  return queries_.ask(std::move(query));
}

void Router::amend(u64 query, Query::Question question) {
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

bool Router::is_backed_up() const {
  if (in_flight_.size() < 2) return false;
  return operations_in_flight_ >= operation_window_.size(quickest_answer_) || is_gathering_;
}

// Unlike the timeout, this bound does not get used to a slow cluster.
Duration Router::prompt_time() const {
  return 2 * quickest_answer_ + backlog_min + std::min(4 * quickest_answer_, max_distance_excuse);
}

Time Router::queues_from(const PendingRequest& request) const {
  return request.last_sent + prompt_time() + time_per_operation * request.operations;
}

// The gap between two sendings is two thirds of the time for which the oldest request has been queueing. So an
// answer that is a little late holds a call up a little, and a deep overload has about two to a round trip.
Time Router::gathers_until() const {
  if (in_flight_.size() < 2) return {};
  const Time queued = queues_from(in_flight_.front());
  const PendingRequest& newest = in_flight_.back();
  const Duration spacing = in_flight_.size() >= spaced_from ? prompt_time() / (2 * int{spaced_from}) : 0us;
  const Duration gap = std::max(2 * (newest.last_sent - queued), spacing);
  return gap > 0us ? newest.last_sent + gap : Time{};
}

bool Router::are_payments_refused() const {
  const std::size_t seats = trust_.cluster().weak_quorum();
  return std::ranges::any_of(requests_, [&](const auto& entry) {
    const PendingRequest& request = *entry.second;
    return request.refused_by.count() >= seats && runtime_.now() >= request.overdue_at + lasting_refusal;
  });
}

bool Router::is_key_refused() const {
  return key_refused_by_.count() >= trust_.cluster().weak_quorum();
}

std::string_view Router::trouble() const {
  if (pool_.routes().empty()) return "no open door was found";
  if (last_refusal_ == RefusalReason::not_admitted) return "doors say that the key is not admitted";
  if (last_refusal_ == RefusalReason::busy) return "doors say that they are busy";
  return "the cluster did not answer in time";
}

void Router::on_door_message(DoorId door, FromDoor message) {
  const bool may_come_first =
      std::holds_alternative<Greeting>(message) || std::holds_alternative<SignedAddressList>(message);
  if (!may_come_first && !pool_.is_greeted(door)) return;
  exchange_.on_heard();
  std::visit(Overloaded{
                 [&](const Greeting& greeting) {
                   pool_.on_greeting(door, greeting);
                   timeout_.on_told(greeting.usual_wait.value);
                 },
                 [&](Answer& answer) { on_answer(door, std::move(answer)); },
                 [&](const Refusal& refusal) { on_refusal(door, refusal); },
                 [&](const DoorStanding& standing) {
                   queries_.on_reply(door, standing.query, message);
                   pool_.on_standing(door, standing);
                   exchange_.on_probe_reply();
                   on_told_wait(door, standing);
                 },
                 [&](const Entries& entries) { queries_.on_reply(door, entries.query, message); },
                 [&](const JournalRun& run) { queries_.on_reply(door, run.query, message); },
                 [&](const PageReply& page) { queries_.on_reply(door, page.query, message); },
                 [](const BriefAnswer& /*which links restore*/) {},
                 [&](const SignedAddressList& addresses) {
                   if (!trust_.learn(addresses)) pool_.dismiss(door);
                 },
             },
             message);
  take_back_lost();
}

void Router::on_answer(DoorId door, Answer answer) {
  const Digest digest = answer.result.request;
  const auto found = requests_.find(digest);
  const bool is_awaited = found != requests_.end();
  const bool is_raced = race_ && race_->request == digest;
  Race::Leg* leg = is_raced ? race_->leg_at(door) : nullptr;
  if (leg != nullptr && (!leg->sent || leg->took)) leg = nullptr;
  if (!is_awaited && leg == nullptr && !trials_.awaits(door, digest)) return;
  const Time now = runtime_.now();
  VerifiedHeader verified = trust_.verify(answer, now);
  if (!verified || (is_awaited && !is_kind_for(answer.result, found->second->submit))) {
    const Time asked = is_awaited       ? found->second->first_sent.value_or(now)
                       : leg != nullptr ? *leg->sent
                                        : now - timeout_.get();
    // Mostly it is the door's own lease. And a hostile door gains nothing: it could have hung up itself.
    const bool has_expired = trust_.has_expired(answer, asked, now);
    ++(has_expired ? counts_.expired_answers : counts_.false_answers);
    return has_expired ? pool_.on_down(door) : pool_.dismiss(door);
  }
  answer.attested = std::move(verified);
  trials_.on_answer(door, digest, timeout_.in_time());
  if (is_raced) on_race_answer(leg);
  if (!is_awaited) return;
  const PendingRequest& request = *found->second;
  const bool is_own_door = request.route && request.route->door == door;
  answer_asked_at_ = is_own_door      ? request.last_sent
                     : leg != nullptr ? *leg->sent
                                      : request.first_sent.value_or(now);
  measure(request, door);
  finish(found->second, answer);
}

void Router::measure(const PendingRequest& request, DoorId door) {
  const Time now = runtime_.now();
  const bool is_own_door = request.route && request.route->door == door;
  const Duration took = now - (is_own_door ? request.last_sent : request.first_sent.value_or(now));
  if (!is_small(request)) last_large_answer_ = took;
  operation_window_.on_answer(request.operations, now > queues_from(request), now);
  if (!is_own_door) return;
  // One that has moved may be answered at once, from its first sending.
  if (request.last_sent == request.first_sent) quickest_answer_ = std::min(quickest_answer_, took);
  if (race_ && race_->request == request.digest && now >= race_->timed_out) return;
  timeout_.on_answer(std::max(took - request.allowance, std::min(quickest_answer_, took)));
  if (pool_.routes().empty() || pool_.routes().front().door != door) return;
  const bool was_demoted = pool_.ranking().demotion(request.route->seat) > 0;
  const Duration latency = pool_.ranking().latency();
  pool_.ranking().on_primary_answer(request.route->seat, took);
  if (was_demoted || latency / latency_step != pool_.ranking().latency() / latency_step) pool_.sort_routes();
}

void Router::finish(Requests::iterator request, const Answer& answer) {
  const bool has_passed = passing_ && &**passing_ == &*request;
  const PendingRequest finished = std::move(*request);
  requests_.erase(finished.digest);
  (finished.route ? in_flight_ : waiting_).erase(request);
  if (finished.route) operations_in_flight_ -= finished.operations;
  if (finished.refused_by.any()) --refused_payments_;
  key_refused_by_.reset();
  exchange_.on_answer();
  if (has_passed) {
    passing_.reset();
  } else {
    window_.on_answer();
    last_refusal_.reset();
  }
  finished.done(answer);
}

void Router::on_refusal(DoorId door, const Refusal& refusal) {
  const auto found = requests_.find(refusal.request);
  if (found == requests_.end()) return;
  if (refusal.reason == RefusalReason::not_admitted) key_refused_by_.set(pool_.seat_of(door));
  // Of a copy too, since the payment's own door may hold it and say nothing.
  if (refusal.reason != RefusalReason::not_open && submits_payment(found->second->submit)) {
    if (found->second->refused_by.none()) ++refused_payments_;
    found->second->refused_by.set(pool_.seat_of(door));
  }
  if (race_ && race_->request == refusal.request) race_->was_refused = true;
  if (!found->second->route || found->second->route->door != door) return;
  ++counts_.refusals;
  last_refusal_ = refusal.reason;
  if (refusal.reason == RefusalReason::not_open) return pool_.on_not_open(door);
  found->second->was_refused = true;
  const Seat seat = found->second->route->seat;
  if (window_.on_refusal(in_flight_.size(), timeout_.in_time(), trust_.cluster().weak_quorum()))
    pool_.demote(seat, DoorRanking::Fault::slow);
  window_.on_retry_after(seat, refusal.retry_after, trust_.cluster().weak_quorum());
  take_back(found->second);
}

// Hanging up on such a door loses its answer. A copy that executes much later does not repeat that, and the
// book then pays nothing until it has read the gap from history.
void Router::keep_doors_that_hold_requests() {
  if (in_flight_.empty() || runtime_.now() - *in_flight_.front().first_sent < backlog_min) return;
  for (const PendingRequest& request : in_flight_) {
    pool_.expect_answer(request.route->door);
    if (!is_small(request)) pool_.expect_answer(request.former_door);
  }
}

void Router::exchange_if_stuck(WakeTime& wake) {
  const Time query_sent = queries_.first_sent();
  Time overdue_at = query_sent != never ? query_sent + overdue_after_ : never;
  for (const Requests* requests : {&in_flight_, &waiting_}) {
    for (const PendingRequest& request : *requests) overdue_at = std::min(overdue_at, request.overdue_at);
  }
  const u64 probes = exchange_.probes_sent();
  if (exchange_.poll(overdue_at, timeout_.get(), wake)) {
    timeout_.on_exchange();
    queries_.on_exchange();
  }
  counts_.probes += exchange_.probes_sent() - probes;
  queries_.ask_other_replicas(runtime_.now() - overdue_after_);
}

Time Router::poll() {
  const Time now = runtime_.now();
  WakeTime wake(now);
  keep_doors_that_hold_requests();
  if (race_) leave_lost_race();
  if (race_ && runtime_.now() >= race_->ends) end_race();
  do {
    trials_.poll(wake);
    pool_.poll(wake);
    send_waiting();
    start_race_if_late(wake);
    run_race(wake);
    queries_.poll(wake);
    exchange_if_stuck(wake);
  } while (pool_.has_work());
  counts_.query_retries = queries_.retries();
  if (race_) wake.offer(race_->ends);
  wake.offer(window_.paused_until());
  is_gathering_ = now < gathers_until();
  wake.offer(gathers_until());
  return wake.earliest();
}

}  // namespace keelhold
