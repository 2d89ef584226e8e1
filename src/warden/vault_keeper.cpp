#include "warden/vault_keeper.hpp"

#include <utility>

#include "protocol/journal_entry.hpp"

namespace keelhold {
namespace {

// An old copy that was stopped serves again if the new one stays behind for this long.
constexpr Duration catch_up_limit = 5s;
// A shard that fails this often in a row is moved, in case its disk or its host is the cause.
constexpr u32 restarts_before_moving = 4;
// Fewer than the pool counts up to, so that a copy which hangs for ever is still given up.
constexpr u32 most_slow_starts_borne = 4;
// For a fault that many seats share to show itself, before a copy is given up on other seats' word.
constexpr Duration giving_way_delay = 15s;
// A copy that was stopped in vain serves for this long before it is stopped again to make room.
constexpr Duration making_room_retry_delay = 30s;
// The cluster counts as running for this long after the warden has heard from it.
constexpr Duration cluster_heard_within = 5s;
// A longer gap between two decisions means that the warden stood still, or could not decide.
constexpr Duration own_pause = 1s;
// The newest segments may still be on their way to a vault that is complete.
constexpr SegmentNumber segments_in_flight = 2;
// With its share of the index in a segment's file, whose last block may be all but empty.
constexpr u64 stored_entry_bytes = JournalEntry::encoded_bytes + 8;
constexpr u64 disk_block_bytes = 4 * kib;

// Of two copies of one shard.
bool is_earlier_twin(const ShardDisk& one, const ShardDisk& other) {
  return one.disk.place.host == other.disk.place.host && one.disk.incarnation < other.disk.incarnation;
}

}  // namespace

void VaultKeeper::decide() {
  wants_new_replica_ = false;
  const Time now = runtime_.now();
  const Duration elapsed = std::clamp<Duration>(now - std::exchange(last_decided_, now), 0s, own_pause);
  std::erase_if(state_.shards, [&](const ShardDisk& one) {
    if (!one.disk.is_ordered_to<Wipe>()) return false;
    retirements_.erase(one.disk.incarnation);
    progress_.erase(one.disk.incarnation);
    stored_bytes_.erase(one.disk.incarnation);
    outgrown_.erase(one.disk.incarnation);
    const Condition condition = pool_.condition(one.disk);
    if (condition == Condition::stopped) failed_wipes_.insert(one.disk.incarnation);
    if (condition == Condition::wiped) failed_wipes_.erase(one.disk.incarnation);
    if (failed_wipes_.contains(one.disk.incarnation)) avoid_host_of(one);
    return condition == Condition::wiped;
  });
  std::erase_if(state_.missing_shards, [&](u32 shard) { return is_regained(shard); });
  notice_cut_off_copies();
  for (const ShardDisk& copy : state_.shards) {
    if (const VaultReport* report = pool_.vault_report(copy.disk))
      stored_bytes_[copy.disk.incarnation] = report->bytes;
  }
  // A copy that only waits for room has no files, and is forgotten once it may wait no longer.
  const auto needless = std::ranges::find_if(state_.shards, [&](const ShardDisk& copy) {
    return is_unstarted_twin(copy) && copies_of(copy.shard).size() > 1 &&
           !may_wait_for_room(copy.disk.place.host, copy.shard);
  });
  if (needless != state_.shards.end()) {
    progress_.erase(needless->disk.incarnation);
    state_.shards.erase(needless);
  }
  while (state_.shard_count < shards_needed() &&
         (!copies_of(state_.shard_count).empty() || add_copy(state_.shard_count)))
    ++state_.shard_count;
  watch_others_word();
  may_make_room_ = may_begin_making_room();
  for (u32 shard = 0; shard < state_.shard_count; ++shard) {
    watch_progress(copies_of(shard), elapsed);
    tend(shard);
  }
  for (ShardDisk& copy : state_.shards) {
    if (copy.disk.is_ordered_to<Wipe>()) pool_.wipe(copy.disk);
    pool_.grant(copy.disk, Role::vault,
                {.range = settings_.range_of(copy.shard),
                 .copy_bytes_per_second = settings_.copy_bytes_per_second,
                 .shards = shards_of_a_seat()});
  }
}

// The next shard is started when the last is three quarters full.
u32 VaultKeeper::shards_needed() const {
  if (!has_vault_hosts_) return 0;
  const SegmentNumber lead = (settings_.shard_segments + 3) / 4;
  return static_cast<u32>((watch_.sealed() + lead) / settings_.shard_segments + 1);
}

VaultKeeper::Copies VaultKeeper::copies_of(u32 shard) const {
  Copies copies;
  for (ShardDisk& copy : state_.shards) {
    if (copy.shard == shard && !copy.disk.is_ordered_to<Wipe>()) copies.push_back(&copy);
  }
  return copies;
}

void VaultKeeper::tend(u32 shard) {
  if (wants_new_copy(copies_of(shard))) add_copy(shard);
  Copies copies = copies_of(shard);
  const auto leaves_no_room = [&](const ShardDisk* old) { return crowds_out(*old, *copies.back()); };
  // With no host to move to, a new copy that cannot run on its disk gives way to the old one, and is wiped.
  if (copies.size() > 1 && keeps_failing(*copies.back()) && std::ranges::none_of(copies, leaves_no_room)) {
    const auto is_sound = [&](const ShardDisk* old) {
      return !keeps_failing(*old) && pool_.condition(old->disk) != Condition::unreachable;
    };
    const auto sound = std::find_if(copies.rbegin() + 1, copies.rend(), is_sound);
    std::swap(copies.back(), sound != copies.rend() ? *sound : copies[copies.size() - 2]);
  }
  retirements_.erase(copies.back()->disk.incarnation);
  keep_alive(*copies.back());
  // A copy on a lost host takes over from nobody, so the one before it does.
  const ShardDisk* heir = copies.back();
  for (std::size_t index = copies.size() - 1; index-- > 0;) {
    retire(*copies[index], *heir);
    if (pool_.condition(heir->disk) == Condition::unreachable) heir = copies[index];
  }
}

// The earlier copy may have filled the disk that they share. It goes only if that is the last host, and a
// later copy does not fit there, or fails there as another did before it.
bool VaultKeeper::crowds_out(const ShardDisk& earlier, const ShardDisk& later) const {
  const bool fails =
      later.disk.quick_restarts >= restarts_before_moving || outgrown_.contains(later.disk.incarnation);
  return is_earlier_twin(earlier, later) &&
         (waits_for_room(later) || (crowded_.contains(later.shard) && fails)) &&
         (is_held_elsewhere(later.shard) || earlier.disk.is_ordered_to<Kill>());
}

bool VaultKeeper::is_regained(u32 shard) {
  if (!missing_reads_.contains(shard)) missing_reads_[shard] = watch_.read_ledger();
  const auto is_full = [&](const ShardDisk* copy) { return holds(*copy, watch_.sealed()); };
  return watch_.has_read(missing_reads_[shard]) && std::ranges::any_of(copies_of(shard), is_full);
}

// A copy that was cut off after its start is noticed once its lease has ended, and it has been restarted.
void VaultKeeper::notice_cut_off_copies() {
  const Time now = runtime_.now();
  const auto before = std::exchange(alone_since_, {});
  if (!watch_.has_heard_since(now - cluster_heard_within)) return;
  for (const ShardDisk& copy : state_.shards) {
    const VaultReport* report = pool_.vault_report(copy.disk);
    if (report == nullptr || report->sealed) continue;
    const auto known = before.find(copy.disk.incarnation);
    alone_since_[copy.disk.incarnation] = known != before.end() ? known->second : now;
    if (is_cut_off(copy)) cut_off_until_[copy.disk.place.host] = now + schedule_.slack();
  }
}

bool VaultKeeper::is_cut_off(const ShardDisk& copy) const {
  const auto since = alone_since_.find(copy.disk.incarnation);
  return since != alone_since_.end() && runtime_.now() > since->second + schedule_.slack() / 4;
}

bool VaultKeeper::is_cut_off(HostId host) const {
  const auto until = cut_off_until_.find(host);
  return until != cut_off_until_.end() && runtime_.now() < until->second;
}

// Time counts only while another copy has the segments. Otherwise a new disk would do no better.
void VaultKeeper::watch_progress(const Copies& copies, Duration elapsed) {
  const ShardDisk& newest = *copies.back();
  if (is_unstarted_twin(newest)) return;
  Progress& progress = progress_[newest.disk.incarnation];
  const SegmentNumber sealed = std::min(watch_.sealed(), settings_.range_of(newest.shard).end);
  if (const VaultReport* report = pool_.vault_report(newest.disk)) {
    const SegmentNumber held = std::min(report->held_below, sealed);
    const SegmentNumber present = std::min(report->present_below, sealed);
    if (held > progress.held_below || present > progress.present_below || holds(newest, sealed))
      progress = {std::max(held, progress.held_below), std::max(present, progress.present_below)};
  }
  const auto has_them = [&](const ShardDisk* old) { return has_files(*old, sealed); };
  if (watch_.has_heard_since(runtime_.now() - cluster_heard_within) &&
      (std::any_of(copies.begin(), copies.end() - 1, has_them) || is_held_elsewhere(newest.shard)))
    progress.without_gain += elapsed;
  if (is_stuck(newest)) avoid_host_of(newest);
  // It is given up before the disk is full, while the old copy can still run and show that it has it all.
  if (holds(newest, sealed) || has_room(newest.disk.place.host, newest.shard, &newest)) {
    outgrown_.erase(newest.disk.incarnation);
  } else if (pool_.vault_report(newest.disk) != nullptr &&
             std::any_of(copies.begin(), copies.end() - 1, has_them)) {
    outgrown_.insert(newest.disk.incarnation);
  }
}

// Longer than a lease, so that a clean process has had its turn, and has had time to check the disk.
bool VaultKeeper::is_stuck(const ShardDisk& copy) const {
  const auto progress = progress_.find(copy.disk.incarnation);
  return progress != progress_.end() && progress->second.without_gain > schedule_.lease() + schedule_.slack();
}

// Its agent answers, but its disk may be full or read-only, or its clock wrong.
void VaultKeeper::avoid_host_of(const ShardDisk& copy) {
  failed_until_[copy.disk.place.host] = runtime_.now() + schedule_.slack();
}

bool VaultKeeper::has_failed(HostId host) const {
  const auto until = failed_until_.find(host);
  return until != failed_until_.end() && runtime_.now() < until->second;
}

bool VaultKeeper::wants_new_copy(const Copies& copies) const {
  const ShardDisk& newest = *copies.back();
  const Disk& disk = newest.disk;
  if (pool_.condition(disk) == Condition::unreachable || keeps_failing(newest)) return true;
  // Or a copy that is being fetched from other seats might have to make room before it is whole.
  if (std::ranges::count(state_.missing_shards, newest.shard) > 0) return false;
  // A copy that takes longer than a period is finished, not begun again. But one that is finished does not
  // wait for an old one whose host is lost.
  const auto is_out_of_reach = [&](const ShardDisk* old) {
    return pool_.condition(old->disk) == Condition::unreachable && holds(newest, watch_.sealed());
  };
  return std::all_of(copies.begin(), copies.end() - 1, is_out_of_reach) && disk.order.serial != 0 &&
         runtime_.now() >= schedule_.shard_turn_after(newest.shard, disk.created);
}

bool VaultKeeper::add_copy(u32 shard) {
  const std::optional<Place> place = fresh_place(shard);
  if (!place) return false;
  const Copies copies = copies_of(shard);
  const std::string last = copies.empty() ? "" : copies.back()->disk.variant;
  const bool fits = copies.empty() || has_room(place->host, shard);
  Disk& disk = state_.shards.emplace_back(ShardDisk{{++state_.last_shard_incarnation, *place}, shard}).disk;
  disk.variant = pool_.variant_after(place->host, last, last);
  if (!fits) {
    runtime_.warn("a copy of shard {} waits for room on {}", shard, settings_.hosts[place->host].name);
    return true;
  }
  pool_.start(disk, disk.variant);
  runtime_.info("starting a copy of shard {} on {}", shard, settings_.hosts[place->host].name);
  return true;
}

// A copy that fills a disk stops all the others on it. So there must be room for what each of them still
// lacks, and for the journal to grow meanwhile. Half of that margin is left when a copy is given up.
bool VaultKeeper::has_room(HostId host, u32 shard, const ShardDisk* begun) const {
  const AgentReport* report = pool_.report(host);
  if (report == nullptr || report->host.disk_bytes == 0) return true;
  const u64 segment_bytes = segment_entries_ * stored_entry_bytes;
  const auto segments_of = [&](u32 one) {
    const SegmentRange range = settings_.range_of(one);
    return std::clamp(watch_.sealed(), range.first, range.end) - range.first;
  };
  u64 needed = begun == nullptr ? segments_of(shard) : 0;
  bool is_shared = false;
  for (const ShardDisk& copy : state_.shards) {
    if (copy.disk.place.host != host || copy.disk.is_ordered_to<Wipe>() || is_unstarted_twin(copy)) continue;
    is_shared = is_shared || &copy != begun;
    if (holds(copy, watch_.sealed())) continue;
    const auto stored = stored_bytes_.find(copy.disk.incarnation);
    const u64 segments = segments_of(copy.shard);
    needed +=
        segments - std::min(segments, stored != stored_bytes_.end() ? stored->second / segment_bytes : 0);
  }
  const u64 margin = is_shared ? segments_of(shard) / 16 + segments_in_flight : 0;
  needed += begun == nullptr ? 2 * margin : margin;
  return needed * (segment_bytes + disk_block_bytes) <= report->host.free_disk_bytes;
}

// It was placed beside an earlier copy that left it no room, and nothing has been ordered for its bay.
bool VaultKeeper::is_unstarted_twin(const ShardDisk& copy) const {
  const auto is_beside = [&](const ShardDisk& one) {
    return one.shard == copy.shard && is_earlier_twin(one, copy);
  };
  return copy.disk.order.serial == 0 && !copy.inherited && std::ranges::any_of(state_.shards, is_beside);
}

bool VaultKeeper::waits_for_room(const ShardDisk& copy) const {
  return is_unstarted_twin(copy) && !has_room(copy.disk.place.host, copy.shard);
}

// An empty bay on the same host is better than no rebuild. That is not for a host that is only restarting.
bool VaultKeeper::is_last_host(HostId host, std::optional<u32> shard) const {
  for (HostId other = 0; other < static_cast<HostId>(settings_.hosts.size()); ++other) {
    if (shard && (has_failed(other) || !has_room(other, *shard))) continue;
    if (other != host && settings_.hosts[other].role == Role::vault && !is_cut_off(other) &&
        !pool_.is_out_of_use(other, schedule_.slack() / 4))
      return false;
  }
  return true;
}

// A new copy may wait for an earlier one to make room on the very last host. If the other hosts are merely
// full, it may only if that one cannot run anyway.
bool VaultKeeper::may_wait_for_room(HostId host, u32 shard) const {
  const auto fails = [&](const ShardDisk* copy) {
    return copy->disk.place.host == host && keeps_failing(*copy);
  };
  return is_last_host(host) || (is_last_host(host, shard) && std::ranges::any_of(copies_of(shard), fails));
}

// A copy may only pretend to be cut off, or to fail, so that alone never keeps a shard from being rebuilt.
std::optional<Place> VaultKeeper::fresh_place(u32 shard) const {
  const std::optional<Place> place = fresh_place(shard, false);
  return place ? place : fresh_place(shard, true);
}

// On the least loaded host that has no copy of this shard, or else beside its one copy on the last host.
std::optional<Place> VaultKeeper::fresh_place(u32 shard, bool takes_avoided_hosts) const {
  std::optional<Place> best;
  std::ptrdiff_t best_load = 0;
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    if (!takes_avoided_hosts && (is_cut_off(host) || has_failed(host))) continue;
    const auto is_here = [&](const ShardDisk& copy) { return copy.disk.place.host == host; };
    const auto is_twin = [&](const ShardDisk& copy) { return is_here(copy) && copy.shard == shard; };
    const auto load = std::ranges::count_if(state_.shards, is_here);
    const auto twins = std::ranges::count_if(state_.shards, is_twin);
    if ((best && load >= best_load) || twins > (is_last_host(host, shard) ? 1 : 0)) continue;
    const bool may_wait = twins > 0 && may_wait_for_room(host, shard);
    if (!may_wait && !has_room(host, shard) && !copies_of(shard).empty()) continue;
    if (const auto place = pool_.free_place(host, Role::vault)) {
      best = place;
      best_load = load;
    }
  }
  return best;
}

