# W647: A second restore gives the first one's ids out again

**How it showed.** A cluster was restored from segments, served, and was lost before a checkpoint or segment of its own survived. After the next restore, a new payment got the id of one that was lost.

**Found by** the developer, while fixing [R645](r645-kept-stores-cannot-be-restored-again.md).

**Cause.** Ids leap to the ledger's time in microseconds, or by that much if they are beyond it. The first leap was in the journal's lost end, so the second started from the same journal and time.

**Fix.** The genesis file states how long the journal was after the last recovery. If less survives, that leap is made again first. To leap by the clock was rejected, since each operator must get the same ledger from the same disks.

**Tests.** `test_a_second_restore_from_the_same_segments_repeats_no_id`.

**Cost.** One more entry for each book in that case. The genesis file tells only of the last recovery, so a third restore from the very same segments would repeat the second's ids.
