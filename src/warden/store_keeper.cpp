#include "warden/store_keeper.hpp"

#include <fmt/ranges.h>

namespace keelhold {
namespace {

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

StoreKeeper::StoreKeeper(const DisklessKeeper& parts, std::vector<HostId> hosts)
    : DisklessKeeper(parts),
      hosts_(std::move(hosts)),
      name_(fmt::format("the store of seat {}", settings_.seat)) {
  KEELHOLD_ASSERT(hosts_.size() == 1 || (settings_.shared_store && !hosts_.empty()));
  if (!settings_.shared_store) name_ += " on " + settings_.hosts[hosts_.front()].name;
}

void StoreKeeper::keep_running(bool may_overlap) {
  const std::vector<Disk*> running = processes();
  drop_failed("the vault", running, !running.empty() && serves(*running.back()), health_);
  replace(may_overlap);
  grant_leases();
}

void StoreKeeper::stop() {
  for (Disk* bay : processes()) pool_.wipe(*bay);
  last_in_service_ = last_with_checkpoint_ = runtime_.now();
}

void StoreKeeper::replace(bool may_overlap) {
  const std::vector<Disk*> running = processes();
  if (running.size() > 1) {
    if (!may_take_over(*running.back())) return;
    runtime_.info("incarnation {} of the vault has replaced {}", running.back()->incarnation,
                  running.front()->incarnation);
    pool_.wipe(*running.front());
    ++state_.vault.rebuilds;
    // Each process counts its own.
    if (last_report_) last_report_->repaired = 0;
    health_.failures = 0;
    return;
  }
  if (!running.empty() && (!may_overlap || !needs_successor(*running.front()))) return;
  const std::optional<Place> place = may_retry(health_) ? fresh_place() : std::nullopt;
  if (!place) return;
  if (settings_.shared_store && !running.empty() &&
      awaits_silent_host(*running.front(), schedule_.vault_turn_after(running.front()->created), *place))
    return;
  const std::string variant = running.empty() ? "" : running.front()->variant;
  start_successor("the vault", state_.vault.bays.emplace_back(Disk{.place = *place}), variant,
                  state_.vault.last_incarnation, health_);
  if (settings_.shared_store) state_.vault.last_host = place->host;
}

bool StoreKeeper::needs_successor(const Disk& bay) const {
  if (is_due(bay, schedule_.vault_turn_after(bay.created))) return true;
  const VaultReport* report = pool_.vault_report(bay);
  if (report == nullptr || !bay.grant || runtime_.now() < health_.started + min_life) return false;
  // An operator has accepted the store as it is.
  const StoreReport store = store_on(bay.place.host);
  const bool waits_in_vain = store.contents == StoreContents::filled &&
                             ((bay.grant->vault.must_fill_first && report->census == Census::stalled) ||
                              bay.grant->vault.accepted_below < store.accepted_below);
  return waits_in_vain || is_behind(*report);
}

void StoreKeeper::grant_leases() {
  const bool is_counting = last_report_ && last_report_->census != Census::complete;
  for (Disk* bay : processes()) {
    if (bay->grant) continue;
    const StoreReport store = store_on(bay->place.host);
    pool_.grant(*bay, Role::vault,
                {.vault = {.scrub_bytes_per_second = settings_.scrub_bytes_per_second,
                           .period = settings_.period,
                           .recheck = state_.vault.suspects,
                           .counted_below = is_counting ? last_report_->counted_below : 0,
                           .must_fill_first = store.contents != StoreContents::filled,
                           .accepted_below = store.accepted_below,
                           .scrub_from = scrub_from()}});
  }
}

// Grants are saved, so a warden that has just started knows at least where the last vault began.
std::optional<SegmentNumber> StoreKeeper::scrub_from() const {
  if (last_report_) return last_report_->scrub_from;
  std::optional<SegmentNumber> from;
  for (const Disk& bay : state_.vault.bays) {
    if (is_own(bay) && bay.grant && bay.grant->vault.scrub_from) from = bay.grant->vault.scrub_from;
  }
  return from;
}

std::vector<Disk*> StoreKeeper::processes() const {
  std::vector<Disk*> kept;
  for (Disk& bay : state_.vault.bays) {
    if (!bay.is_ordered_to<Wipe>() && is_own(bay)) kept.push_back(&bay);
  }
  return kept;
}

std::vector<const VaultReport*> StoreKeeper::reports() const {
  std::vector<const VaultReport*> all;
  for (const Disk* bay : processes()) {
    if (serves(*bay)) all.push_back(pool_.vault_report(*bay));
  }
  return all;
}

bool StoreKeeper::serves(const Disk& bay) const {
  const VaultReport* report = pool_.vault_report(bay);
  return report != nullptr && report->serving;
}

StoreReport StoreKeeper::store_on(HostId host) const {
  const AgentReport* report = pool_.report(host);
  return report != nullptr ? report->store : StoreReport{};
}

StoreReport StoreKeeper::agents_report() const {
  const std::vector<Disk*> running = processes();
  return store_on(running.empty() ? hosts_.front() : running.back()->place.host);
}

// It does not hear of new segments, so it does not know what it lacks.
bool StoreKeeper::is_behind(const VaultReport& report) const {
  return report.sealed.value_or(0) < lately_sealed_[0];
}

// Unless a census finds otherwise.
bool StoreKeeper::is_whole(const VaultReport& report) const {
  return report.missing == 0 && report.trouble != StoreTrouble::unreadable && report.damaged.empty() &&
         report.lost.empty() && !is_behind(report) &&
         report.stored >= watch_.sealed() - std::min(watch_.sealed(), segments_in_flight);
}

bool StoreKeeper::may_take_over(const Disk& bay) const {
  return serves(bay) && (!is_counted_ || pool_.vault_report(bay)->census == Census::complete ||
                         runtime_.now() >= health_.started + time_to_count);
}

SegmentNumber StoreKeeper::confirmed_below() const {
  SegmentNumber end = 0;
  for (const VaultReport* report : reports()) end = std::max(end, report->confirmed_below);
  return end;
}

// The store's hosts take turns. One failed successor does not cost the fresh host.
std::optional<Place> StoreKeeper::fresh_place() const {
  const std::vector<Disk*> running = processes();
  const std::optional<HostId> last = state_.vault.last_host;
  std::vector<HostId> hosts = hosts_;
  std::ranges::sort(hosts, {}, [&](HostId host) {
    const bool is_fresh = running.empty() || health_.failures > 1 || host != running.front()->place.host;
    return std::tuple(!is_fresh, last && host <= *last, host);
  });
  for (const HostId host : hosts) {
    if (const auto place = pool_.free_place(host, Role::vault)) return place;
  }
  return std::nullopt;
}

void StoreKeeper::observe() {
  // Also of a successor, or of a vault that is leaving, whose count of repairs may never be seen.
  for (const Disk& bay : state_.vault.bays) {
    const VaultReport* report = pool_.vault_report(bay);
    if (is_own(bay) && report != nullptr && !report->damaged.empty())
      repair_shown_until_ = runtime_.now() + vault_recovery_time;
  }
  if (std::chrono::abs(runtime_.now() - sealed_noted_) >= vault_recovery_time) {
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
  is_filled_ = serving.front()->missing == 0 && (is_filled_ || census == Census::complete);
  last_in_service_ = runtime_.now();
  const bool has_repaired_all = census == Census::complete && serving.front()->repaired > 0;
  // A successor needs a moment to find again what its predecessor knew.
  const bool is_new = runtime_.now() < health_.started + vault_recovery_time &&
                      serving.front()->lost.empty() && last_report_ && !last_report_->lost.empty() &&
                      !has_repaired_all;
  if (!is_new && serving.front()->repaired > (last_report_ ? last_report_->repaired : 0))
    repair_shown_until_ = runtime_.now() + vault_recovery_time;
  if (!is_new) last_report_ = *serving.front();
  if (last_report_->trouble == StoreTrouble::none) last_untroubled_ = runtime_.now();
  if (last_report_->has_checkpoint) last_with_checkpoint_ = runtime_.now();
}

void StoreKeeper::describe(bool is_covered, WardenStatus& status) const {
  const std::vector<Disk*> running = processes();
  if (runtime_.now() > last_in_service_ + vault_recovery_time) {
    const std::string why = !running.empty()           ? "it does not serve"
                            : !health_.trouble.empty() ? health_.trouble
                                                       : "no vault host is ready";
    if (is_covered) {
      status.alarms.push_back({"store_failing", fmt::format("{} has no vault: {}", name_, why)});
    } else {
      status.alarms.push_back({"vault_down", why});
    }
  }
  if (const auto late = running.empty() ? std::nullopt : lateness(*running.front(), running.size()))
    status.alarms.push_back({"vault_rebuild_late", *late});
  if (last_report_) describe_store(*last_report_, status);
}

void StoreKeeper::describe_store(const VaultReport& report, WardenStatus& status) const {
  const auto alarm = [&](AlarmName name, std::string_view detail) {
    status.alarms.push_back({name, fmt::format("{} {}", name_, detail)});
  };
  status.history_bytes = std::max(status.history_bytes, report.bytes);
  if (is_served() && is_counted_ && watch_.header() && is_whole(report)) status.history_complete = true;
  if (report.trouble == StoreTrouble::full) {
    alarm("store_full", "has no room");
  } else if (report.trouble != StoreTrouble::none &&
             runtime_.now() > last_untroubled_ + vault_recovery_time) {
    alarm("store_failing",
          report.trouble == StoreTrouble::unreadable ? "cannot be read" : "cannot be written");
  }
  if (runtime_.now() > last_with_checkpoint_ + time_to_store_checkpoint)
    alarm("checkpoint_late", "lacks a checkpoint that was due hours ago");
  // A new vault takes some seconds to call a segment missing, however long ago that was sealed.
  const SegmentNumber due = std::min(lately_sealed_[0], report.sealed.value_or(0));
  if (const u64 missing = std::max(report.missing, due - std::min(due, report.stored)); missing > 0) {
    const StoreContents contents = agents_report().contents;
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
    alarm("history_lost", fmt::format("lacks {}, and no seat can make it whole{}", list_of(report.lost),
                                      report.waits_for_lost
                                          ? ". No later segment becomes safe: restore it from a backup or a "
                                            "kept disk, or else run `keelhold store accept`"
                                          : ""));
  }
}

}  // namespace keelhold