// The word of other seats ends at the first segment that they lack. If it has receded, one of them may be
// making room, and would lose this seat's word if a lower shard were stopped here. A gap that has lasted for
// a lease is not waited for.
void VaultKeeper::watch_others_word() {
  const ReplicaDisk* witness = state_.replica(state_.seated);
  const ReplicaReport* report = witness != nullptr ? pool_.replica_report(witness->disk) : nullptr;
  const SegmentNumber word = report != nullptr ? report->archive.held_elsewhere_below : 0;
  const Time now = runtime_.now();
  word_has_receded_ = word < furthest_word_ && std::chrono::abs(now - furthest_word_at_) < schedule_.lease();
  if (word_has_receded_) return;
  furthest_word_ = word;
  furthest_word_at_ = now;
}

// All the copies that wait are stopped together. The seat then becomes whole before it stops any more, or
// the others would never have its word. It does not wait for that for longer than a lease.
bool VaultKeeper::may_begin_making_room() const {
  const Time now = runtime_.now();
  const bool is_at_work =
      !state_.missing_shards.empty() ||
      std::ranges::any_of(retirements_, [](const auto& one) { return one.second.makes_room; });
  if (is_at_work && std::chrono::abs(now - began_making_room_) < schedule_.lease()) return false;
  return !word_has_receded_ && schedule_.may_make_room(now);
}

