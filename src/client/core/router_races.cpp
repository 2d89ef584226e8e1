// Router: races, which offer a late request to every open door.

#include "client/core/router.hpp"
#include "client/core/router_rules.hpp"
#include "protocol/wait_question.hpp"

namespace keelhold {
namespace {

using Fault = DoorRanking::Fault;

// A door that does not hold questions gets the request instead, which it answers as soon as a stall ends.
// Asking it again could take longer than this.
constexpr Duration max_asking_age = 500ms;
// A door that has the request or a question is asked again only in case it has lost that.
constexpr Duration min_resend_gap = 4s;
constexpr Duration max_round = 8s;
// What a door may need for its backlog after another has answered.
constexpr Duration max_grace = 250ms;

}  // namespace

void Router::start_race_if_late(WakeTime& wake) {
  if (race_ || in_flight_.empty()) return;
  // When a stall has just ended, the next request is late too, and its answer is on the way.
  const auto late_at = [&](const PendingRequest& request) {
    return std::max(request.held_since + request.allowance, all_were_late_at_) + timeout_.ask_after();
  };
  PendingRequest& request = *std::ranges::min_element(in_flight_, {}, late_at);
  const Time now = runtime_.now();
  if (now < late_at(request)) return wake.offer(late_at(request));
  ++counts_.races;
  race_ = Race{.request = request.digest,
               .operations = request.operations,
               .submit = is_small(request) ? std::optional(request.submit) : std::nullopt,
               .started = now,
               .timed_out = now + timeout_.get() - timeout_.ask_after(),
               .in_time = std::min(timeout_.in_time(), timeout_.ask_after()) + request.allowance,
               .legs = {{*request.route, request.last_sent, request.last_sent}},
               .next_round = now + std::min(now - request.last_sent, max_round)};
  request.held_since = now;
  pool_.hurry();
}

void Router::run_race(WakeTime& wake) {
  if (!race_ || race_->answered != never) return;
  Race& race = *race_;
  const Time now = runtime_.now();
  if (now >= race.next_round) {
    // Doors may refuse a payment for hours, while a read behind it waits at a silent door.
    if (race.was_refused && now >= race.started + min_resend_gap) {
      requests_.at(race.request)->held_since = now;
      race_.reset();
      start_race_if_late(wake);
      return run_race(wake);
    }
    const Duration age = now - *race.legs.front().sent;
    race.next_round = now + std::clamp(age, RequestTimeout::min, max_round);
    for (Race::Leg& leg : race.legs) {
      const bool has_declined = !leg.sent && !leg.question;
      if (has_declined && race.submit && age >= max_asking_age && now >= race.timed_out) {
        send_copy(leg);
      } else if (has_declined || now >= leg.offered + min_resend_gap) {
        ask_for_wait(leg);
      }
    }
  }
  for (const Route& route : pool_.routes()) {
    if (route.seat != race.legs.front().route.seat && race.leg_at(route.door) == nullptr)
      ask_for_wait(race.legs.emplace_back(route));
  }
  // A large request goes to one more door at a time.
  const auto willing = std::ranges::find_if(race.legs, &Race::Leg::is_willing);
  if (willing != race.legs.end() && now >= race.next_copy) {
    race.next_copy = now + timeout_.get() + requests_.at(race.request)->allowance;
    send_copy(*willing);
  }
  if (std::ranges::any_of(race.legs, &Race::Leg::is_willing)) wake.offer(race.next_copy);
  wake.offer(race.next_round);
}

void Router::ask_for_wait(Race::Leg& leg) {
  leg.offered = runtime_.now();
  const Probe question = wait_question(leg.offered - *race_->legs.front().sent);
  leg.question = question.query;
  ++counts_.probes;
  pool_.send(leg.route.door, question);
}

void Router::send_copy(Race::Leg& leg) {
  leg.offered = runtime_.now();
  leg.question.reset();
  leg.is_willing = false;
  if (!leg.sent) leg.sent = leg.offered;
  if (race_->submit) ++counts_.hedges;
  counts_.operations_sent += race_->operations;
  pool_.send(leg.route.door, race_->submit ? *race_->submit : requests_.at(race_->request)->submit);
}

// In an overload all doors have long queues, and a copy would only lengthen one. A door that lies about its
// wait keeps a copy from itself, which it could have dropped anyway, or gets one that it must then answer.
void Router::on_told_wait(DoorId door, const DoorStanding& standing) {
  Race::Leg* leg = race_ ? race_->leg_at(door) : nullptr;
  if (leg == nullptr || leg->question != standing.query) return;
  leg->question.reset();
  const Duration age = std::min(runtime_.now(), race_->answered) - *race_->legs.front().sent;
  if (!race_->submit) {
    leg->is_willing = standing.wait <= age / 2;
    return;
  }
  // After the answer, a copy serves only to time a door that was quicker all along.
  const bool is_useful = race_->answered == never || (race_->answered >= race_->timed_out &&
                                                      runtime_.now() < race_->started + race_->in_time);
  if (is_useful && is_worth_a_copy(standing.wait, age)) {
    send_copy(*leg);
    if (race_->ends != never) race_->ends = std::max(race_->ends, runtime_.now() + race_->in_time);
  }
}

void Router::on_race_answer(Race::Leg* leg) {
  Race& race = *race_;
  const Time now = runtime_.now();
  if (leg != nullptr && leg->sent) leg->took = now - *leg->sent;
  if (race.answered == never) {
    race.answered = now;
    race.ends = now + std::clamp((now - race.started) / 2, RequestTimeout::min / 2, max_grace);
    // Or the request's own door could end the race by answering just after the copies.
    for (const Race::Leg& one : std::span(race.legs).subspan(1))
      race.ends = std::max(race.ends, one.sent.value_or(race.started) + race.in_time);
  }
  if (std::ranges::all_of(race.legs, [](const Race::Leg& one) { return one.took.has_value(); }))
    race.ends = now;
}

// The race goes on to judge the other doors, but what its loser holds need not wait for that.
void Router::leave_lost_race() {
  if (!race_->is_lost()) return;
  take_back_all(race_->legs.front().route.door);
  for (PendingRequest& request : waiting_) request.held = {};
}

void Router::end_race() {
  const Race race = *std::exchange(race_, std::nullopt);
  const Time now = runtime_.now();
  const Race::Leg& own = race.legs.front();
  const Race::Leg& winner = race.winner();
  // If all doors have lost a race lately, an honest one has.
  const bool are_all_slow =
      &winner == &own || !race.is_in_time(winner) || pool_.ranking().was_demoted_lately(winner.route.seat);
  if (are_all_slow && race.legs.size() > 1 && race.answered >= race.timed_out)
    timeout_.back_off(race.answered - race.timed_out);
  if (race.is_in_time(winner)) timeout_.on_answer(*winner.took);
  if (&winner == &own) {
    all_were_late_at_ = now;
    return;
  }
  for (const Race::Leg& leg : race.legs) {
    const bool is_silent = (leg.sent || leg.question) && !leg.took;
    if (&leg >= &winner && !(is_silent && race.is_in_time(winner))) continue;
    if (is_silent && &leg < &winner) ++counts_.doors_blamed;
    pool_.demote(leg.route.seat, is_silent ? Fault::silent : Fault::slow);
    // One that answered before any copy could have been executed passes requests on, and may keep the rest.
    if (leg.took && *leg.sent + *leg.took < *winner.sent + *winner.took / 2) continue;
    take_back_all(leg.route.door);
  }
  for (PendingRequest& request : waiting_) request.held = {};
}

}  // namespace keelhold
