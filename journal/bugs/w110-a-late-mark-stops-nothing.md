# W110: A true mark that arrives late does not stop a resumed replica

**How it showed.** Three seats confirmed a transfer. Two of them were restored from a backup, but for one spare host each, which had the true marks and started 5 s after the rest. By then both replicas had been resumed.
The wardens had the true marks for 15 s before anything could be decided. The cluster then gave the old balance, and **the money was spent again.**

**Found by** a script on real processes.

**Cause.** A mark was compared with the disk only once, in the grant. The threat model said so, which was no fix.

**Fix.** The marks gave way to [witnesses](../votes-at-witnesses.md). Their design had the same hole, since a replica read its witnesses only until it had enough copies. Now every copy is joined, however late it comes.
If it adds anything, the replica casts no vote until it has regained the state that the copy rests on, and has written the result back.

**Tests.** `test_a_host_that_boots_late_with_the_true_votes_is_heeded`, `Witnessed.ACopyThatComesLateStopsAResumedReplica`, and `NO_COPY_IS_IGNORED` in `spec/witnesses.pml`. Mutants `witness-late-copy-ignored` and `witness-news-stops-no-vote`.

**Cost.** A pause of one sync in a replica whose late witness has news. If two such seats and a third decide a block before that witness is up, the transfer is still lost: their disks and their witnesses' were old together.
