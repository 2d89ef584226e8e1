#include "warden/inheritance.hpp"

#include <set>

namespace keelhold {

void Inheritance::decide() {
  if (!watch_.header()) return;
  std::erase_if(state_.unsurveyed, [&](HostId host) { return survey(host); });
  std::erase_if(state_.inherited, [&](const Disk& disk) { return is_gone(disk); });
  for (Disk& disk : state_.inherited) {
    if (disk.is_ordered_to<Wipe>() || is_whole_without_them()) pool_.wipe(disk);
  }
}

// Wiped, or moved aside by an operator because the last warden left no host free.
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
  const u64 last_shard = watch_.sealed() / settings_.shard_segments;
  // A copy that is beyond the journal is either junk or a sign that the header is old. A read tells which.
  const auto is_beyond = [&](const BayReport& bay) {
    return !bay.empty && bay.segment && *bay.segment / settings_.shard_segments > last_shard;
  };
  if (machine.role == Role::vault && std::ranges::any_of(report->bays, is_beyond)) {
    if (!reads_.contains(host)) reads_[host] = watch_.read_ledger();
    if (!watch_.has_read(reads_[host])) return false;
  }
  std::set<Bay> seen;
  for (const BayReport& bay : report->bays) {
    if (bay.empty || bay.bay >= machine.bays || !seen.insert(bay.bay).second) continue;
    const Place place{host, bay.bay};
    if (machine.role == Role::replica) {
      runtime_.info("keeping the last warden's disk on {}", machine.name);
      state_.inherited.push_back({.place = place, .created = runtime_.now()});
    } else if (bay.segment && !is_beyond(bay)) {
      const auto shard = static_cast<u32>(*bay.segment / settings_.shard_segments);
      runtime_.info("taking over a copy of shard {} on {}", shard, machine.name);
      state_.shards.push_back({{++state_.last_shard_incarnation, place}, shard});
    }
  }
  return true;
}

// As for any predecessor: 2f + 1 seats have the handover on disk, and so has the heir its state and segments.
bool Inheritance::is_whole_without_them() const {
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  const ReplicaReport* report = incumbent != nullptr ? pool_.replica_report(incumbent->disk) : nullptr;
  return report != nullptr && report->phase == ReplicaPhase::voting && report->archive.holds_the_rest &&
         watch_.is_outlived(start_of_term(state_.term));
}

void Inheritance::describe(WardenStatus& status) const {
  for (const Disk& disk : state_.inherited) {
    if (runtime_.now() < disk.created + schedule_.slack()) continue;
    status.alarms.push_back({"wipe_delayed", fmt::format("the last warden's disk on {} is still kept",
                                                         settings_.hosts[disk.place.host].name)});
  }
}

}  // namespace keelhold