void VaultKeeper::keep_alive(ShardDisk& copy) {
  if (!is_lost(pool_.condition(copy.disk)) || waits_for_room(copy)) return;
  const std::string why = pool_.trouble(copy.disk);
  const bool ran_before = copy.disk.order.serial != 0;
  if (pool_.restart(copy.disk) && ran_before) {
    runtime_.warn("restarting shard {} on its own disk: {}", copy.shard, why);
  }
}

// The old copy is stopped first, so that it gains nothing more. All that it holds was sealed before then, so
// a read of the ledger that is ordered afterwards covers it. The copy's own word on what it holds is not
// needed.
void VaultKeeper::retire(ShardDisk& old, const ShardDisk& newest) {
  Disk& disk = old.disk;
  Retirement& retirement = retirements_[disk.incarnation];
  // If neither can run, the later one makes room on other seats' word. The earlier stays until it is copied,
  // unless it leaves no room for that.
  const bool is_later = disk.incarnation > newest.disk.incarnation;
  const bool gives_way = (is_later || crowds_out(old, newest)) && is_held_elsewhere(old.shard);
  const bool is_copied = holds(newest, watch_.sealed());
  const bool caught_up = watch_.header() && (gives_way || is_copied);
  if (caught_up) retirement.caught_up_at = runtime_.now();
  if (!disk.is_ordered_to<Kill>()) {
    retirement.read.reset();
    retirement.stopped_at.reset();
    retirement.asked_for_replica = false;
    retirement.makes_room = false;
    // Seats that stopped their whole copies together would take away each other's word.
    const Time now = runtime_.now();
    if (caught_up && !is_copied && !is_later && disk.order.serial != 0) {
      if (now < retirement.stays_until || !may_make_room_) return keep_alive(old);
      retirement.makes_room = true;
      began_making_room_ = now;
    }
    // A disk on which nothing was ever started has no process to stop.
    return caught_up && disk.order.serial != 0 ? pool_.kill(disk) : keep_alive(old);
  }
  if (gains_no_more(disk) && !retirement.read) retirement.read = watch_.read_ledger();
  if (!gains_no_more(disk) || !retirement.stopped_at) {
    retirement.stopped_at = runtime_.now();
    retirement.last_serial = state_.last_serial;
  }
  if (caught_up && !is_copied) {
    if (runtime_.now() < *retirement.stopped_at + giving_way_delay) return;
    // That word must be from after this copy stopped, or seats could each wipe theirs on the strength of the
    // others'. Any link may be slow, so only a process that was started since then can show that.
    const auto confirms = [&](const ReplicaDisk& replica) {
      return replica.disk.order.serial > retirement.last_serial && is_held_elsewhere(old.shard, &replica);
    };
    if (std::ranges::none_of(state_.replicas, confirms)) {
      wants_new_replica_ = retirement.asked_for_replica = true;
      return;
    }
  }
  // Starting the copy again makes the new replica's word worthless, and another would have to be built.
  const Duration patience = retirement.asked_for_replica ? schedule_.slack() : catch_up_limit;
  if (caught_up && retirement.read && watch_.has_read(*retirement.read)) {
    runtime_.info("wiping the old copy of shard {}", old.shard);
    if (!is_later) {
      ++state_.shard_rebuilds;
      slow_starts_borne_.erase(old.shard);
      crowded_.erase(old.shard);
      missing_reads_.erase(old.shard);
      if (!is_copied && std::ranges::count(state_.missing_shards, old.shard) == 0)
        state_.missing_shards.push_back(old.shard);
    } else if (starts_too_slowly(old)) {
      slow_starts_borne_[old.shard] = std::min(disk.slow_starts, most_slow_starts_borne);
    } else if (is_last_host(disk.place.host) &&
               std::ranges::any_of(copies_of(old.shard),
                                   [&](const ShardDisk* one) { return is_earlier_twin(*one, old); })) {
      crowded_.insert(old.shard);
    }
    // A host that is only slow is given more time first.
    if (is_later && (!starts_too_slowly(old) || disk.slow_starts > most_slow_starts_borne))
      avoid_host_of(old);
    pool_.wipe(disk);
  } else if (runtime_.now() > std::max(disk.ordered, retirement.caught_up_at) + patience) {
    retirement.stays_until = runtime_.now() + making_room_retry_delay;
    keep_alive(old);
  }
}

