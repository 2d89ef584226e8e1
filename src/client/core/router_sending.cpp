// Router: sending requests to a door, and taking them back.

#include "client/core/router.hpp"
#include "client/core/router_rules.hpp"

namespace keelhold {
namespace {

using Evidence = DoorScores::Evidence;

}  // namespace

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

void Router::take_back(Requests::iterator request) {
  if (hedge_ && hedge_->request == request->digest) hedge_.reset();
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

}  // namespace keelhold
