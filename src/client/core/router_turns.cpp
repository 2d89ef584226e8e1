// Router: handing overdue requests to the door whose turn it is.

#include "client/core/router.hpp"
#include "client/core/router_rules.hpp"

namespace keelhold {

void Router::tend_overdue(WakeTime& wake) {
  PendingRequest* oldest = nullptr;
  for (Requests* requests : {&in_flight_, &waiting_}) {
    for (PendingRequest& request : *requests) {
      if (oldest == nullptr || request.overdue_at < oldest->overdue_at) oldest = &request;
    }
  }
  const Time query_sent = queries_.first_sent();
  const Time overdue_at = std::min(oldest != nullptr ? oldest->overdue_at : never,
                                   query_sent != never ? query_sent + overdue_after_ : never);
  if (exchange_.poll(overdue_at, wake)) turns_.hurry();
  turns_.poll(overdue_at, wake);
  const auto door = turns_.door();
  if (!door) return;
  const Time now = runtime_.now();
  // A query goes round the open doors by itself. Only more than f faulty seats call for more.
  if (turns_.have_lasted()) queries_.hand_over(*door, now - overdue_after_);
  if (oldest == nullptr || now < oldest->overdue_at) return;
  // In an outage a turn costs one copy. The rest follow once that is answered, by whichever door: another
  // may read its result and be quicker.
  if (trial_.turn != turns_.number() && is_worth_a_copy(*oldest, *door)) {
    trial_ = {turns_.number(), oldest->digest, now};
    hand_over(*oldest, *door);
  }
  if (refused_payments_ > 0) try_oldest_read(*door, wake);
  if (trial_.turn != turns_.number() || !trial_.answered_at) return;
  // What becomes overdue after that waits for a later turn, or an overload would have every request copied.
  for (Requests* requests : {&in_flight_, &waiting_}) {
    for (PendingRequest& request : *requests) {
      if (request.overdue_at <= *trial_.answered_at && is_worth_a_copy(request, *door))
        hand_over(request, *door);
    }
  }
}

// No honest door may answer that payment for hours, so it tells nothing about this one.
void Router::try_oldest_read(DoorId door, WakeTime& wake) {
  PendingRequest* oldest = nullptr;
  for (Requests* requests : {&in_flight_, &waiting_}) {
    for (PendingRequest& request : *requests) {
      if ((oldest == nullptr || request.overdue_at < oldest->overdue_at) && !submits_payment(request.submit))
        oldest = &request;
    }
  }
  if (oldest == nullptr || oldest->turn == turns_.number()) return;
  if (runtime_.now() < oldest->overdue_at) return wake.offer(oldest->overdue_at);
  read_trial_ = {turns_.number(), oldest->digest, runtime_.now()};
  hand_over(*oldest, door);
}

// A copy of a small request costs less than the question.
bool Router::is_worth_a_copy(const PendingRequest& request, DoorId door) {
  if (may_copy(request) || !request.first_sent) return true;
  if (told_wait_.turn != turns_.number()) {
    told_wait_ = {turns_.number(), runtime_.now()};
    pool_.send(door, Probe{});
  }
  if (!told_wait_.wait) return false;
  return is_much_quicker(*told_wait_.wait, told_wait_.asked - *request.first_sent);
}

void Router::hand_over(PendingRequest& request, DoorId door) {
  if (std::exchange(request.turn, turns_.number()) == turns_.number()) return;
  if (!request.first_sent) request.first_sent = runtime_.now();
  send(request, door);
}

// If the answer came this soon, it was most likely that door's doing, and not the end of a stall.
void Router::on_trial_answer(Trial& trial) {
  trial.answered_at = runtime_.now();
  if (slow_spell_.timeout(runtime_.now()) > 0us && runtime_.now() - trial.sent >= hedge_timeout_max) return;
  if (runtime_.now() - trial.sent < std::max(hedge_timeout_max, pool_.timeout())) turns_.promote();
}

}  // namespace keelhold
