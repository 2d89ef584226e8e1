#include "warden/door_keeper.hpp"

namespace keelhold {
namespace {

// For a door to serve while the cluster does, before its host is suspected.
constexpr Duration serve_timeout = 15s;
// A door that lasted this long did not fail because of how it started.
constexpr Duration stable_run = 10s;
// Longer than it takes to replace a door that has crashed.
constexpr Duration alarm_delay = 5s;
// Before a door is moved back to an address in the genesis file, and between such attempts.
constexpr Duration hidden_patience = 1s;
constexpr Duration return_gap = 30s;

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
  return !bay.disk.is_ordered_to<Wipe>() && serves(bay) && is_in_genesis(bay.disk.place);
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
  if (!watch_.can_commit() || (!processes.empty() && serves(*processes.back()))) health.served = now;
  health.served = std::min(health.served, now);
  health.started = std::min(health.started, now);

  for (DoorBay* bay : processes) {
    const bool is_newest = bay == processes.back();
    const std::optional<std::string> fault = fault_of(*bay, is_newest);
    if (!fault) continue;
    runtime_.warn("giving up on incarnation {} of door {}: {}", bay->disk.incarnation, door, *fault);
    if (is_newest) {
      health.failures = health.served < bay->disk.created + stable_run ? health.failures + 1 : 0;
      if (pool_.condition(bay->disk) == Condition::running) failed_to_serve_[bay->disk.place.host] = now;
      health.trouble = *fault;
      std::erase(health.failed_on, bay->disk.place.host);
      health.failed_on.insert(health.failed_on.begin(), bay->disk.place.host);
      health.served = now;
    }
    pool_.wipe(bay->disk);
  }

  processes = processes_of(door);
  if (processes.size() > 1) return retire(*processes.front(), *processes.back());
  // Its successor was lost while it drained, so it takes its gateways back.
  if (!processes.empty()) processes.front()->drain_ends.reset();
  const bool may_retry = health.failures == 0 || now >= health.started + retry_delay(health.failures - 1);
  if (!may_retry) return;
  if (processes.empty() || is_due(*processes.front())) return start(door);
  const std::optional<HostId> home = host_to_return_to();
  if (!home) return;
  last_return_ = now;
  std::erase(health.failed_on, *home);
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
    if (const auto place = pool_.free_place(host, Role::door); place && is_in_genesis(*place)) return host;
  }
  return {};
}

std::optional<std::string> DoorKeeper::fault_of(const DoorBay& bay, bool is_newest) const {
  const Condition condition = pool_.condition(bay.disk);
  // A door on a silent host may well be serving, so it is kept until another does: see is_due().
  const bool is_successor = processes_of(bay.door).front() != &bay;
  if (is_lost(condition) ||
      (condition == Condition::unreachable && (is_successor || pool_.lease_has_ended(bay.disk))))
    return pool_.trouble(bay.disk);
  if (is_newest && condition != Condition::unreachable &&
      runtime_.now() > health_[bay.door].served + serve_timeout)
    return "it does not serve";
  return {};
}

// The predecessor is given time, and is never asked whether that was enough.
void DoorKeeper::retire(DoorBay& old, const DoorBay& successor) {
  const Time now = runtime_.now();
  if (!old.drain_ends && serves(successor)) old.drain_ends = now + schedule_.drain();
  if (now < old.drain_ends.value_or(never)) return;
  runtime_.info("incarnation {} of door {} has replaced {}", successor.disk.incarnation, old.door,
                old.disk.incarnation);
  pool_.wipe(old.disk);
  ++state_.doors.rebuilds;
  health_[old.door].failures = 0;
  health_[old.door].failed_on.clear();
}

bool DoorKeeper::is_due(const DoorBay& bay) const {
  const Disk& disk = bay.disk;
  if (pool_.condition(disk) == Condition::unreachable) return true;
  if (!disk.grant) return false;
  // The lease ends before the turn only if the schedule has changed since it was signed.
  const Time turn = std::min(schedule_.door_turn_after(bay.door, disk.created),
                             disk.grant->lease.terms.expires - schedule_.slack() / 2);
  return runtime_.now() >= turn || disk.incarnation <= state_.doors.due_up_to;
}

