# R734: A scrub that lags skips segments in silence

**Open.** No fix has been built.

**How it showed.** A vault was slowed below its `scrub_rate`. After 545 proofs in a store of 270 segments, it had missed 2 of 17 damaged ones, and said `history_complete`. On real processes it shows only in some runs.

**Found by** a model testing the stores.

**Cause.** The clock picks the scrub's place. `StoreProver::scrub` jumps there when it is 30 s behind, and a new vault starts there. It also passes over whatever is out of the cover, as a whole page is for a moment after damage is found. What is skipped is neither counted nor made up.

**The fix to try.** Keep the skipped ranges, scrub them later, and hand them to the successor.

**Test.** `LaggingScrub.ReachesEverySegmentInTwoPasses` is expected to fail. It still fails without the jump alone, and passes once neither skips.