bool VaultKeeper::gains_no_more(const Disk& disk) const {
  const Condition condition = pool_.condition(disk);
  return condition == Condition::stopped ||
         (condition == Condition::unreachable && runtime_.now() > disk.ordered + schedule_.lease());
}

// A process that hangs as it starts lasts too long to count as a quick restart. The host may merely be slow,
// so each copy that is given up for this earns the next one more try, which is twice as long.
bool VaultKeeper::starts_too_slowly(const ShardDisk& copy) const {
  const auto borne = slow_starts_borne_.find(copy.shard);
  return copy.disk.slow_starts > (borne == slow_starts_borne_.end() ? 0 : borne->second);
}

bool VaultKeeper::keeps_failing(const ShardDisk& copy) const {
  const Disk& disk = copy.disk;
  if (is_cut_off(copy) || is_stuck(copy) || outgrown_.contains(disk.incarnation)) return true;
  return (disk.quick_restarts >= restarts_before_moving || starts_too_slowly(copy)) &&
         (pool_.vault_report(disk) == nullptr || runtime_.now() < disk.ordered + Pool::stable_run);
}

bool VaultKeeper::is_held_elsewhere(u32 shard) const {
  return is_held_elsewhere(shard, state_.replica(state_.seated));
}

bool VaultKeeper::is_held_elsewhere(u32 shard, const ReplicaDisk* witness) const {
  const ReplicaReport* report = witness != nullptr ? pool_.replica_report(witness->disk) : nullptr;
  return report != nullptr &&
         report->archive.held_elsewhere_below >= std::min(watch_.sealed(), settings_.range_of(shard).end);
}

