#include "warden/vault_keeper.hpp"

#include <numeric>

namespace keelhold {

VaultKeeper::VaultKeeper(const Cluster& cluster, const WardenSettings& settings, Runtime& runtime,
                         WardenState& state, Pool& pool, RosterWatch& watch)
    : DisklessKeeper(cluster, settings, runtime, state, pool, watch) {
  std::vector<std::vector<HostId>> hosts_by_store;
  for (HostId host = 0; host < static_cast<HostId>(settings.hosts.size()); ++host) {
    if (settings.hosts[host].role != Role::vault) continue;
    if (hosts_by_store.empty() || !settings.shared_store) hosts_by_store.emplace_back();
    hosts_by_store.back().push_back(host);
  }
  const DisklessKeeper& parts = *this;
  for (std::vector<HostId>& hosts : hosts_by_store) stores_.emplace_back(parts, std::move(hosts));
}

void VaultKeeper::decide() {
  std::erase_if(state_.vault.bays, [&](const Disk& bay) { return pool_.condition(bay) == Condition::wiped; });
  // That ends whatever runs there. An agent deletes no file in a vault's bay.
  for (const Place place : leftovers(Role::vault))
    pool_.wipe(state_.vault.bays.emplace_back(Disk{.place = place}));
  for (Disk& bay : state_.vault.bays) {
    if (bay.is_ordered_to<Wipe>()) pool_.wipe(bay);
  }
  note_suspects();
  std::vector<std::size_t> served = stores_to_serve();
  for (std::size_t store = 0; store < stores_.size(); ++store) {
    if (std::ranges::count(served, store) == 0) stores_[store].stop();
  }
  // A store whose successors keep failing must not use up the others' turns.
  std::ranges::sort(served, {}, [&](std::size_t store) { return std::pair(stores_[store].failures(), store); });
  for (const std::size_t store : served) {
    std::size_t vaults = 0;  // that run, or are about to
    for (const std::size_t one : served) vaults += std::max<std::size_t>(stores_[one].processes().size(), 1);
    stores_[store].keep_running(vaults < max_vaults);
  }
}

// A store that is left out may have what the others have lost. But no vault's word starts a new store.
std::vector<std::size_t> VaultKeeper::stores_to_serve() const {
  const auto merit = [&](std::size_t index) {
    const StoreKeeper& store = stores_[index];
    const StoreReport report = store.agents_report();
    const bool has_lost_part = store.last_report() && !store.last_report()->lost.empty();
    return std::tuple(report.contents != StoreContents::none && report.trouble.empty(),
                      report.contents >= StoreContents::partial, !has_lost_part, report.contents,
                      !store.processes().empty(), stores_.size() - index);
  };
  std::vector<std::size_t> best(stores_.size());
  std::iota(best.begin(), best.end(), 0);
  if (best.size() <= max_served_stores) return best;
  std::ranges::sort(best, std::greater{}, merit);
  best.resize(max_served_stores);
  return best;
}

// They are saved, or a restart would end an alarm with nothing repaired. Every new vault checks them all.
void VaultKeeper::note_suspects() {
  std::vector<NodeId> suspects;
  const auto add = [&](const std::vector<NodeId>& more) {
    for (const NodeId node : more) {
      if (suspects.size() < 2 * VaultReport::max_listed && std::ranges::count(suspects, node) == 0)
        suspects.push_back(node);
    }
  };
  bool are_all_counted = true;
  for (const std::size_t store : stores_to_serve()) {
    const std::optional<VaultReport>& report = stores_[store].last_report();
    are_all_counted = are_all_counted && report && report->census == Census::complete;
    if (!report) continue;
    add(report->lost);
    add(report->damaged);
  }
  if (!are_all_counted) add(state_.vault.suspects);
  state_.vault.suspects = std::move(suspects);
}

SegmentNumber VaultKeeper::confirmed_below() const {
  SegmentNumber end = 0;
  for (const StoreKeeper& store : stores_) end = std::max(end, store.confirmed_below());
  return end;
}

bool VaultKeeper::is_refilling() const {
  return stores_.size() > 1 && std::ranges::none_of(stores_, [&](const StoreKeeper& store) {
           return store.is_filled() && (store.is_served() || !is_served());
         });
}

void VaultKeeper::observe() {
  for (StoreKeeper& store : stores_) store.observe();
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    const AgentReport* report = pool_.report(host);
    if (report == nullptr || settings_.hosts[host].role != Role::vault || report->store.trouble.empty()) {
      store_troubled_since_.erase(host);
    } else {
      store_troubled_since_.try_emplace(host, runtime_.now());
    }
  }
}

void VaultKeeper::describe(WardenStatus& status) const {
  for (const std::size_t store : stores_to_serve()) stores_[store].describe(is_served(), status);
  for (const Disk& bay : state_.vault.bays) {
    if (bay.is_ordered_to<Wipe>() && pool_.condition(bay) == Condition::stopped)
      status.alarms.push_back({"wipe_delayed", fmt::format("{} fails to free a vault's bay",
                                                           settings_.hosts[bay.place.host].name)});
  }
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    const AgentReport* report = pool_.report(host);
    if (report == nullptr || settings_.hosts[host].role != Role::vault) continue;
    const std::string& name = settings_.hosts[host].name;
    if (const auto since = store_troubled_since_.find(host);
        since != store_troubled_since_.end() && runtime_.now() > since->second + vault_recovery_time) {
      status.alarms.push_back(
          {"store_failing", fmt::format("the store of seat {} on {}: {}", settings_.seat, name, report->store.trouble)});
    }
    if (report->store.has_files_in_bays)
      status.alarms.push_back({"unknown_disk", "a bay holds files of unknown origin on " + name});
  }
}

}  // namespace keelhold