void DoorKeeper::start(u16 door) {
  const std::optional<Place> place = fresh_place(door);
  if (!place) return;
  // The last door that new gateways find waits for such a bay, if one is about to be freed.
  const auto stays_found = [&](const DoorBay& bay) { return is_found(bay) && !bay.drain_ends; };
  const auto is_own = [&](const DoorBay& bay) { return bay.door == door && stays_found(bay); };
  const auto is_being_freed = [&](const DoorBay& bay) {
    return is_in_genesis(bay.disk.place) &&
           (bay.disk.is_ordered_to<Wipe>() ? pool_.condition(bay.disk) == Condition::changing
                                           : bay.drain_ends.has_value());
  };
  const std::vector<DoorBay>& bays = state_.doors.bays;
  if (!is_in_genesis(*place) && std::ranges::count_if(bays, stays_found) == 1 &&
      std::ranges::any_of(bays, is_own) && std::ranges::any_of(bays, is_being_freed))
    return;
  Health& health = health_[door];
  const Processes running = processes_of(door);
  const std::string shunned = running.empty() ? health.last_variant : running.front()->disk.variant;
  health.last_variant =
      pool_.variant_after(place->host, health.failures > 0 ? health.last_variant : shunned, shunned);
  health.started = health.served = runtime_.now();

  Incarnation& last = state_.doors.last_incarnation;
  last = std::max(last, start_of_term(state_.term)) + 1;
  pool_.start(state_.doors.bays.emplace_back(DoorBay{{last, *place}, door}).disk, health.last_variant);
  runtime_.info("starting incarnation {} of door {}: {} on {}", last, door, health.last_variant,
                settings_.hosts[place->host].name);
}

// Where this door has not failed, or did longest ago; then where the seat keeps a door at an address in the
// genesis file; then not beside its predecessor; then on the host with the fewest doors.
std::optional<Place> DoorKeeper::fresh_place(u16 door) const {
  std::optional<Place> best;
  std::tuple<std::ptrdiff_t, bool, bool, std::ptrdiff_t> best_rank;
  const bool another_is_found = std::ranges::any_of(state_.doors.bays, [&](const DoorBay& bay) {
    return bay.door != door && is_found(bay) && processes_of(bay.door).back() == &bay;
  });
  const std::vector<HostId>& failed_on = health_[door].failed_on;
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    const std::optional<Place> place = pool_.free_place(host, Role::door);
    if (!place) continue;
    const auto is_here = [&](const DoorBay& bay) {
      return bay.disk.place.host == host && !bay.disk.is_ordered_to<Wipe>();
    };
    const auto is_predecessor = [&](const DoorBay& bay) { return is_here(bay) && bay.door == door; };
    const std::tuple rank(failed_on.end() - std::ranges::find(failed_on, host),
                          !another_is_found && !is_in_genesis(*place),
                          std::ranges::any_of(state_.doors.bays, is_predecessor),
                          std::ranges::count_if(state_.doors.bays, is_here));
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
    status.alarms.push_back({"doors_hidden", "no door serves at an address in the genesis file"});
  for (u16 door = 0; door < settings_.doors; ++door) {
    const Processes processes = processes_of(door);
    const auto alarm = [&](const char* name, std::string_view detail) {
      status.alarms.push_back({name, fmt::format("door {}: {}", door, detail)});
    };
    const Health& health = health_[door];
    if (now > last_in_service_[door] + alarm_delay)
      alarm("door_down", processes.empty() && !health.trouble.empty() ? health.trouble : "it does not serve");
    if (processes.empty() || !processes.front()->disk.grant) continue;
    if (now > processes.front()->disk.grant->lease.terms.expires - schedule_.slack() / 4)
      alarm("door_rebuild_late",
            processes.size() > 1 ? "its successor does not serve" : "it has no successor");
  }
}

}  // namespace keelhold
