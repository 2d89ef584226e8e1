# C2301: After a recovery the office has no delegation, so a restore brings dismissed officers back

**How it showed.** A cluster was recovered on many machines, and later restored from an off-site store that ended before a dismissal. The dismissed officers created 1,000,000,000.

**Found by** a model testing the operators' tools.

**Cause.** `join` did not carry `delegation`. Copied by hand, that file had no signature for the new cluster, and `--delegation` refused the old cluster's motion.

**Fix.** The founding states the delegation. `join` notes it, and `recover` restates it. If a backup has the note and not the founding, `recover` refuses disks that lack it. `--delegation` takes the parent cluster's motion if it is the one noted, which serves clusters that 0.4.0 recovered.

**Cost.** A backup needs `founding.motion`.

**Test.** `test_a_dismissal_and_the_version_outlive_a_second_recovery_from_an_older_store`.
