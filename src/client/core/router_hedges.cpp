// Router: hedges, which try a late request at other seats' doors.

#include "client/core/router.hpp"
#include "client/core/router_rules.hpp"

namespace keelhold {
namespace {

using Evidence = DoorScores::Evidence;

constexpr std::size_t copied_operations_max = 16;
constexpr u32 overdraft_max = 2;
constexpr Duration large_excuse_max = 1s;
constexpr Duration large_timeout_max = 5s;
constexpr Duration first_retry = 600ms;
constexpr Duration retry_max = 4s;

}  // namespace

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
  // Doors that each hold a request and then give it back do not get the whole delay each. But the gateway's
  // own move must not undo the price of an overdraft.
  const bool is_whole = request.last_sent == request.first_sent || (request.moves > 0 && overdrawn > 0);
  if (may_copy(request)) return since + (is_whole ? delay : delay / 2);
  // Doors serve small requests first, so a canary overtakes a large one at any busy door. And one that was
  // late at one door after another is meeting overload, which moving it adds to.
  return since + doubled(delay + large_excuse(), request.moves, large_timeout_max);
}

void Router::start_hedge_if_late(WakeTime& wake) {
  if (hedge_ || in_flight_.empty()) return;
  const PendingRequest& oldest = in_flight_.front();
  const Time due = std::max(hedge_due(oldest),
                            slow_spell_.excuses_until(std::max(oldest.last_sent, last_needless_hedge_)));
  if (runtime_.now() < due) return wake.offer(due);
  hedge_debt_ = std::min(hedge_debt_ + hedge_price_, (free_hedges_ + overdraft_max) * hedge_price_);
  hedge_ = Hedge{oldest.digest, runtime_.now(), oldest.last_sent, {{*oldest.route}}};
}

Duration Router::leg_gap() const {
  return std::min<Duration>(hedge_timeout(),
                            hedge_timeout_max / std::max<u32>(trust_.cluster().dispensable(), 1)) /
         2;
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
      pool_.send(route.door, Probe{});
      hedge_->legs.back().may_be_busy = true;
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
    const DoorId door = hedge_->legs[++hedge_->retries % hedge_->legs.size()].route.door;
    if (std::ranges::none_of(hedge_->legs, &Hedge::Leg::may_be_busy)) {
      hedge_->is_copied = true;
      send(request, door);
    }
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
  const Duration waited = std::max(now - hedge_->started, hedge_timeout());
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
  const Duration waited = runtime_.now() - hedge.request_sent;
  const bool was_needless = winner == hedge.legs.end() || winner == hedge.legs.begin() || winner->may_be_busy;
  if (was_needless) {
    last_needless_hedge_ = runtime_.now();
    slow_spell_.on_needless_hedge(waited, runtime_.now());
    return queries_.slow_down(slow_spell_.timeout(runtime_.now()));
  }
  slow_spell_.end();
  // A copy rescued the request from a silent door, so the hedge was no waste. The next door may collude, and
  // must not get the price of an overdraft again.
  if (unanswered == requests_.end() && !hedge.legs.front().has_answered)
    hedge_debt_ = std::clamp(hedge_debt_, hedge_price_, free_hedges_ * hedge_price_) - hedge_price_;
  for (const Hedge::Leg& loser : std::span(hedge.legs.begin(), winner)) {
    if (!loser.has_answered) ++counts_.doors_blamed;
    eject(loser.route.seat, loser.has_answered ? Evidence::ambiguous : Evidence::clear);
    for (PendingRequest& request : in_flight_) {
      if (request.route->door == loser.route.door) ++request.moves;
    }
    take_back_all(loser.route.door);
  }
}

}  // namespace keelhold
