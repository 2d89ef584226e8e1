#include "admin/roster_poll.hpp"

namespace keelhold {

RosterPoll::RosterPoll(Trust& trust, ToolShell& shell, const SigningKey& key)
    : trust_(trust), runtime_(shell.runtime()), links_(shell.links_for(key)) {
  links_->attach(*this);
  for (Seat number = 0; number < trust.cluster().seats(); ++number) {
    const SeatCharter& seat = trust.cluster().hosts_of(number);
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
  if (found == doors_.end() || std::holds_alternative<SignedAddressList>(message)) return;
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
  const bool has_greeted = from.terms.has_value();
  links_->close(door);
  doors_.erase(found);
  if (has_greeted && standing != nullptr) dial_added_hosts(standing->replicas);
}

void RosterPoll::dial_added_hosts(std::span<const Lease> leases) {
  const Cluster& cluster = trust_.cluster();
  for (const Lease& lease : leases.first(std::min<std::size_t>(leases.size(), 2 * cluster.seats()))) {
    const LeaseTerms& terms = lease.terms;
    if (terms.seat >= cluster.seats()) continue;
    std::set<Address>& added = added_[terms.seat];
    const Address& door = terms.addresses.door;
    if (std::ranges::count(cluster.hosts_of(terms.seat).replica_hosts, door, &HostAddresses::door) > 0 ||
        added.contains(door) || added.size() >= AddedHost::most_per_seat ||
        !trust_.believes(lease, runtime_.now()))
      continue;
    added.insert(door);
    links_->dial(door);
  }
}

}  // namespace keelhold
