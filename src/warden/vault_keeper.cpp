#include "warden/vault_keeper.hpp"

#include <fmt/ranges.h>

namespace keelhold {
namespace {

// Longer than it takes to replace a vault that has crashed, or to try a write again.
constexpr Duration time_to_recover = 5s;
// A vault that leaves a store behind must copy all of history, so it waits out a reboot.
constexpr Duration time_before_moving = 5min;
// Of a vault that is replaced before its turn, although it serves.
constexpr Duration min_life = 15s;
// For a successor's census to finish, or to get under way in a large store.
constexpr Duration time_to_count = 3s;
// Enough for each attempt that the checker allows.
constexpr Duration time_to_store_checkpoint = 2h;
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
  // That ends whatever runs there. An agent deletes no file in a vault's bay.
  for (const Place place : leftovers(Role::vault))
    pool_.wipe(state_.vault.bays.emplace_back(Disk{.place = place}));
  if (!has_hosts()) return;
  if (!settings_.shared_store) choose_main_store();
  keep_running(Store::main, health_);
  if (needs_spares()) {
    keep_running(Store::spare, spare_health_);
  } else {
    for (Disk* bay : processes(Store::spare)) pool_.wipe(*bay);
  }
  note_suspects();
  grant_leases();
}

// No failure of a vault counts against its host, since a hostile one could so make the seat refill a store.
void VaultKeeper::choose_main_store() {
  const Time now = runtime_.now();
  const HostId main = state_.vault.last_host.emplace(state_.vault.last_host.value_or(settings_.first_vault_host()));
  const bool has_stood_still = now - std::exchange(last_decided_, now) > time_to_recover;
  const bool is_able = pool_.report(main) != nullptr && store_on(main).trouble.empty() &&
                       std::ranges::any_of(processes(), [](const Disk* bay) { return bay->grant.has_value(); });
  last_able_ = is_able || has_stood_still ? now : std::min(last_able_, now);

  const auto is_sound = [&](HostId host, StoreContents least) {
    const StoreReport store = store_on(host);
    return host != main && store.contents >= least && store.trouble.empty();
  };
  if (const std::vector<Disk*> spares = processes(Store::spare); !spares.empty() && serves(*spares.front())) {
    const HostId spare = spares.front()->place.host;
    const bool is_better =
        store_on(main).contents != StoreContents::filled || now > spare_last_not_whole_ + time_to_recover;
    if (is_better && is_sound(spare, StoreContents::filled)) return move_to(spare);
  }
  if (now <= last_able_ + time_before_moving && !pool_.is_out_of_use(main, time_before_moving)) return;
  if (const auto place = first_place(main, [&](HostId host) { return is_sound(host, StoreContents::empty); }))
    move_to(place->host);
}

void VaultKeeper::move_to(HostId host) {
  runtime_.warn("the vault moves to the store on {}", settings_.hosts[host].name);
  state_.vault.last_host = host;
  state_.vault.has_left_a_store = true;
  std::swap(health_, spare_health_);
  health_.failures = 0;
  last_able_ = spare_last_not_whole_ = runtime_.now();
  is_counted_ = is_filled_ = false;
  last_report_.reset();
}

bool VaultKeeper::needs_spares() const {
  if (settings_.shared_store) return false;
  const bool is_filled = store_on(state_.vault.last_host.value_or(0)).contents == StoreContents::filled;
  return !is_filled || runtime_.now() > last_whole_ + time_to_recover;
}

void VaultKeeper::keep_running(Store store, Health& health) {
  const char* name = store == Store::main ? "the vault" : "the vault of a spare store";
  std::vector<Disk*> running = processes(store);
  drop_failed(name, running, !running.empty() && serves(*running.back()), health);
  running = processes(store);
  if (running.size() > 1) {
    if (!may_take_over(*running.back(), health)) return;
    runtime_.info("incarnation {} of {} has replaced {}", running.back()->incarnation, name,
                  running.front()->incarnation);
    pool_.wipe(*running.front());
    if (store == Store::main) ++state_.vault.rebuilds;
    // Each process counts its own.
    if (store == Store::main && last_report_) last_report_->repaired = 0;
    health.failures = 0;
    return;
  }
  if ((!running.empty() && !needs_successor(*running.front(), health)) || !may_retry(health)) return;
  const std::optional<Place> place = fresh_place(store);
  if (!place) return;
  const std::string variant = running.empty() ? "" : running.front()->variant;
  start_successor(name, state_.vault.bays.emplace_back(Disk{.place = *place}), variant,
                  state_.vault.last_incarnation, health);
  if (store == Store::main) {
    state_.vault.last_host = place->host;
  } else {
    last_spare_ = place->host;
  }
}

bool VaultKeeper::needs_successor(const Disk& bay, const Health& health) const {
  if (is_due(bay, schedule_.vault_turn_after(bay.created))) return true;
  const VaultReport* report = pool_.vault_report(bay);
  if (report == nullptr || !bay.grant || runtime_.now() < health.started + min_life) return false;
  // An operator has accepted the store as it is.
  const StoreReport store = store_on(bay.place.host);
  const bool waits_in_vain = store.contents == StoreContents::filled &&
                             ((bay.grant->vault.must_fill_first && report->census == Census::stalled) ||
                              bay.grant->vault.accepted_below < store.accepted_below);
  return waits_in_vain || is_behind(*report);
}

// They are saved, or a restart would end an alarm with nothing repaired.
void VaultKeeper::note_suspects() {
  if (!last_report_) return;
  std::vector<NodeId> suspects = last_report_->lost;
  const auto add = [&](const std::vector<NodeId>& more) {
    for (const NodeId node : more) {
      if (suspects.size() < 2 * VaultReport::max_listed && std::ranges::count(suspects, node) == 0)
        suspects.push_back(node);
    }
  };
  add(last_report_->damaged);
  if (last_report_->census != Census::complete) add(state_.vault.suspects);
  state_.vault.suspects = std::move(suspects);
}

void VaultKeeper::grant_leases() {
  const bool is_counting = last_report_ && last_report_->census != Census::complete;
  for (Disk& bay : state_.vault.bays) {
    if (bay.is_ordered_to<Wipe>()) pool_.wipe(bay);
    if (bay.grant) continue;
    const bool is_main = std::ranges::count(processes(), &bay) > 0;
    pool_.grant(bay, Role::vault,
                {.vault = {.scrub_bytes_per_second = settings_.scrub_bytes_per_second,
                           .period = settings_.period,
                           .recheck = state_.vault.suspects,
                           .counted_below = is_main && is_counting ? last_report_->counted_below : 0,
                           .must_fill_first = store_on(bay.place.host).contents != StoreContents::filled,
                           .accepted_below = store_on(bay.place.host).accepted_below,
                           .scrub_from = is_main ? scrub_from() : std::nullopt}});
  }
}

// Grants are saved, so a warden that has just started knows at least where the last vault began.
std::optional<SegmentNumber> VaultKeeper::scrub_from() const {
  if (last_report_) return last_report_->scrub_from;
  std::optional<SegmentNumber> from;
  for (const Disk& bay : state_.vault.bays) {
    if (bay.grant && bay.grant->vault.scrub_from) from = bay.grant->vault.scrub_from;
  }
  return from;
}

std::vector<Disk*> VaultKeeper::processes(Store store) const {
  std::vector<Disk*> kept;
  for (Disk& bay : state_.vault.bays) {
    const bool is_main = settings_.shared_store || bay.place.host == state_.vault.last_host;
    if (!bay.is_ordered_to<Wipe>() && is_main == (store == Store::main)) kept.push_back(&bay);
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

StoreReport VaultKeeper::store_on(HostId host) const {
  const AgentReport* report = pool_.report(host);
  return report != nullptr && settings_.hosts[host].role == Role::vault ? report->store : StoreReport{};
}

// It does not hear of new segments, so it does not know what it lacks.
bool VaultKeeper::is_behind(const VaultReport& report) const {
  return report.sealed.value_or(0) < lately_sealed_[0];
}

// Unless a census finds otherwise.
bool VaultKeeper::is_whole(const VaultReport& report) const {
  return report.missing == 0 && report.trouble != StoreTrouble::unreadable && report.damaged.empty() &&
         report.lost.empty() && !is_behind(report) &&
         report.stored >= watch_.sealed() - std::min(watch_.sealed(), segments_in_flight);
}

bool VaultKeeper::may_take_over(const Disk& bay, const Health& health) const {
  return serves(bay) && (!is_counted_ || pool_.vault_report(bay)->census == Census::complete ||
                         runtime_.now() >= health.started + time_to_count);
}

// A new warden does not know which host's store its predecessor used.
bool VaultKeeper::is_refilling() const {
  const bool may_have_moved = state_.vault.has_left_a_store || (state_.term > 0 && !settings_.shared_store);
  return has_hosts() && may_have_moved && !is_filled_;
}

bool VaultKeeper::has_hosts() const {
  return std::ranges::count(settings_.hosts, Role::vault, &PoolHost::role) > 0;
}

SegmentNumber VaultKeeper::confirmed_below() const {
  SegmentNumber end = 0;
  for (const VaultReport* report : reports()) end = std::max(end, report->confirmed_below);
  return end;
}

// Hosts that share a store take turns, and so do the spares.
std::optional<Place> VaultKeeper::fresh_place(Store store) const {
  const std::optional<HostId> last = state_.vault.last_host;
  if (store == Store::spare) {
    return first_place(last_spare_ + 1, [&](HostId host) {
      return host != last && store_on(host).contents >= StoreContents::partial;
    });
  }
  if (!settings_.shared_store) return first_place(0, [&](HostId host) { return host == last; });
  // One failed successor does not cost the fresh host.
  const std::vector<Disk*> running = processes();
  const auto is_fresh = [&](HostId host) {
    return running.empty() || health_.failures > 1 || host != running.front()->place.host;
  };
  const std::size_t next = last ? *last + 1 : 0;
  const std::optional<Place> fresh = first_place(next, is_fresh);
  return fresh ? fresh : first_place(next, std::not_fn(is_fresh));
}

std::optional<Place> VaultKeeper::first_place(std::size_t from, const std::function<bool(HostId)>& suits) const {
  for (std::size_t step = 0; step < settings_.hosts.size(); ++step) {
    const auto host = static_cast<HostId>((from + step) % settings_.hosts.size());
    if (const auto place = pool_.free_place(host, Role::vault); place && suits(host)) return place;
  }
  return std::nullopt;
}

void VaultKeeper::observe_hosts() {
  const Time now = runtime_.now();
  const std::vector<Disk*> spares = processes(Store::spare);
  const VaultReport* report = spares.empty() ? nullptr : pool_.vault_report(*spares.front());
  const bool is_spare_whole = report != nullptr && report->census == Census::complete && is_whole(*report);
  spare_last_not_whole_ = is_spare_whole ? std::min(spare_last_not_whole_, now) : now;
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    if (store_on(host).trouble.empty()) {
      store_troubled_since_.erase(host);
    } else {
      store_troubled_since_.try_emplace(host, now);
    }
  }
}

void VaultKeeper::observe() {
  observe_hosts();
  // Also of a successor, or of a vault that is leaving, whose count of repairs may never be seen.
  for (const Disk& bay : state_.vault.bays) {
    const VaultReport* report = pool_.vault_report(bay);
    const bool is_main = settings_.shared_store || bay.place.host == state_.vault.last_host;
    if (is_main && report != nullptr && !report->damaged.empty())
      repair_shown_until_ = runtime_.now() + time_to_recover;
  }
  last_whole_ = std::min(last_whole_, runtime_.now());
  if (std::chrono::abs(runtime_.now() - sealed_noted_) >= time_to_recover) {
    sealed_noted_ = runtime_.now();
    lately_sealed_ = {lately_sealed_[1], watch_.sealed()};
  }
  const std::vector<const VaultReport*> serving = reports();
  if (serving.empty()) {
    // Anything may happen to a store that nobody watches, so the next census begins anew.
    is_counted_ = false;
    if (last_report_) last_report_->counted_below = 0;
    return;
  }
  const Census census = serving.front()->census;
  if (census != Census::under_way) is_counted_ = census == Census::complete;
  if (processes().front()->place.host == state_.vault.last_host)
    is_filled_ = serving.front()->missing == 0 && (is_filled_ || census == Census::complete);
  last_in_service_ = runtime_.now();
  const bool has_repaired_all = census == Census::complete && serving.front()->repaired > 0;
  // A successor needs a moment to find again what its predecessor knew.
  const bool is_new = runtime_.now() < health_.started + time_to_recover && serving.front()->lost.empty() &&
                      last_report_ && !last_report_->lost.empty() && !has_repaired_all;
  if (!is_new && serving.front()->repaired > (last_report_ ? last_report_->repaired : 0))
    repair_shown_until_ = runtime_.now() + time_to_recover;
  if (!is_new) last_report_ = *serving.front();
  if (last_report_->trouble == StoreTrouble::none) last_untroubled_ = runtime_.now();
  if (last_report_->has_checkpoint) last_with_checkpoint_ = runtime_.now();
  if (is_counted_ && is_whole(*last_report_)) last_whole_ = runtime_.now();
}

void VaultKeeper::describe(WardenStatus& status) const {
  if (!has_hosts()) return;
  const Time now = runtime_.now();
  const std::vector<Disk*> running = processes();
  if (now > last_in_service_ + time_to_recover) {
    status.alarms.push_back({"vault_down", !running.empty()           ? "it does not serve"
                                           : !health_.trouble.empty() ? health_.trouble
                                                                      : "no vault host is ready"});
  }
  if (const auto late = running.empty() ? std::nullopt : lateness(*running.front(), running.size()))
    status.alarms.push_back({"vault_rebuild_late", *late});
  for (const Disk& bay : state_.vault.bays) {
    if (bay.is_ordered_to<Wipe>() && pool_.condition(bay) == Condition::stopped)
      status.alarms.push_back({"wipe_delayed", fmt::format("{} fails to free a vault's bay",
                                                           settings_.hosts[bay.place.host].name)});
  }
  for (const auto& [host, since] : store_troubled_since_) {
    if (now <= since + time_to_recover) continue;
    status.alarms.push_back({"store_failing", fmt::format("the store of seat {} on {}: {}", settings_.seat,
                                                          settings_.hosts[host].name, store_on(host).trouble)});
  }
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    if (store_on(host).has_files_in_bays)
      status.alarms.push_back({"unknown_disk", "a bay holds files of unknown origin on " + settings_.hosts[host].name});
  }
  if (last_report_) describe_store(*last_report_, status);
}

void VaultKeeper::describe_store(const VaultReport& report, WardenStatus& status) const {
  const auto alarm = [&](AlarmName name, std::string_view detail) {
    status.alarms.push_back({name, fmt::format("the store of seat {} {}", settings_.seat, detail)});
  };
  status.history_bytes = report.bytes;
  status.history_complete = !reports().empty() && is_counted_ && watch_.header() && is_whole(report);
  if (report.trouble == StoreTrouble::full) {
    alarm("store_full", "has no room");
  } else if (report.trouble != StoreTrouble::none && runtime_.now() > last_untroubled_ + time_to_recover) {
    alarm("store_failing",
          report.trouble == StoreTrouble::unreadable ? "cannot be read" : "cannot be written");
  }
  if (runtime_.now() > last_with_checkpoint_ + time_to_store_checkpoint)
    alarm("checkpoint_late", "lacks a checkpoint that was due hours ago");
  // A new vault takes some seconds to call a segment missing, however long ago that was sealed.
  const SegmentNumber due = std::min(lately_sealed_[0], report.sealed.value_or(0));
  if (const u64 missing = std::max(report.missing, due - std::min(due, report.stored)); missing > 0) {
    const StoreContents contents = store_on(state_.vault.last_host.value_or(0)).contents;
    const bool is_new = contents == StoreContents::empty || contents == StoreContents::partial;
    alarm("store_incomplete",
          fmt::format("lacks {} segments{}{}", missing,
                      is_new ? ". It is new, and counts once it has them" : "",
                      is_new && !report.lost.empty()
                          ? ": bring back the old store, or else run `keelhold store accept`"
                          : ""));
  } else if (!reports().empty() && is_behind(report)) {
    alarm("store_incomplete", fmt::format("lacks {} segments, of which its vault has not heard",
                                          lately_sealed_[0] - report.sealed.value_or(0)));
  }
  if (!report.damaged.empty()) {
    alarm("segment_damaged", "has damage in " + list_of(report.damaged));
  } else if (runtime_.now() < repair_shown_until_) {
    alarm("segment_damaged", "has just had damage");
  }
  if (!report.lost.empty()) {
    alarm("history_lost",
          fmt::format("lacks {}, and no seat can make it whole{}", list_of(report.lost),
                      report.waits_for_lost ? ". No later segment becomes safe: restore it from a backup or a "
                                              "kept disk, or else run `keelhold store accept`"
                                            : ""));
  }
}

}  // namespace keelhold
