#include "sim/renewal.hpp"

namespace keelhold::sim {
namespace {

std::vector<SeatMachines::Room> all_rooms(const SeatMachines& seat) {
  std::vector<SeatMachines::Room> rooms = seat.rooms();
  std::ranges::copy(seat.doors(), std::back_inserter(rooms));
  return rooms;
}

}  // namespace

Renewal::Renewal(const World& world) : world_(world) {
  for (const auto& seat : world.seats) {
    for (const Role role : {Role::replica, Role::vault, Role::door}) newest_[{seat->seat(), role}] = {};
    for (const SeatMachines::Room& room : all_rooms(*seat)) {
      Incarnation& newest = newest_[{seat->seat(), room.host->role()}];
      newest = std::max(newest, room.disk().last_lease->terms.incarnation);
    }
  }
}

std::optional<std::string> Renewal::missing() {
  std::optional<std::string> first;
  for (const auto& seat : world_.seats) {
    if (renewed_.contains(seat->seat())) continue;
    const std::optional<std::string> own = missing_in(*seat);
    if (!own) renewed_.insert(seat->seat());
    if (!first) first = own;
  }
  return first;
}

std::optional<std::string> Renewal::missing_in(const SeatMachines& seat) const {
  std::size_t doors = 0;
  bool has_vault = false;
  for (const SeatMachines::Room& room : all_rooms(seat)) {
    const Lease& lease = *room.disk().last_lease;
    Process* process = room.process();
    // A new warden has nothing to wipe where its predecessor's process wrote no file.
    if (process == nullptr && term_of(lease.terms.incarnation) < seat.term() &&
        room.disk().files.names().empty())
      continue;
    if (lease.terms.incarnation <= newest_.at({seat.seat(), lease.terms.role}))
      return fmt::format("{} is not replaced and wiped", name_of(lease));
    if (process != nullptr && process->door() != nullptr && process->door()->report().serving) ++doors;
    if (process != nullptr && process->vault() != nullptr) has_vault = true;
  }
  const WardenSettings& settings = seat.settings();
  if (!seat.is_voting()) return fmt::format("seat {} has no replica that votes", seat.seat());
  if (doors < settings.doors) return fmt::format("seat {} lacks a door", seat.seat());
  if (!has_vault) return fmt::format("seat {} lacks a vault", seat.seat());
  return std::nullopt;
}

}  // namespace keelhold::sim
