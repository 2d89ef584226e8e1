#include "warden/vault_keeper.hpp"

#include <fmt/ranges.h>

namespace keelhold {
namespace {

// Longer than it takes to replace a vault that has crashed, or to try a write again.
constexpr Duration time_to_recover = 5s;
// A vault that leaves a store behind must copy all of history, so it waits out a reboot.
constexpr Duration silence_before_moving = 5min;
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
  // A vault writes nothing in its bay, so whatever is there is junk.
  for (const Place place : leftovers(Role::vault))
    pool_.wipe(state_.vault.bays.emplace_back(Disk{.place = place}));
  drop_failed("the vault", processes(), !processes().empty() && serves(*processes().back()), health_);
  const std::vector<Disk*> running = processes();
  if (running.size() > 1 && may_take_over(*running.back())) {
    runtime_.info("incarnation {} of the vault has replaced {}", running.back()->incarnation,
                  running.front()->incarnation);
    pool_.wipe(*running.front());
    ++state_.vault.rebuilds;
    health_.failures = 0;
  } else if (running.empty() ||
             (running.size() == 1 &&
              is_due(*running.front(), schedule_.vault_turn_after(running.front()->created)))) {
    if (may_retry(health_)) start();
  }
  Grant duties{.vault = {settings_.scrub_bytes_per_second, settings_.period}};
  if (last_report_) {
    duties.vault.recheck = last_report_->lost;
    std::ranges::copy(last_report_->damaged, std::back_inserter(duties.vault.recheck));
    if (last_report_->census != Census::complete) duties.vault.counted_below = last_report_->counted_below;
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

bool VaultKeeper::may_take_over(const Disk& bay) const {
  return serves(bay) && (!is_counted_ || pool_.vault_report(bay)->census == Census::complete ||
                         runtime_.now() >= health_.started + time_to_count);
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

void VaultKeeper::start() {
  const std::optional<Place> place = fresh_place();
  if (!place) return;
  VaultState& vault = state_.vault;
  const std::string variant = processes().empty() ? "" : processes().front()->variant;
  start_successor("the vault", vault.bays.emplace_back(Disk{.place = *place}), variant,
                  vault.last_incarnation, health_);
  if (!settings_.shared_store && vault.last_host && vault.last_host != place->host) {
    runtime_.warn("the vault moves to {}, whose store must be filled", settings_.hosts[place->host].name);
    health_.failures = 0;
    vault.has_left_a_store = true;
    is_counted_ = is_filled_ = false;
    last_report_.reset();
  }
  vault.last_host = place->host;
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
  // A successor needs a moment to find again what its predecessor knew.
  const bool is_new = runtime_.now() < health_.started + time_to_recover && serving.front()->lost.empty() &&
                      last_report_ && !last_report_->lost.empty();
  if (!is_new && serving.front()->repaired > (last_report_ ? last_report_->repaired : 0))
    repair_shown_until_ = runtime_.now() + time_to_recover;
  if (!is_new) last_report_ = *serving.front();
  if (last_report_->trouble == StoreTrouble::none) last_untroubled_ = runtime_.now();
  if (last_report_->has_checkpoint) last_with_checkpoint_ = runtime_.now();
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
  if (last_report_) describe_store(*last_report_, status);
}

void VaultKeeper::describe_store(const VaultReport& report, WardenStatus& status) const {
  const auto alarm = [&](const char* name, std::string_view detail) {
    status.alarms.push_back({name, fmt::format("the store of seat {} {}", settings_.seat, detail)});
  };
  status.history_bytes = report.bytes;
  status.history_complete = !reports().empty() && is_counted_ && watch_.header() && report.missing == 0 &&
                            report.trouble != StoreTrouble::unreadable && report.damaged.empty() &&
                            report.lost.empty() &&
                            report.stored >= watch_.sealed() - std::min(watch_.sealed(), segments_in_flight);
  if (report.trouble == StoreTrouble::full) {
    alarm("store_full", "has no room");
  } else if (report.trouble != StoreTrouble::none && runtime_.now() > last_untroubled_ + time_to_recover) {
    alarm("store_failing",
          report.trouble == StoreTrouble::unreadable ? "cannot be read" : "cannot be written");
  }
  if (runtime_.now() > last_with_checkpoint_ + time_to_store_checkpoint)
    alarm("checkpoint_late", "lacks a checkpoint that was due hours ago");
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
