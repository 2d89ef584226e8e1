#pragma once

#include "base/allowance.hpp"
#include "vault/store_prover.hpp"

namespace keelhold {

// Finds out whether a store still has every object that was sealed when the vault started. The filler cannot
// tell, because it takes an index for all that is below it.
//
// An object's name carries its root, so one listing shows 256 of them, and none is read. The census is paced,
// and goes on where the last vault's stopped, so its cost in a period is bounded however long the journal is.
// Once complete it is repeated, more slowly, since files can vanish under a running vault too.
class StoreCensus {
 public:
  StoreCensus(const StoreFiller::Parts& parts, StoreReader& store, StoreProver& prover, SegmentNumber first);

  // Call it once the filler has surveyed the store.
  Time poll();

  Census state() const { return state_; }
  SegmentNumber counted_below() const { return next_; }

 private:
  class Walk;

  Time recount(Time now);
  // Starts to look for the covered segments from `first` to the end of their folder, or to `end`. False if
  // `first` is not covered.
  bool count_from(SegmentNumber first, SegmentNumber end,
                  std::function<void(const Stored<>&, SegmentNumber reached)> done);

  StoreFiller::Parts parts_;
  StoreProver& prover_;
  std::shared_ptr<Walk> walk_;  // used by one job at a time
  Allowance pace_;
  Census state_ = Census::stalled;
  SegmentNumber next_;
  std::optional<SegmentNumber> end_;
  SegmentNumber next_recounted_ = 0;
  Time resumes_;  // never, while a job runs
};

}  // namespace keelhold
