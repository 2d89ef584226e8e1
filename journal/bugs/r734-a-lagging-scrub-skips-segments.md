# R734: A scrub that lags skips segments in silence

**How it showed.** A vault was slowed below its `scrub_rate`. After 545 proofs in a store of 270 segments, it had missed 2 of 17 damaged ones, and said `history_complete`. On real processes it shows only in some runs.

**Found by** a model testing the stores.

**Cause.** The clock picks the scrub's place. `StoreProver::scrub` jumps there when it is 30 s behind, and a new vault starts there. It also passes over whatever is out of the cover, as a whole page is for a moment after damage is found. What is skipped is neither counted nor made up.

**Fix.** The scrub never jumps. It follows the clock's place, at twice the rate while it is behind. It waits at a segment that is out of the cover, unless the store is known to lack it.
A vault reports its place, and the warden gives that to the successor, also after a crash.

Our first version went upwards, and so chased the end of a journal that grew faster. A test of buckets on starved cores then waited in vain for a repair. A pass now goes from the newest segment down.

A list of skipped ranges was rejected, since a scrub that is always too slow would never get to it. So was a cursor with no clock: a hostile vault could then set it back in each seat that it visits, and nothing would make up for that.

**Cost.** A pass that cannot keep the rate takes longer. A warden that restarts knows only where its last vault began, so up to a period's scrubbing is done twice.

**Tests.** `LaggingScrub.*` and `VaultKeeping.TheScrubsPlaceIsHandedOnAlsoAfterACrash`.
