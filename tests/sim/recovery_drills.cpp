#include "sim/recovery_drills.hpp"

#include <fmt/ranges.h>

#include "disaster/findings.hpp"
#include "disaster/salvage.hpp"
#include "ledger/ledger_reads.hpp"
#include "sim/replacement_drill.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 drills_per_run = 3;
constexpr u64 wrecks_per_drill = 8;
// While a block is on its way, the disks differ most.
constexpr Duration poll_gap = 1ms;
constexpr Duration longest_wait = 500ms;

}  // namespace

bool has_recovery_drills(u64 seed) {
  return seed % 4 == 0;
}

RecoveryDrills::RecoveryDrills(World& world, const DiskFaults& disks, u64 seed)
    : world_(world),
      disks_(disks),
      stage_(world.stage),
      random_(seed ^ 0x5a17a6e),
      ending_random_(seed ^ 0x57a1e) {
  if (!has_recovery_drills(seed)) return;
  for (u64 count = 0; count < drills_per_run; ++count)
    stage_.scheduler.after(random_.between(Duration(100ms), world.plan.storm),
                           [this] { await_entries(stage_.now() + longest_wait, journal_size()); });
}

u64 RecoveryDrills::journal_size() const {
  return stage_.watch.newest() != nullptr ? stage_.watch.newest()->journal_size : 0;
}

void RecoveryDrills::await_entries(Time deadline, u64 size_before) {
  if (stage_.now() >= deadline || journal_size() > size_before) return drill();
  stage_.scheduler.after(poll_gap, [=, this] { await_entries(deadline, size_before); });
}

void RecoveryDrills::drill() {
  if (stage_.watch.newest() == nullptr) return;
  DiskCopies present = copy_disks(world_, random_);
  const DiskCopies witnesses = copy_witnesses(world_);
  for (u64 count = 0; count < wrecks_per_drill; ++count) {
    Wreck wreck =
        draw_wreck(stage_, random_, present, copies_.empty() ? DiskCopies{} : random_.pick(copies_));
    Wreck witnessed = wreck;
    witnessed.witnesses = witnesses;
    recover(witnessed, {});
    // The rest have only those witnesses that alone can show a log to be old.
    std::ranges::copy_if(witnesses, std::back_inserter(wreck.witnesses),
                         [&](const DiskCopy& copy) { return disks_.is_rolled_back(copy.lease.seat); });
    if (recover(wreck, {}) || wreck.disks.empty()) continue;
    // Neither choice may spoil what is proved or claimed, even if a liar's locks are accepted.
    LockChoices everybody;
    for (const DiskCopy& disk : wreck.disks) everybody.accepted.insert(disk.lease.seat);
    if (recover(wreck, {}, everybody)) stage_.count("recoveries on accepted locks");
    if (recover(wreck, {}, {.leave_out = true})) stage_.count("recoveries that left out blocks in doubt");
    const Seat trusted = random_.pick(wreck.disks).lease.seat;
    if (!wreck.tainted.contains(trusted)) recover(wreck, trusted);
  }
  if (const auto kept = drill_replacements(stage_, ending_random_, present); !kept)
    stage_.fail("{}", kept.error().message);
  copies_.push_back(std::move(present));
}

bool RecoveryDrills::recover(const Wreck& wreck, std::optional<Seat> trusted, const LockChoices& locks) {
  Recovery recovery;
  auto salvaged = salvage_journal(
      stage_, {wreck.survivors(), stage_.keys.gateway_keys(), trusted, false, locks}, recovery.journal);
  if (!salvaged) {
    stage_.note("a recovery is refused: {}", salvaged.error().message);
    stage_.count("recoveries refused");
    return false;
  }
  const LedgerState& state = salvaged->ledger.state();
  for (const MemberRow& member : state.members())
    recovery.members.push_back({recovery.journal.size(), report_on(state, ShowMember{member.id}).value()});
  const Descent& descent = salvaged->descent;
  const bool is_complete = must_be_complete(wreck, descent);
  recovery.must_match = std::max(descent.proved_size, is_complete ? journal_size() : 0);
  recovery.description = fmt::format(
      "the recovery at {:.6f} s ({} of {} entries proved, {} executed, logs {}, intact {}, trusted {}, liars "
      "{}, tainted {})",
      in_seconds(stage_.scheduler.elapsed()), descent.proved_size, descent.journal_size, journal_size(),
      descent.survivors, intact_logs(descent.survivors, descent.flaws),
      descent.trusted ? int{*descent.trusted} : -1, wreck.liars, wreck.tainted);
  stage_.note("{}", recovery.description);
  stage_.count("recoveries");
  if (is_complete) stage_.count("recoveries that must be complete");
  if (descent.trusted) stage_.count("recoveries on trust");
  if (descent.journal_size < journal_size())
    stage_.count("recoveries that gave up saved transfers, and said so");
  recoveries_.push_back(std::move(recovery));
  return true;
}

bool RecoveryDrills::must_be_complete(const Wreck& wreck, const Descent& descent) const {
  // DiskFaults does not say which disks those are.
  if (descent.trusted || stage_.counts().contains("disks that lost votes beyond f")) return false;
  // It says Complete, so no rollback excuses it.
  if (witnessed_logs(descent.survivors, descent.flaws).size() >= stage_.cluster().quorum()) return true;
  const auto is_honest = [&](Seat seat) {
    return !wreck.liars.contains(seat) && !wreck.rolled_back.contains(seat);
  };
  return std::cmp_greater_equal(std::ranges::count_if(intact_logs(descent.survivors, descent.flaws), is_honest),
                          stage_.cluster().blocking_set());
}

Expected<> RecoveryDrills::check(std::span<const Entry> journal) const {
  for (const Recovery& recovery : recoveries_) {
    if (const auto checked = check(recovery, journal); !checked)
      return in_context(recovery.description, checked.error());
  }
  return {};
}

Expected<> RecoveryDrills::check(const Recovery& recovery, std::span<const Entry> journal) const {
  const auto same = static_cast<u64>(std::ranges::mismatch(journal, recovery.journal).in1 - journal.begin());
  if (same < recovery.must_match) return failure("entry {} is missing, or is not the cluster's", same);
  // The rest need not be what the cluster went on to decide. But it must have been asked for, and obey the
  // rules.
  const Record asked{.sent = world_.record.sent,
                     .signed_serials = world_.record.signed_serials,
                     .members = recovery.members,
                     .ring = world_.record.ring,
                     .opening_version = world_.record.opening_version};
  return check_record(world_.plan.shape.opening, asked, recovery.journal);
}

}  // namespace keelhold::sim
