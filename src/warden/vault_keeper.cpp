#include "warden/vault_keeper.hpp"

#include <fmt/ranges.h>

namespace keelhold {
namespace {

// For a vault to serve while the cluster does, before it is given up.
constexpr Duration time_to_serve = 15s;
// Longer than it takes to replace a vault that has crashed, or to try a write again.
constexpr Duration time_to_recover = 5s;
// A vault that leaves a store behind must copy all of history, so it waits out a reboot.
constexpr Duration silence_before_moving = 5min;
constexpr SegmentNumber segments_in_flight = 2;

std::string list_of(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeId node : nodes) names.push_back(to_string(node));
  return fmt::format("{}{}", fmt::join(names, ", "),
                     nodes.size() >= VaultReport::max_listed ? ", and perhaps more" : "");
}

}  // namespace

void VaultKeeper::decide() {
  std::erase_if(state_.vault.bays, [&](const Disk& bay) { return pool_.condition(bay) == Condition::wiped; });
  // A vault writes nothing in its bay, so whatever is there is junk.
  for (const Place place : leftovers(Role::vault))
    pool_.wipe(state_.vault.bays.emplace_back(Disk{.place = place}));
  drop_failed();
  const std::vector<Disk*> running = processes();
  if (running.size() > 1 && serves(*running.back())) {
    runtime_.info("incarnation {} of the vault has replaced {}", running.back()->incarnation,
                  running.front()->incarnation);
    pool_.wipe(*running.front());
    ++state_.vault.rebuilds;
    failures_ = 0;
  } else if (running.empty() || (running.size() == 1 && is_due(*running.front()))) {
    if (failures_ == 0 || runtime_.now() >= last_start_ + retry_delay(failures_ - 1)) start();
  }
  Grant duties{.vault = {settings_.scrub_bytes_per_second, settings_.period}};
  if (last_report_) {
    duties.vault.recheck = last_report_->lost;
    std::ranges::copy(last_report_->damaged, std::back_inserter(duties.vault.recheck));
  }
  for (Disk& bay : state_.vault.bays) {
    if (bay.is_ordered_to<Wipe>()) pool_.wipe(bay);
    pool_.grant(bay, Role::vault, duties);
  }
}

std::vector<Disk*> VaultKeeper::processes() const {
  std::vector<Disk*> kept;
  for (Disk& bay : state_.vault.bays) {
    if (!bay.is_ordered_to<Wipe>()) kept.push_back(&bay);
  }
  return kept;
}

std::vector<const VaultReport*> VaultKeeper::reports() const {
  std::vector<const VaultReport*> all;
  for (const Disk* bay : processes()) {
    if (serves(*bay)) all.push_back(pool_.vault_report(*bay));
  }
  return all;
}

bool VaultKeeper::serves(const Disk& bay) const {
  const VaultReport* report = pool_.vault_report(bay);
  return report != nullptr && report->serving;
}

bool VaultKeeper::has_hosts() const {
  return std::ranges::count(settings_.hosts, Role::vault, &PoolHost::role) > 0;
}

SegmentNumber VaultKeeper::confirmed_below() const {
  SegmentNumber end = 0;
  for (const VaultReport* report : reports()) end = std::max(end, report->confirmed_below);
  return end;
}

void VaultKeeper::drop_failed() {
  const Time now = runtime_.now();
  const std::vector<Disk*> running = processes();
  if (!watch_.can_commit() || (!running.empty() && serves(*running.back()))) last_hope_ = now;
  last_hope_ = std::min(last_hope_, now);
  last_start_ = std::min(last_start_, now);
  for (Disk* bay : running) {
    const std::optional<std::string> fault = fault_of(*bay);
    if (!fault) continue;
    runtime_.warn("giving up on incarnation {} of the vault: {}", bay->incarnation, *fault);
    if (bay == running.back()) {
      failures_ = last_hope_ < bay->created + Pool::stable_run ? failures_ + 1 : 0;
      trouble_ = *fault;
      last_hope_ = now;
    }
    pool_.wipe(*bay);
  }
}

std::optional<std::string> VaultKeeper::fault_of(const Disk& bay) const {
  const std::vector<Disk*> running = processes();
  const Condition condition = pool_.condition(bay);
  if (is_lost(condition)) return pool_.trouble(bay);
  // One on a silent host may well be serving, so it is kept until another does.
  if (condition == Condition::unreachable)
    return &bay != running.front() || pool_.lease_has_ended(bay) ? std::optional(pool_.trouble(bay))
                                                                 : std::nullopt;
  if (&bay == running.back() && runtime_.now() > last_hope_ + time_to_serve) return "it does not serve";
  return std::nullopt;
}

bool VaultKeeper::is_due(const Disk& bay) const {
  if (pool_.condition(bay) == Condition::unreachable) return true;
  return bay.grant && runtime_.now() >= std::min(schedule_.vault_turn_after(bay.created),
                                                 bay.grant->lease.terms.expires - schedule_.slack() / 2);
}

