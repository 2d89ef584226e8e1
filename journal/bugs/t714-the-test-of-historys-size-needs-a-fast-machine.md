# T714: The test of history's size fails on an overloaded machine

**How it showed.** `test_a_period_costs_the_same_with_a_hundred_times_the_history` failed twice: with three clusters on four busy cores, and in a run of CI beside several testers.

**Found by** the developer, who repeated the tests of real processes.

**Cause.** From the second run's logs, and from reading. Every store had all 4,684 segments, but no replica had dropped one, so old disks were kept until no host was free.
In a cluster that begins with a history, no new segment is safe until vaults have read back and synced every earlier one, three at a time. The test has 4,527 tiny ones, and allows two minutes.

An upgrade and a recovery began in the same way. At three times 70 MB a second, 180 GB would have held up every wipe for a quarter of an hour (computed), and a segment that was lost before would have done so for good.

**Fix.** Reading back exists so that replicas may delete their copies, and no replica has a copy of what the cluster began with. So the mark starts there. A replica takes that size from the genesis file, or from the operators' signed upgrade on its first disk.
Like the mark on its disk, that counts only as its seat's word, of f+1. The census and the scrub cover the old segments, as they cover all that is safe.

Confirming more segments at once was rejected: the wait would still grow with the journal.

**Cost.** Damage from before the start is found by the scrub or a query, and no longer in the first minutes.

**Test.** `SafeMark.BeginsAfterTheHistoryThatTheClusterBeganWith`.
