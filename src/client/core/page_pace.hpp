#pragma once

#include <algorithm>

#include "protocol/feed.hpp"

namespace keelhold {

// How much of a long page a gateway asks for at once. Payments' answers queue behind a part, so it is kept
// short if its length is what takes the time. If a short part is as slow, as from a distant seat or a slow
// store, nothing would be gained, and parts grow again.
class PagePace {
 public:
  // With their proofs, these take 70 ms at 1 Mbit/s.
  static constexpr u64 min_part = 16;
  static constexpr Duration quick = 100ms;

  u64 part() const { return part_; }
  // For a part. Zero while they come quickly.
  Duration timeout() const { return 4 * of_min_part_; }

  void on_part(u64 entries, Duration taken) {
    if (entries < min_part) return;
    of_min_part_ = entries == min_part ? taken : std::min(of_min_part_, taken);
    const Duration target = std::max(quick, 2 * of_min_part_);
    const u64 fitting =
        entries * static_cast<u64>(target.count()) / static_cast<u64>(std::max(taken, 1us).count());
    part_ = std::clamp<u64>(taken <= target ? std::max(part_, fitting) : fitting, min_part,
                            PageQuery::max_entries);
    // Only a short part shows whether the length was the cause.
    if (taken > 2 * target) part_ = min_part;
  }

 private:
  u64 part_ = PageQuery::max_entries;
  Duration of_min_part_{};
};

}  // namespace keelhold
