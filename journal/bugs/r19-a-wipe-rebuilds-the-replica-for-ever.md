# R19: A wipe has the replica rebuilt for ever

**How it showed.** In review of [R14's fix](r14-late-word-wipes-a-shard.md). A seat whose two copies of a shard could not run rebuilt its replica every half minute, and never wiped either.
With `kill_first` it was enough that a successor fetched for 10 s. Without it, one hostile seat could do the same, by keeping its word from each new replica for 7 s.

**Found by** a review of R14's fix.

**Cause.** After 5 s without the incumbent's word, the stopped copy was started again. The new replica was then older than the next stop, so another was needed.

**Fix.** Once a rebuild has been asked for, the copy stays stopped until the word has been missing for the schedule's slack, which is the time that a rebuild is given.
The conditions for wiping it have not changed.

**Tests.** `SpoiledCopies.*` in `unit_warden`.

**Cost.** Such a copy is tried again after a quarter of the period, not after 5 s. While both copies fail, a hostile seat can still cause one rebuild in each such time.
