#include "warden/door_keeper.hpp"

namespace keelhold {
namespace {

// Longer than it takes to replace a door that has crashed.
constexpr Duration alarm_delay = 5s;
// Before a door is moved to a published address, and between such attempts.
constexpr Duration hidden_patience = 1s;
constexpr Duration return_gap = 30s;
// For the bay of a failed successor to be wiped.
constexpr Duration wipe_patience = 5s;

// Replicas refuse a door that is older than one they have known, and a state from a snapshot has forgotten
// the newest. Only its count of replicas is put right, by the roster. So doors leap to more than that many
// replicas can have seen.
void outrank_forgotten_doors(WardenState& state) {
  constexpr u64 doors_per_replica = 32;
  const Incarnation start = start_of_term(state.term);
  const u64 replicas = std::max(state.last_incarnation, start).value - start.value;
  const Incarnation bound{start.value + std::min(replicas * doors_per_replica, incarnations_per_term / 2)};
  state.doors.last_incarnation = std::max(state.doors.last_incarnation, bound);
}

}  // namespace

void DoorKeeper::decide() {
  std::vector<DoorBay>& bays = state_.doors.bays;
  std::erase_if(bays, [&](const DoorBay& bay) { return pool_.condition(bay.disk) == Condition::wiped; });
  wipe_leftovers();
  for (u16 door = 0; door < settings_.doors; ++door) tend(door);
  for (DoorBay& bay : bays) {
    if (bay.disk.is_ordered_to<Wipe>() || bay.door >= settings_.doors) pool_.wipe(bay.disk);
    pool_.grant(bay.disk, Role::door);
  }
}

DoorKeeper::Processes DoorKeeper::processes_of(u16 door) const {
  Processes processes;
  for (DoorBay& bay : state_.doors.bays) {
    if (bay.door == door && !bay.disk.is_ordered_to<Wipe>()) processes.push_back(&bay);
  }
  return processes;
}

bool DoorKeeper::serves(const DoorBay& bay) const {
  const DoorReport* report = pool_.door_report(bay.disk);
  return report != nullptr && report->serving;
}

// By a gateway that knows no lease.
bool DoorKeeper::is_found(const DoorBay& bay) const {
  return !bay.disk.is_ordered_to<Wipe>() && serves(bay) && is_published(bay.disk.place);
}

// Such as an earlier warden's doors leave. Nothing on a door host is worth keeping.
void DoorKeeper::wipe_leftovers() {
  for (const Place place : leftovers(Role::door))
    pool_.wipe(state_.doors.bays.emplace_back(DoorBay{{.place = place}}).disk);
}

void DoorKeeper::tend(u16 door) {
  const Time now = runtime_.now();
  Health& health = health_[door];
  Processes processes = processes_of(door);
  std::vector<Disk*> disks;
  for (DoorBay* bay : processes) disks.push_back(&bay->disk);
  const bool newest_serves = !processes.empty() && serves(*processes.back());
  if (const auto failed = drop_failed(fmt::format("door {}", door), disks, newest_serves, health)) {
    if (failed->was_running) {
      failed_to_serve_[failed->host] = now;
      outrank_forgotten_doors(state_);
    }
    std::erase(failed_on_[door], failed->host);
    failed_on_[door].insert(failed_on_[door].begin(), failed->host);
    last_failure_[door] = now;
  }

  processes = processes_of(door);
  if (processes.size() > 1) return retire(*processes.front(), *processes.back());
  // Its successor was lost while it drained, so it takes its gateways back.
  if (!processes.empty()) processes.front()->drain_ends.reset();
  if (!may_retry(health)) return;
  if (processes.empty() || is_due(*processes.front())) return start(door);
  const std::optional<HostId> home = host_to_return_to();
  if (!home) return;
  last_return_ = now;
  std::erase(failed_on_[door], *home);
  start(door);
}

// A crash or a power cut moves doors off their hosts. Until one is back, no new gateway finds this seat.
std::optional<HostId> DoorKeeper::host_to_return_to() const {
  const Time now = runtime_.now();
  if (now < last_unhidden_ + hidden_patience || now < last_return_ + return_gap) return {};
  // A door that is missing, or on the move, needs the room more.
  for (u16 door = 0; door < settings_.doors; ++door) {
    if (processes_of(door).size() != 1) return {};
  }
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    if (now < failed_to_serve_[host] + return_gap) continue;
    if (const auto place = pool_.free_place(host, Role::door); place && is_published(*place)) return host;
  }
  return {};
}

