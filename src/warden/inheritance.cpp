#include "warden/inheritance.hpp"

namespace keelhold {
namespace {

// For a silent host to answer, or a wipe to end, before a stray is given up to make room.
constexpr Duration make_room_delay = 5s;
// For the other seats to seat a new replica by themselves, which leaves the seat whole sooner.
constexpr Duration resume_delay = 10s;

// A caller of the roll that awaits no seat would vote in the next view, with nothing from any other disk.
bool could_vote(const ReplicaReport& report) {
  const std::optional<RollCallReport>& call = report.disk.roll_call.value;
  return report.phase == ReplicaPhase::voting || (call && !call->names_a_seat() && call->waited > make_room_delay);
}

}  // namespace

void Inheritance::decide(const ReplicaKeeper& replicas, const VaultKeeper& vault) {
  const bool has_stopped =
      !watch_.others_can_commit() && runtime_.now() > watch_.advanced_at() + resume_delay;
  if (!watch_.header() && (!has_stopped || state_.inherited.empty())) return;
  std::erase_if(state_.unsurveyed, [&](HostId host) { return survey(host); });
  std::erase_if(state_.strays, [&](const Disk& disk) { return is_gone(disk); });
  adopt_strays();
  if (term_of(state_.seated) == state_.term && are_predecessors_outlived()) state_.inherited.clear();
  for (Disk& disk : state_.strays) resume_if_inherited(disk, has_stopped);
  for (Disk& disk : state_.strays) {
    if (disk.is_ordered_to<Wipe>() || is_whole_without_them()) pool_.wipe(disk);
  }
  if (state_.strays.empty() || !watch_.header() || !replicas.lacks_host()) {
    lacks_host_since_.reset();
  } else if (!lacks_host_since_) {
    lacks_host_since_ = runtime_.now();
  } else if (runtime_.now() > *lacks_host_since_ + make_room_delay) {
    make_room(vault);
  }
  // The replica holds what too few vaults do. That it votes also shows that the header is no older than the
  // takeover.
  if (state_.term > 0 && !state_.has_regained_history)
    state_.has_regained_history = is_whole_without_them() && vault.holds_all();
}

void Inheritance::adopt_strays() {
  for (const Place place : state_.own_bays) {
    // The configuration may have lost a bay that was empty.
    if (place.host >= settings_.hosts.size() || place.bay >= settings_.hosts[place.host].bays) continue;
    if (settings_.hosts[place.host].role != Role::replica) continue;
    const AgentReport* report = pool_.report(place.host);
    const auto is_filled = [&](const BayReport& bay) {
      return bay.bay == place.bay && !bay.empty && !bay.busy;
    };
    if (report == nullptr || std::ranges::none_of(report->bays, is_filled) || pool_.is_used(place)) continue;
    runtime_.info("keeping the stray disk in bay {} of {}", place.bay, settings_.hosts[place.host].name);
    state_.strays.push_back({.place = place, .created = runtime_.now()});
    read_after_strays_.reset();
  }
}

// Once resumed it is kept alive, since it may be the only honest replica that has its own handover.
void Inheritance::resume_if_inherited(Disk& stray, bool has_stopped) {
  const auto inherited = std::ranges::find(state_.inherited, stray.place, &InheritedDisk::place);
  if (inherited == state_.inherited.end() || stray.is_ordered_to<Wipe>()) return pool_.kill(stray);
  if (!stray.leased) {
    if (!has_stopped) return;
    stray.incarnation = inherited->incarnation;
    stray.leased = true;
    stray.first_leased = runtime_.now();
    stray.least_lease = schedule_.lease();  // nothing says how long it takes to read
  }
  if (is_lost(pool_.condition(stray)) && pool_.restart(stray)) {
    ++state_.resumes;
    runtime_.warn("the cluster has stopped: resuming the last warden's incarnation {}", stray.incarnation);
  }
  pool_.grant(stray, Role::replica);
  state_.inherited_leases_end = std::max(state_.inherited_leases_end, stray.leased_until);
}

void Inheritance::make_room(const VaultKeeper& vault) {
  const auto stray = std::ranges::find_if(state_.strays, [&](const Disk& disk) {
    return !disk.is_ordered_to<Wipe>() && pool_.report(disk.place.host) != nullptr;
  });
  if (stray == state_.strays.end() || state_.vacancy > state_.seated) return;
  const ReplicaReport* incumbent = incumbents_report();
  // In either case the seat's own disk is none of the strays.
  if (state_.seated == state_.vacancy || (incumbent != nullptr && could_vote(*incumbent))) {
    if (!are_predecessors_outlived() || !has_vault_all_of_theirs(vault)) return;
    runtime_.warn("no host is free: wiping the stray disk on {}", settings_.hosts[stray->place.host].name);
    lacks_host_since_.reset();
    return wipe_on_vaults_word(*stray);
  }
  // A seat that might yet vote is not given up, or several could be left empty at once.
  const bool never_votes = state_.replica(state_.seated) == nullptr ||
                           (incumbent != nullptr && incumbent->phase == ReplicaPhase::unfit);
  if (!never_votes || !watch_.others_can_commit()) return;
  state_.vacancy = ++state_.last_incarnation;
  runtime_.warn("no host is free: handing the seat to incarnation {}, which has no disk", state_.vacancy);
}

// Wiped, or moved aside by an operator.
bool Inheritance::is_gone(const Disk& disk) const {
  if (disk.is_ordered_to<Wipe>()) return pool_.condition(disk) == Condition::wiped;
  const AgentReport* report = pool_.report(disk.place.host);
  return report != nullptr && std::ranges::all_of(report->bays, [&](const BayReport& bay) {
           return bay.bay != disk.place.bay || bay.empty;
         });
}

// False until the host has ended all that the last warden started.
bool Inheritance::survey(HostId host) {
  const AgentReport* report = pool_.report(host);
  if (report == nullptr || std::ranges::any_of(report->bays, &BayReport::busy)) return false;
  const PoolHost& machine = settings_.hosts[host];
  for (Bay bay = 0; machine.role == Role::replica && bay < machine.bays; ++bay)
    state_.note_own_bay({host, bay});
  return true;
}

const ReplicaReport* Inheritance::incumbents_report() const {
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  return incumbent != nullptr ? pool_.replica_report(incumbent->disk) : nullptr;
}

bool Inheritance::are_predecessors_outlived() const {
  return watch_.is_outlived(state_.seated - 1);
}

// As for any predecessor: 2f + 1 seats have the handover on disk, and so has the heir its state and segments.
bool Inheritance::is_whole_without_them() const {
  const ReplicaReport* report = incumbents_report();
  return report != nullptr && report->phase == ReplicaPhase::voting && report->archive.holds_the_rest &&
         are_predecessors_outlived();
}

// Whatever segments the strays have were sealed before they were found, so a later read covers them.
bool Inheritance::has_vault_all_of_theirs(const VaultKeeper& vault) {
  if (!read_after_strays_) read_after_strays_ = watch_.read_ledger();
  return watch_.has_read(*read_after_strays_) && vault.holds_all();
}

void Inheritance::describe(WardenStatus& status) const {
  for (const Disk& disk : state_.strays) {
    if (runtime_.now() < disk.created + schedule_.slack()) continue;
    status.alarms.push_back({"wipe_delayed", fmt::format("a stray disk on {} is still kept",
                                                         settings_.hosts[disk.place.host].name)});
  }
}

}  // namespace keelhold
