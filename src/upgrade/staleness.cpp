#include "upgrade/staleness.hpp"

#include "witness/shell/run.hpp"

namespace keelhold {
namespace {

class StalenessChecks {
 public:
  StalenessChecks(const Cluster& cluster, const UpgradeTerms& terms, format1::Format format)
      : cluster_(cluster), terms_(terms), format_(format) {}

  Expected<> run(const Home& home) {
    const auto files = folders_.open(home.path);
    KEELHOLD_TRY(files);
    KEELHOLD_TRY(format_ == 1 ? check_marks(home.seat, **files) : check_witness(home));
    if (home.is_host_of(Role::replica)) KEELHOLD_TRY(check_disks(home));
    return check_seated(home.seat, **files);
  }

 private:
  // A mark is overwritten when its bay is used again, so after enough rebuilds only this shows a later run.
  // A successor that was merely started or offered proves nothing: the stop may have come in a handover.
  Expected<> check_seated(Seat seat, Files& home) const {
    const auto seated = format1::read_seated(home, cluster_.id(), format_);
    KEELHOLD_TRY(seated);
    // A late seat's old warden may have read the roster of the upgraded cluster.
    if (*seated == terms_.first_incarnation_of(seat)) return {};
    if (*seated <= terms_.last.roster[seat]) return {};
    return failure(
        "the motion ends with incarnation {} in seat {}, which has since been rebuilt as {}. If the old "
        "release has run since the disks were copied, the motion must not be applied anywhere",
        terms_.last.roster[seat], seat, *seated);
  }

  // They reach the wardens and hosts that have no old disk to compare.
  Expected<> check_marks(Seat seat, Files& home) const {
    const auto log = std::ranges::find(terms_.logs, seat, &UpgradedLog::seat);
    if (log == terms_.logs.end()) return {};
    const auto marks = format1::read_marks(home);
    KEELHOLD_TRY(marks);
    for (const format1::BayMark& one : *marks) {
      if (one.incarnation != log->incarnation || one.mark <= format1::VoteMark{log->file, log->records})
        continue;
      return failure(
          "its marks show votes of seat {} that the motion's copy of its disk lacks. If the old release has "
          "run "
          "since that was made, the motion must not be applied anywhere",
          seat);
    }
    return {};
  }

  Expected<> check_disks(const Home& home) {
    const auto disks = folders_.disks_under(home.path / "disks");
    KEELHOLD_TRY(disks);
    for (Files* disk : *disks) {
      const auto reach = format1::reach_of(*disk, format_);
      KEELHOLD_TRY(reach);
      const bool has_executed = reach->executed > terms_.last.height;
      if (!has_executed && !reach->locked.contains(next_block())) continue;
      return failure(
          "a disk has {} block {}, and the motion ends at {}. If the old release has run since, the "
          "motion must not be applied anywhere. If it has not, or this seat was broken into, add "
          "--ignore-seat",
          has_executed ? "executed" : "locked", std::max(reach->executed, next_block().second),
          terms_.last.height);
    }
    return {};
  }

  Expected<> check_witness(const Home& home) {
    const auto witnesses = folders_.witnesses_under(witness_directory(home.path));
    KEELHOLD_TRY(witnesses);
    for (Files* witness : *witnesses) {
      const auto copies = format1::read_witness_copies(cluster_.id(), home.seat, *witness);
      KEELHOLD_TRY(copies);
      if (std::ranges::none_of(*copies, [&](const auto& copy) { return is_later(copy); })) continue;
      return failure(
          "its witness has votes of seat {} beyond block {}, where the motion ends. The motion must not be "
          "applied "
          "anywhere: propose again, from new copies of the disks and of every `witness` folder",
          home.seat, terms_.last.height);
    }
    return {};
  }

  bool is_later(const format1::WitnessCopy& copy) const {
    const auto block_of = [](const format1::Lock& lock) {
      return std::pair(lock.block.epoch, lock.block.height);
    };
    return copy.reach() > terms_.last.height || std::ranges::count(copy.locks, next_block(), block_of) > 0;
  }

  // If any later transfer was confirmed, 2f + 1 seats have locked this one.
  std::pair<Epoch, Height> next_block() const { return {terms_.last.epoch, terms_.last.height + 1}; }

  const Cluster& cluster_;
  const UpgradeTerms& terms_;
  format1::Format format_;
  OpenFolders folders_;
};

}  // namespace

Expected<> check_not_stale(const Cluster& cluster, const UpgradeTerms& terms, const Home& home,
                           format1::Format format) {
  return StalenessChecks(cluster, terms, format).run(home);
}

}  // namespace keelhold