void VaultKeeper::start() {
  const std::optional<Place> place = fresh_place();
  if (!place) return;
  VaultState& vault = state_.vault;
  const std::string shunned = processes().empty() ? last_variant_ : processes().front()->variant;
  last_variant_ = pool_.variant_after(place->host, failures_ > 0 ? last_variant_ : shunned, shunned);
  last_start_ = last_hope_ = runtime_.now();
  if (!settings_.shared_store && vault.last_host && vault.last_host != place->host) {
    runtime_.warn("the vault moves to {}, whose store must be filled", settings_.hosts[place->host].name);
    failures_ = 0;
  }
  vault.last_host = place->host;
  vault.last_incarnation = std::max(vault.last_incarnation, start_of_term(state_.term)) + 1;
  pool_.start(vault.bays.emplace_back(Disk{vault.last_incarnation, *place}), last_variant_);
  runtime_.info("starting incarnation {} of the vault: {} on {}", vault.last_incarnation, last_variant_,
                settings_.hosts[place->host].name);
}

// The hosts take turns, unless each has a store of its own. Then no failure of a vault moves it, since a
// hostile one could so make the seat give up its history.
std::optional<Place> VaultKeeper::fresh_place() const {
  if (!has_hosts()) return std::nullopt;
  const std::optional<HostId> last = state_.vault.last_host;
  const HostId home = last.value_or(settings_.first_vault_host());
  if (!settings_.shared_store && !pool_.is_out_of_use(home, silence_before_moving))
    return pool_.free_place(home, Role::vault);
  for (std::size_t step = 0; step < settings_.hosts.size(); ++step) {
    const auto host = static_cast<HostId>((home + step + (last ? 1 : 0)) % settings_.hosts.size());
    if (const auto place = pool_.free_place(host, Role::vault)) return place;
  }
  return std::nullopt;
}

void VaultKeeper::observe() {
  const std::vector<const VaultReport*> serving = reports();
  if (serving.empty()) return;
  last_in_service_ = runtime_.now();
  // A successor needs a moment to find again what its predecessor knew.
  const bool is_new = runtime_.now() < last_start_ + time_to_recover && serving.front()->lost.empty() &&
                      last_report_ && !last_report_->lost.empty();
  if (!is_new && serving.front()->repaired > (last_report_ ? last_report_->repaired : 0))
    repair_shown_until_ = runtime_.now() + time_to_recover;
  if (!is_new) last_report_ = *serving.front();
  if (last_report_->trouble == StoreTrouble::none) last_untroubled_ = runtime_.now();
}

void VaultKeeper::describe(WardenStatus& status) const {
  if (!has_hosts()) return;
  const Time now = runtime_.now();
  const std::vector<Disk*> running = processes();
  if (now > last_in_service_ + time_to_recover) {
    status.alarms.push_back({"vault_down", !running.empty()    ? "it does not serve"
                                           : !trouble_.empty() ? trouble_
                                                               : "no vault host is ready"});
  }
  if (!running.empty() && running.front()->grant &&
      now > running.front()->grant->lease.terms.expires - schedule_.slack() / 4) {
    status.alarms.push_back(
        {"vault_rebuild_late", running.size() > 1 ? "its successor does not serve" : "it has no successor"});
  }
  for (const Disk& bay : state_.vault.bays) {
    if (bay.is_ordered_to<Wipe>() && pool_.condition(bay) == Condition::stopped)
      status.alarms.push_back({"wipe_delayed", fmt::format("{} fails to free a vault's bay",
                                                           settings_.hosts[bay.place.host].name)});
  }
  if (last_report_) describe_store(*last_report_, status);
}

void VaultKeeper::describe_store(const VaultReport& report, WardenStatus& status) const {
  const auto alarm = [&](const char* name, std::string_view detail) {
    status.alarms.push_back({name, fmt::format("the store of seat {} {}", settings_.seat, detail)});
  };
  status.history_bytes = report.bytes;
  status.history_complete = !reports().empty() && watch_.header() && report.missing == 0 &&
                            report.trouble != StoreTrouble::unreadable && report.damaged.empty() &&
                            report.lost.empty() &&
                            report.stored >= watch_.sealed() - std::min(watch_.sealed(), segments_in_flight);
  if (report.trouble == StoreTrouble::full) {
    alarm("store_full", "has no room");
  } else if (report.trouble != StoreTrouble::none && runtime_.now() > last_untroubled_ + time_to_recover) {
    alarm("store_failing",
          report.trouble == StoreTrouble::unreadable ? "cannot be read" : "cannot be written");
  }
  if (report.missing > 0) alarm("store_incomplete", fmt::format("lacks {} segments", report.missing));
  if (!report.damaged.empty()) {
    alarm("segment_damaged", "has damage in " + list_of(report.damaged));
  } else if (runtime_.now() < repair_shown_until_) {
    alarm("segment_damaged", "had damage, which is repaired");
  }
  if (!report.lost.empty())
    alarm("history_lost", fmt::format("lacks {}, and no seat can make it whole", list_of(report.lost)));
}

}  // namespace keelhold