// A door that lies about its callers gains a few seconds, within its lease.
Duration DoorKeeper::drain_for(const Disk& door) const {
  const DoorReport* report = pool_.door_report(door);
  if (report == nullptr || !door.grant) return schedule_.drain();
  return schedule_.door_drain(report->callers, door.grant->lease.terms.expires - runtime_.now());
}

// The predecessor is given time, and is never asked whether that was enough.
void DoorKeeper::retire(DoorBay& old, const DoorBay& successor) {
  const Time now = runtime_.now();
  if (!old.drain_ends && serves(successor)) old.drain_ends = now + drain_for(old.disk);
  if (now < old.drain_ends.value_or(never)) return;
  runtime_.info("incarnation {} of door {} has replaced {}", successor.disk.incarnation, old.door,
                old.disk.incarnation);
  pool_.wipe(old.disk);
  ++state_.doors.rebuilds;
  health_[old.door].failures = 0;
  failed_on_[old.door].clear();
}

bool DoorKeeper::is_due(const DoorBay& bay) const {
  const Disk& disk = bay.disk;
  return DisklessKeeper::is_due(disk, schedule_.door_turn_after(bay.door, disk.created)) ||
         (disk.grant && disk.incarnation <= state_.doors.due_up_to);
}

// While the door serves, one failure does not cost its successor the fresh host.
bool DoorKeeper::insists_on_moving(u16 door) const {
  const Processes running = processes_of(door);
  return !running.empty() && serves(*running.front()) && health_[door].failures <= 1;
}

bool DoorKeeper::awaits_room_elsewhere(u16 door, Place place) const {
  if (!insists_on_moving(door) || place.host != processes_of(door).front()->disk.place.host) return false;
  // An operator's `rebuild` does not wait.
  const Disk& serving = processes_of(door).front()->disk;
  if (serving.incarnation > state_.doors.due_up_to &&
      awaits_silent_host(serving, schedule_.door_turn_after(door, serving.created), place))
    return true;
  return std::chrono::abs(runtime_.now() - last_failure_[door]) < wipe_patience &&
         std::ranges::any_of(state_.doors.bays, [&](const DoorBay& bay) {
           return bay.disk.place.host != place.host && bay.disk.is_ordered_to<Wipe>() &&
                  pool_.condition(bay.disk) == Condition::changing;
         });
}

void DoorKeeper::start(u16 door) {
  const std::optional<Place> place = fresh_place(door);
  if (!place || awaits_room_elsewhere(door, *place)) return;
  // The last door that new gateways find waits for such a bay, if one is about to be freed.
  const auto stays_found = [&](const DoorBay& bay) { return is_found(bay) && !bay.drain_ends; };
  const auto is_own = [&](const DoorBay& bay) { return bay.door == door && stays_found(bay); };
  const auto is_being_freed = [&](const DoorBay& bay) {
    return is_published(bay.disk.place) &&
           (bay.disk.is_ordered_to<Wipe>() ? pool_.condition(bay.disk) == Condition::changing
                                           : bay.drain_ends.has_value());
  };
  const std::vector<DoorBay>& bays = state_.doors.bays;
  if (!is_published(*place) && std::ranges::count_if(bays, stays_found) == 1 &&
      std::ranges::any_of(bays, is_own) && std::ranges::any_of(bays, is_being_freed))
    return;
  const Processes running = processes_of(door);
  const std::string variant = running.empty() ? "" : running.front()->disk.variant;
  start_successor(fmt::format("door {}", door),
                  state_.doors.bays.emplace_back(DoorBay{{.place = *place}, door}).disk, variant,
                  state_.doors.last_incarnation, health_[door]);
}

