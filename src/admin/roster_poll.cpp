#include "admin/roster_poll.hpp"

namespace keelhold {

RosterPoll::RosterPoll(Trust& trust, ToolShell& shell, const SigningKey& key)
    : trust_(trust), runtime_(shell.runtime()), links_(shell.links_for(key)) {
  links_->attach(*this);
  for (const SeatCharter& seat : trust.cluster().genesis().seats) {
    for (const HostAddresses& host : seat.replica_hosts) links_->dial(host.door);
    for (const HostAddresses& bay : seat.door_hosts) links_->dial(bay.door);
  }
}

void RosterPoll::on_door_up(DoorId door, const PublicKey& key) {
  doors_[door] = {key};
  links_->send(door, Probe{});
}

// Each door gets one greeting and one standing checked.
void RosterPoll::on_door_message(DoorId door, FromDoor message) {
  const auto found = doors_.find(door);
  if (found == doors_.end()) return;
  Door& from = found->second;
  const auto* greeting = std::get_if<Greeting>(&message);
  if (greeting != nullptr && from.terms) return;
  if (greeting != nullptr && greeting->lease.terms.key == from.key &&
      (trust_.believes(greeting->lease, runtime_.now()) || trust_.is_door(greeting->lease, runtime_.now()))) {
    from.terms = greeting->lease.terms;
    return;
  }
  const auto* standing = std::get_if<DoorStanding>(&message);
  const bool serves =
      standing != nullptr && (standing->state == DoorState::open || standing->state == DoorState::leaving);
  if (from.terms && serves && standing->attested && trust_.verify(*standing->attested, runtime_.now())) {
    if (from.terms->role == Role::replica) answered_.insert(from.terms->seat);
    if (!header_ || header_->height < standing->attested->header.height) header_ = standing->attested->header;
  }
  links_->close(door);
  doors_.erase(found);
}

}  // namespace keelhold