bool VaultKeeper::holds(const ShardDisk& copy, SegmentNumber sealed) const {
  const VaultReport* report = pool_.vault_report(copy.disk);
  const SegmentRange range = settings_.range_of(copy.shard);
  return report != nullptr && report->sealed &&
         std::max(report->held_below, range.first) >= std::min(sealed, range.end);
}

bool VaultKeeper::holds_all() const {
  if (state_.shard_count < shards_needed()) return false;
  const auto is_full = [&](const ShardDisk* copy) { return holds(*copy, watch_.sealed()); };
  for (u32 shard = 0; shard < state_.shard_count; ++shard) {
    if (std::ranges::none_of(copies_of(shard), is_full)) return false;
  }
  return true;
}

bool VaultKeeper::lacks_bay() const {
  for (u32 shard = 0; shard < shards_needed(); ++shard) {
    const Copies copies = copies_of(shard);
    if ((copies.empty() || wants_new_copy(copies)) && !fresh_place(shard)) return true;
  }
  return false;
}

bool VaultKeeper::has_files(const ShardDisk& copy, SegmentNumber sealed) const {
  const VaultReport* report = pool_.vault_report(copy.disk);
  return report != nullptr && report->present_below >= std::min(sealed, settings_.range_of(copy.shard).end);
}