// Where this door has not failed, or did longest ago; then at a published address, which without a list of
// addresses only one door needs; then not beside its predecessor; then on a new machine; then on the host
// with the fewest doors; then on the oldest, so that none stays for ever. While it insists on moving,
// failures only decide between hosts that are alike in the next two.
std::optional<Place> DoorKeeper::fresh_place(u16 door) const {
  std::optional<Place> best;
  std::tuple<std::ptrdiff_t, bool, bool, std::ptrdiff_t, bool, std::ptrdiff_t, std::optional<Time>> best_rank;
  const bool may_hide =
      pool_.listed() == nullptr && std::ranges::any_of(state_.doors.bays, [&](const DoorBay& bay) {
        return bay.door != door && is_found(bay) && processes_of(bay.door).back() == &bay;
      });
  const std::vector<HostId>& failed_on = failed_on_[door];
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    const std::optional<Place> place = pool_.free_place(host, Role::door);
    if (!place) continue;
    const auto is_here = [&](const DoorBay& bay) {
      return bay.disk.place.host == host && !bay.disk.is_ordered_to<Wipe>();
    };
    const auto is_predecessor = [&](const DoorBay& bay) { return is_here(bay) && bay.door == door; };
    const std::ptrdiff_t failed_lately = failed_on.end() - std::ranges::find(failed_on, host);
    const std::tuple rank(insists_on_moving(door) ? 0 : failed_lately, !may_hide && !is_published(*place),
                          std::ranges::any_of(state_.doors.bays, is_predecessor), failed_lately,
                          pool_.is_stale(host), std::ranges::count_if(state_.doors.bays, is_here),
                          pool_.made(host));
    if (best && rank >= best_rank) continue;
    best = place;
    best_rank = rank;
  }
  return best;
}

void DoorKeeper::send_drains(WardenLinks& links) {
  for (u16 door = 0; door < settings_.doors; ++door) {
    const Processes processes = processes_of(door);
    if (processes.empty()) continue;
    const DoorBay& oldest = *processes.front();
    const std::optional<Grant>& newest = processes.back()->disk.grant;
    pool_.send_drain(oldest.disk, oldest.drain_ends, links,
                     oldest.drain_ends && newest ? std::optional(newest->lease) : std::nullopt);
  }
}

void DoorKeeper::observe() {
  const Time now = runtime_.now();
  for (u16 door = 0; door < settings_.doors; ++door) {
    if (std::ranges::any_of(processes_of(door), [&](const DoorBay* bay) { return serves(*bay); }))
      last_in_service_[door] = now;
  }
  const std::vector<DoorBay>& bays = state_.doors.bays;
  const bool is_hidden = std::ranges::any_of(bays, [&](const DoorBay& bay) { return serves(bay); }) &&
                         std::ranges::none_of(bays, [&](const DoorBay& bay) { return is_found(bay); });
  if (!is_hidden) last_unhidden_ = now;
}

void DoorKeeper::describe(WardenStatus& status) const {
  const Time now = runtime_.now();
  if (now > last_unhidden_ + alarm_delay)
    status.alarms.push_back({"doors_hidden", pool_.listed() != nullptr
                                                 ? "no door serves at an address in the list of addresses"
                                                 : "no door serves at an address in the genesis file"});
  for (u16 door = 0; door < settings_.doors; ++door) {
    const Processes processes = processes_of(door);
    const auto alarm = [&](AlarmName name, std::string_view detail) {
      status.alarms.push_back({name, fmt::format("door {}: {}", door, detail)});
    };
    const Health& health = health_[door];
    if (now > last_in_service_[door] + alarm_delay)
      alarm("door_down", processes.empty() && !health.trouble.empty() ? health.trouble : "it does not serve");
    if (processes.empty()) continue;
    if (const auto late = lateness(processes.front()->disk, processes.size()))
      alarm("door_rebuild_late", *late);
  }
}

}  // namespace keelhold
