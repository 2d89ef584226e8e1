// Router: sending requests to a door, and taking them back.

#include "client/core/router.hpp"
#include "client/core/router_rules.hpp"

namespace keelhold {

bool Router::can_send() const {
  const std::size_t passing = passing_ && (*passing_)->route ? 1 : 0;
  return !pool_.routes().empty() && window_.allows(in_flight_.size() - passing);
}

Route Router::target() const {
  if (race_ && &race_->winner() != &race_->legs.front()) return race_->winner().route;
  return pool_.routes().front();
}

void Router::send_waiting() {
  take_back_lost();
  const auto is_demoted = [&](const Route& route) { return pool_.ranking().demotion(route.seat) > 0; };
  if (!in_flight_.empty() && in_flight_.front().is_stopgap && is_demoted(*in_flight_.front().route) &&
      !is_demoted(target())) {
    take_back_all(in_flight_.front().route->door);
  }
  // Once it has been refused itself, it waits for the pause like any other.
  if (passing_ && !(*passing_)->route && !pool_.routes().empty() &&
      (!(*passing_)->was_refused || runtime_.now() >= window_.paused_until()))
    launch(*passing_);
  while (!waiting_.empty() && can_send()) launch(waiting_.begin());
}

void Router::drop(Requests::iterator waiting) {
  dropped_overdue_at_ = std::min(dropped_overdue_at_, waiting->overdue_at);
  if (waiting->refused_by.any()) --refused_payments_;
  requests_.erase(waiting->digest);
  waiting_.erase(waiting);
}

void Router::launch(Requests::iterator waiting) {
  // One refused payment stays, since only that shows whether doors still refuse.
  const bool is_last_refused = waiting->refused_by.any() && refused_payments_ == 1;
  if (waiting->first_sent && !is_last_refused && waiting->gives_up && waiting->gives_up())
    return drop(waiting);
  in_flight_.splice(in_flight_.end(), waiting_, waiting);
  PendingRequest& request = in_flight_.back();
  const bool is_raced = race_ && race_->answered != never;
  const auto tried =
      request.first_sent || is_raced ? std::nullopt : trials_.pick(request.digest, request.operations);
  request.route = tried && !tried->is_copy ? tried->route : target();
  request.is_stopgap =
      pool_.ranking().demotion(request.route->seat) > 0 && (is_raced || !pool_.are_all_open());
  request.last_sent = runtime_.now();
  request.held_since = request.last_sent - request.held;
  operations_in_flight_ += request.operations;
  request.allowance = time_per_operation * operations_in_flight_ + large_excuse(request);
  send(request, request.route->door);
  if (!request.first_sent) request.first_sent = request.last_sent;
  if (!tried || !tried->is_copy) return;
  ++counts_.trial_copies;
  send(request, tried->route.door);
}

void Router::send(const PendingRequest& request, DoorId door) {
  counts_.operations_sent += request.operations;
  pool_.send(door, request.submit);
}

void Router::take_back(Requests::iterator request) {
  if (race_ && race_->request == request->digest) race_.reset();
  request->held = runtime_.now() - request->held_since;
  request->former_door = std::exchange(request->route, std::nullopt)->door;
  operations_in_flight_ -= request->operations;
  // The oldest go out again first.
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
    if (race_ && race_->legs.front().route.door == door) race_.reset();
    if (race_) std::erase_if(race_->legs, [&](const Race::Leg& leg) { return leg.route.door == door; });
    // It may open again at once. One that hangs up is kept waiting by the pool instead.
    const auto held =
        std::ranges::find(in_flight_, door, [](const auto& request) { return request.route->door; });
    if (held != in_flight_.end() && pool_.is_greeted(door))
      pool_.demote(held->route->seat, DoorRanking::Fault::slow);
    take_back_all(door);
    queries_.on_lost(door);
  }
}

}  // namespace keelhold
