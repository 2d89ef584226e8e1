#include "disaster/rival_segments.hpp"

#include <algorithm>

#include "audit/any_entry.hpp"
#include "disaster/abandoned_recovery.hpp"

namespace keelhold {
namespace {

// Nothing for those that are damaged.
using Versions = std::map<Digest, std::optional<Bytes>>;

class Trial {
 public:
  Trial(const Cluster& cluster, SurvivingHistory& history, Seat seat)
      : cluster_(cluster), descent_(cluster.genesis().descent), history_(history), seat_(seat) {}

  NextSegment next_after(Reenactment& so_far) {
    Versions held = versions_after(so_far);
    const bool has_leap = drop_leaps(held, so_far);
    const bool is_in_doubt = held.size() > 1 || may_be_given_up(so_far);
    NextSegment next{.has_only_rivals = held.empty() ? has_leap : is_past_recovery(so_far)};
    for (auto& [root, entries] : held) {
      if (entries && is_in_doubt && !leads_on(so_far.fork(), *entries)) continue;
      next.has_only_rivals = false;
      if (entries) next.versions[root] = std::move(*entries);
    }
    drop_restatements(next.versions);
    // What could not be read may be the journal's own, or may have told it from a rival.
    return has_unread_ ? NextSegment{} : next;
  }

 private:
  SegmentNumber number_after(const Reenactment& so_far) const {
    return so_far.size() / cluster_.segment_entries();
  }

  bool is_past_recovery(const Reenactment& so_far) const {
    return descent_ && so_far.size() >= descent_->journal_size;
  }

  Versions versions_after(const Reenactment& so_far) {
    const u64 failures = history_.failures(seat_);
    bool is_unlisted = false;
    Versions all;
    for (const SurvivingDisk& disk : history_.holders_of(number_after(so_far))) {
      if (disk.seat != seat_) continue;
      Versions on_disk = history_.versions_on(disk, number_after(so_far));
      is_unlisted = is_unlisted || on_disk.empty();
      for (auto& [root, entries] : on_disk) {
        if (!all[root]) all[root] = std::move(entries);
      }
    }
    const bool lacks_one =
        is_unlisted || std::ranges::any_of(all, [](const auto& one) { return !one.second; });
    has_unread_ = has_unread_ || (lacks_one && history_.failures(seat_) > failures);
    return all;
  }

  // Says whether there were any. Those that this cluster was founded on stay.
  bool drop_leaps(Versions& versions, const Reenactment& so_far) const {
    if ((number_after(so_far) + 1) * cluster_.segment_entries() <= cluster_.first_entries()) return false;
    const auto is_leap = [](const auto& version) {
      return version.second && ends_in_a_leap(*version.second);
    };
    return std::erase_if(versions, is_leap) > 0;
  }

  // A copy of the ledger is too dear for every segment. Those that were given up run on without a gap from
  // where this cluster began.
  bool may_be_given_up(const Reenactment& so_far) {
    if (!is_past_recovery(so_far)) return false;
    const SegmentNumber number = number_after(so_far);
    if (number == descent_->journal_size / cluster_.segment_entries()) return true;
    const u64 failures = history_.failures();
    std::set<Digest> before;
    if (const auto root = history_.root_of(number - 1)) before.insert(*root);
    for (const SurvivingDisk& disk : history_.holders_of(number - 1)) {
      for (const Digest& root : history_.roots_named_on(disk, number - 1)) before.insert(root);
    }
    return before.size() > 1 || history_.failures() > failures;
  }

  bool leads_on(Reenactment copy, ByteView segment) {
    const auto rest = copy.rest_of(segment);
    if (!rest) return false;
    const u64 size_before = copy.size();
    for (const ByteView entry : split_entries(*rest)) {
      if (!copy.add(entry)) return false;
      if (!descent_ || copy.size() != descent_->journal_size) continue;
      if (!copy.end_block() || copy.journal().root() != descent_->journal_root) return false;
    }
    const bool is_anchored = !descent_ || is_past_recovery(copy);
    // A long call may span it, and is executed only at its end.
    if (is_anchored && copy.journal().size() > size_before) return true;
    Versions further = versions_after(copy);
    drop_leaps(further, copy);
    if (further.empty()) return is_anchored;
    return std::ranges::any_of(further, [&](const auto& version) {
      return version.second && leads_on(further.size() > 1 ? copy.fork() : std::move(copy), *version.second);
    });
  }

  const Cluster& cluster_;
  const std::optional<Descent>& descent_;
  SurvivingHistory& history_;
  const Seat seat_;
  bool has_unread_ = false;
};

}  // namespace

NextSegment next_segment(const Cluster& cluster, SurvivingHistory& history, Seat seat, Reenactment& so_far) {
  return Trial(cluster, history, seat).next_after(so_far);
}

}  // namespace keelhold
