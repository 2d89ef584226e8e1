#include "warden/settings.hpp"

#include <limits>

#include "protocol/limits.hpp"
#include "warden/schedule.hpp"

namespace keelhold {
namespace {

// A predecessor, a successor, and one more in case that successor fails after its handover was signed.
constexpr std::size_t fewest_replica_hosts = 3;

std::vector<HostId> hosts_of(const WardenSettings& settings, Role role) {
  std::vector<HostId> found;
  for (HostId host = 0; host < static_cast<HostId>(settings.hosts.size()); ++host) {
    if (settings.hosts[host].role == role) found.push_back(host);
  }
  return found;
}

Expected<> check_pool(const WardenSettings& settings) {
  if (settings.hosts.size() >= std::numeric_limits<HostId>::max()) return failure("too many hosts");
  if (hosts_of(settings, Role::replica).size() < fewest_replica_hosts) {
    return failure("seat {} needs at least {} replica hosts, so that a successor always finds a fresh one",
                   settings.seat, fewest_replica_hosts);
  }
  std::size_t replica_bays = 0;
  for (const HostId host : hosts_of(settings, Role::replica)) replica_bays += settings.hosts[host].bays;
  if (replica_bays > WitnessLimits::replica_bays)
    return failure("a seat has at most {} replica bays", WitnessLimits::replica_bays);
  for (const PoolHost& host : settings.hosts) {
    const int highest_port = std::max(host.addresses.peers.port, host.addresses.door.port) + host.bays - 1;
    if (host.bays == 0 || highest_port > std::numeric_limits<u16>::max()) {
      return failure("host {} cannot have {} bays", host.name, host.bays);
    }
  }
  return {};
}

Expected<> check_doors(const SeatCharter& charter, const WardenSettings& settings) {
  std::size_t bays = 0;
  for (const HostId host : hosts_of(settings, Role::door)) bays += settings.hosts[host].bays;
  if (!charter.has_doors()) {
    if (settings.doors == 0 && bays == 0) return {};
    return failure(
        "the genesis file names no door host for seat {}, so gateways would never look for its doors",
        settings.seat);
  }
  if (settings.doors == 0) return failure("seat {} needs at least one door", settings.seat);
  if (bays <= settings.doors) {
    return failure("seat {} has {} door bays, and needs one for each of its {} doors and one for a successor",
                   settings.seat, bays, settings.doors);
  }
  if (bays >= limits::lanes_per_seat)
    return failure("a seat has at most {} door bays", limits::lanes_per_seat - 1);
  return {};
}

// A host may be away for long, and the others must then be a whole pool.
Expected<> check_spare_hosts(const WardenSettings& settings) {
  if (!settings.fresh_hosts) return {};
  if (hosts_of(settings, Role::replica).size() <= fewest_replica_hosts) {
    return failure("seat {} needs at least {} replica hosts to have one replaced", settings.seat,
                   fewest_replica_hosts + 1);
  }
  if (settings.doors > 0 && hosts_of(settings, Role::door).size() < settings.doors + 2U) {
    return failure("seat {} needs at least {} door hosts to have one replaced: two more than its doors",
                   settings.seat, settings.doors + 2);
  }
  return {};
}

}  // namespace

HostAddresses PoolHost::addresses_of(Bay bay) const {
  HostAddresses shifted = addresses;
  shifted.peers.port += bay;
  if (role != Role::vault) shifted.door.port += bay;
  return shifted;
}

Place WardenSettings::first_replica_place() const {
  return {hosts_of(*this, Role::replica).at(0), 0};
}

HostId WardenSettings::first_vault_host() const {
  return hosts_of(*this, Role::vault).at(0);
}

std::optional<Place> WardenSettings::replica_place_at(const Address& peers) const {
  for (const HostId host : hosts_of(*this, Role::replica)) {
    for (Bay bay = 0; bay < hosts[host].bays; ++bay) {
      if (hosts[host].addresses_of(bay).peers == peers) return Place{host, bay};
    }
  }
  return std::nullopt;
}

u8 WardenSettings::slot_of(Place place) const {
  if (hosts[place.host].role != Role::door) return 0;
  std::size_t slot = 1 + place.bay;
  for (const PoolHost& host : std::span(hosts).first(place.host))
    slot += host.role == Role::door ? host.bays : 0;
  return static_cast<u8>(slot);
}

Expected<> check_period(Duration period, Seat seats) {
  if (period > Schedule::longest_period) {
    return failure(
        "a rebuild period of {:g} s cannot keep the promise of a rebuild every 20 minutes: the rebuild "
        "itself "
        "needs time, so the most is 19m",
        in_seconds(period));
  }
  if (period < Schedule::shortest_turn * seats) {
    return failure("a rebuild period of {:g} s is too short for {} seats to take turns: the least is {:g}s",
                   in_seconds(period), seats, in_seconds(Schedule::shortest_turn * seats));
  }
  return {};
}

Expected<> check_settings(const Cluster& cluster, const WardenSettings& settings) {
  if (settings.seat >= cluster.seats()) return failure("the cluster has no seat {}", settings.seat);
  KEELHOLD_TRY(check_period(settings.period, cluster.seats()));
  const Genesis& genesis = cluster.genesis();
  if (const Duration lease = Schedule(settings, cluster.seats()).lease(); lease > genesis.max_lease) {
    return failure("this rebuild period needs leases of {:g} s, and the genesis file allows {:g} s",
                   in_seconds(lease), in_seconds(genesis.max_lease));
  }
  if (settings.period <= genesis.min_handover_gap) {
    return failure("the rebuild period must be longer than the genesis file's gap between handovers");
  }
  KEELHOLD_TRY(check_doors(genesis.seats[settings.seat], settings));
  KEELHOLD_TRY(check_spare_hosts(settings));
  return check_pool(settings);
}

}  // namespace keelhold
