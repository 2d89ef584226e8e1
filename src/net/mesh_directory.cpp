#include "net/mesh_directory.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// A link that lasted this long was good, and its loss starts the backoff afresh.
constexpr Duration settled_after = 1s;

Time link_end(const Lease& lease) {
  return lease.terms.expires - MeshDirectory::lease_margin;
}

// Each door is counted by itself, and a seat's vaults all together.
u8 lane_of(const LeaseTerms& terms) {
  return terms.role == Role::door ? terms.slot : 0;
}

// With processes of one seat, role and lane.
std::size_t links_max(Role role) {
  if (role == Role::door) return 1;
  return role == Role::replica ? MeshDirectory::replica_links_per_seat : MeshDirectory::vault_links_per_seat;
}

}  // namespace

MeshDirectory::MeshDirectory(const Cluster& cluster, const Lease& own, std::span<const AddedHost> added_hosts)
    : own_(own) {
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const SeatCharter& charter = cluster.genesis().seats[seat];
    const auto add = [&](Role role, const Address& host) {
      if (may_link(own.terms.role, role)) targets_[{seat, host}].in_genesis = true;
    };
    for (const HostAddresses& host : charter.replica_hosts) add(Role::replica, host.peers);
    for (const Address& host : charter.vault_hosts) add(Role::vault, host);
    for (const HostAddresses& host : charter.door_hosts) add(Role::door, host.peers);
  }
  for (const auto& [seat, addresses] : added_hosts) targets_[{seat, addresses.peers}].is_added = true;
  targets_.erase(host_of(own));
}

bool MeshDirectory::is_dialled_by_lower_key(const Lease& lease, bool dialled_here) const {
  return dialled_here == (own_.terms.key < lease.terms.key);
}

MeshDirectory::Admission MeshDirectory::consider(const Lease& lease, bool dialled_here, Time now) {
  if (lease.terms.key == own_.terms.key || now >= link_end(lease)) return {};
  if (!may_link(own_.terms.role, lease.terms.role)) return {};
  if (is_shunned(lease)) return {};
  Churn& churn = churn_[{lease.terms.seat, lease.terms.role, lane_of(lease.terms)}];
  const bool is_door = lease.terms.role == Role::door;
  if (is_door) {
    // A bay has one door at a time, so an older lease for its slot is a thief's.
    if (churn.newest_door && is_older(lease, *churn.newest_door)) return {};
    churn.newest_door = lease;
  }
  if (now >= churn.second_ends) {
    churn.second_ends = now + 1s;
    churn.links = 0;
  }
  if (++churn.links > (is_door ? links_per_door_slot_per_second : links_per_seat_per_second)) return {};
  return find_place(lease, dialled_here);
}

MeshDirectory::Admission MeshDirectory::find_place(const Lease& lease, bool dialled_here) const {
  std::size_t alike = 0;
  std::optional<PeerId> oldest;
  for (const auto& [id, peer] : peers_) {
    const LeaseTerms& terms = peer.lease.terms;
    if (terms.seat != lease.terms.seat || terms.role != lease.terms.role ||
        lane_of(terms) != lane_of(lease.terms))
      continue;
    if (terms.key == lease.terms.key) {
      const bool keep_old = peer.dialled_by_lower_key && !is_dialled_by_lower_key(lease, dialled_here);
      return keep_old ? Admission{} : Admission{true, id};
    }
    ++alike;
    if (!oldest || is_older(peer.lease, peers_.at(*oldest).lease)) oldest = id;
  }
  if (alike < links_max(lease.terms.role)) return {true};
  // Stolen leases are older than those of the processes that replace them.
  return is_older(peers_.at(*oldest).lease, lease) ? Admission{true, oldest} : Admission{};
}

void MeshDirectory::on_up(PeerId peer, const Lease& lease, bool dialled_here, Time now) {
  peers_[peer] = {lease, is_dialled_by_lower_key(lease, dialled_here), now};
  learn(lease);
  if (const auto target = targets_.find(host_of(lease)); target != targets_.end()) ++target->second.links;
}