void VaultKeeper::describe(WardenStatus& status) const {
  status.history_complete =
      has_vault_hosts_ && watch_.header() && watch_.sealed() <= state_.shard_count * settings_.shard_segments;
  for (u32 shard = 0; shard < state_.shard_count; ++shard) describe_shard(shard, status);
  for (const ShardDisk& copy : state_.shards) {
    if (!failed_wipes_.contains(copy.disk.incarnation)) continue;
    status.alarms.push_back(
        {"wipe_delayed", fmt::format("{} fails to wipe a copy of shard {}",
                                     settings_.hosts[copy.disk.place.host].name, copy.shard)});
  }
  if (state_.shard_count < shards_needed()) {
    status.alarms.push_back({"no_free_host", "the journal needs another shard, and no vault bay is free"});
  }
}

void VaultKeeper::describe_shard(u32 shard, WardenStatus& status) const {
  const Time now = runtime_.now();
  const Copies copies = copies_of(shard);
  const SegmentNumber expected = watch_.sealed() - std::min(watch_.sealed(), segments_in_flight);
  u64 bytes = 0;
  u64 damaged = 0;
  bool complete = false;
  bool runs = false;
  for (const ShardDisk* copy : copies) {
    if (const VaultReport* report = pool_.vault_report(copy->disk)) {
      bytes = std::max(bytes, report->bytes);
      damaged = std::max(damaged, report->damaged);
    }
    complete = complete || holds(*copy, expected) || (copy != copies.back() && has_files(*copy, expected));
    runs = runs || pool_.vault_report(copy->disk) != nullptr ||
           pool_.condition(copy->disk) == Condition::changing;
  }
  status.history_bytes += bytes;
  status.history_complete = status.history_complete && complete;

  const Disk& newest = copies.back()->disk;
  const auto alarm = [&](const char* name, std::string_view detail) {
    status.alarms.push_back({name, fmt::format("shard {}: {}", shard, detail)});
  };
  if (!runs) alarm("shard_down", pool_.trouble(newest));
  if (damaged > 0) alarm("segment_damaged", fmt::format("{} segments are damaged or unreadable", damaged));
  // After a slow copy the next is due at once, and waits only for the old one's bay to be emptied.
  const bool frees_a_bay = std::ranges::any_of(state_.shards, [&](const ShardDisk& copy) {
    return copy.shard == shard && copy.disk.is_ordered_to<Wipe>() &&
           (pool_.condition(copy.disk) == Condition::changing ||
            pool_.condition(copy.disk) == Condition::wiped);
  });
  if (((wants_new_copy(copies) && !fresh_place(shard)) || waits_for_room(*copies.back())) && !frees_a_bay)
    alarm("no_free_host", "no vault host has both a free bay and room for a new copy");
  // A shard that has been restarted is incomplete until it has checked its disk again.
  const Time since = copies.size() > 1 ? newest.created : newest.ordered;
  if (newest.order.serial != 0 && (copies.size() > 1 || !complete) && now > since + schedule_.slack()) {
    alarm("slow_copy", fmt::format("not finished after {:.0f} s", in_seconds(now - since)));
  }
}

}  // namespace keelhold
