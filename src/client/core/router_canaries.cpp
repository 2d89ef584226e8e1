// Router: canaries, which compare a door in reserve with the one in use.

#include "client/core/router.hpp"

namespace keelhold {
namespace {

using Evidence = DoorScores::Evidence;

}  // namespace

Digest Router::send_canary(DoorId door) {
  Request canary = make_canary_();
  const Digest digest = request_digest(canary);
  ++counts_.requests;
  ++counts_.canaries;
  ++counts_.operations_sent;
  pool_.send(door, Submit{std::move(canary)});
  return digest;
}

bool Router::is_canary(DoorId door, const Digest& request) const {
  return canary_ && canary_->route.door == door && canary_->request == request;
}

void Router::end_canary(Duration took) {
  const Seat seat = std::exchange(canary_, std::nullopt)->route.seat;
  if (pool_.routes().empty()) return;
  pool_.scores().on_canary_answer(seat, took, pool_.routes().front().seat);
  pool_.sort_routes();
}

void Router::give_up_on_canary() {
  eject(std::exchange(canary_, {})->route.seat, Evidence::clear);
}

}  // namespace keelhold