void MeshDirectory::on_down(PeerId peer, Time now) {
  const Peer gone = peers_.extract(peer).mapped();
  const auto found = targets_.find(host_of(gone.lease));
  if (found == targets_.end() || found->second.links == 0) return;
  Target& target = found->second;
  --target.links;
  if (now - gone.since >= settled_after) target.backoff = first_redial;
  target.put_off(now, min_redial(found->first));
}

void MeshDirectory::shun(const Lease& lease, Time now) {
  const Seat seat = lease.terms.seat;
  std::erase_if(shunned_, [&](const auto& one) { return one.second.expires <= now; });
  if (shunned_.count(seat) >= shunned_per_seat) shunned_.erase(shunned_.lower_bound(seat));
  shunned_.emplace(seat, lease.terms);
  if (const auto target = targets_.find(host_of(lease)); target != targets_.end())
    target->second.leased_until = now;
}

bool MeshDirectory::is_shunned(const Lease& lease) const {
  const auto [first, end] = shunned_.equal_range(lease.terms.seat);
  return std::any_of(first, end, [&](const auto& one) { return one.second.key == lease.terms.key; });
}

void MeshDirectory::learn(const Lease& lease) {
  const Host host = host_of(lease);
  if (host == host_of(own_) || !may_link(own_.terms.role, lease.terms.role) || is_shunned(lease)) return;
  if (!targets_.contains(host)) {
    const auto learned = std::ranges::count_if(targets_, [&](const auto& other) {
      return other.first.first == host.first && other.second.is_learned();
    });
    if (static_cast<std::size_t>(learned) >= learned_hosts_per_seat) return;
  }
  Target& target = targets_[host];
  if (lease.terms.expires <= target.leased_until) return;
  target.leased_until = lease.terms.expires;
  target.is_vault = lease.terms.role == Role::vault;
  target.backoff = first_redial;
}

std::vector<Lease> MeshDirectory::news(const LeaseTerms& listener) const {
  std::vector<Lease> leases;
  for (const auto& [id, peer] : peers_) {
    if (!may_link(listener.role, peer.lease.terms.role)) continue;
    const auto target = targets_.find(host_of(peer.lease));
    if (target != targets_.end() && !target->second.in_genesis) leases.push_back(peer.lease);
  }
  std::ranges::partition(leases, [](const Lease& lease) { return lease.terms.role != Role::vault; });
  return leases;
}

std::vector<MeshDirectory::Host> MeshDirectory::take_due_dials(Time now) {
  std::erase_if(targets_, [&](const auto& entry) {
    return entry.second.is_learned() && entry.second.is_idle() &&
           std::max(entry.second.leased_until, entry.second.next_dial) <= now;
  });
  std::vector<Host> due;
  for (auto& [host, target] : targets_) {
    if (!target.is_idle() || now < target.next_dial) continue;
    target.dialling = true;
    due.push_back(host);
  }
  return due;
}

void MeshDirectory::on_dial_ended(const Host& host, Time now) {
  Target& target = targets_.at(host);
  target.dialling = false;
  target.put_off(now, min_redial(host));
}

// A stolen warden can name any address, and the network guard limits the connections to each. So all seats
// that claim one address without the genesis file's word are together dialled only as often as one host.
Duration MeshDirectory::min_redial(const Host& host) const {
  if (targets_.at(host).in_genesis) return {};
  int claimants = 0;
  for (Seat seat = 0; seat < limits::seats; ++seat)
    claimants += targets_.contains({seat, host.second}) ? 1 : 0;
  return claimants > 1 ? claimants * longest_redial : Duration{};
}

void MeshDirectory::Target::put_off(Time now, Duration at_least) {
  backoff =
      std::min(backoff, now < leased_until && !is_vault ? longest_redial : longest_redial_of_empty_host);
  next_dial = now + std::max(backoff, at_least);
  backoff *= 2;
}

std::vector<PeerId> MeshDirectory::ending_peers(Time now) const {
  std::vector<PeerId> ending;
  for (const auto& [id, peer] : peers_) {
    if (now >= link_end(peer.lease)) ending.push_back(id);
  }
  return ending;
}

Time MeshDirectory::next_due() const {
  Time due = never;
  for (const auto& [id, peer] : peers_) due = std::min(due, link_end(peer.lease));
  for (const auto& [host, target] : targets_) {
    if (target.is_idle()) due = std::min(due, target.next_dial);
  }
  return due;
}

}  // namespace keelhold
