# R1203: `audit --store` on an old backup accuses a sound journal

**How it showed.** A recovery gave up some segments, and a second recovery followed. With a store's backup from before the first, the audit said that a journal entry was wrong, and did not mention the store.

**Found by** a model testing the operator's tools, on a real deployment.

**Cause.** The audit asked the cluster only about the segment in which the latest recovery ended. So it replayed those that the first had given up, and the next true entry broke a rule.

**Fix.** It also asks wherever the genesis file says that positions leap. After a copy or a saved state, an entry that breaks a rule is reported with that other possible cause, as a wrong root already was.

**A first fix** asked about every segment up to the latest recovery. A model testing it showed that a good backup then failed if the cluster had lost a segment, which is just when the backup is needed.

**What remains.** Recoveries by releases before 0.3.0 left no leap. There the audit still fails, but names the copy as a possible cause.

**Cost.** One query for each recovery.

**Test.** `test_segments_that_an_earlier_recovery_gave_up_accuse_no_journal`. Its last step holds the first fix's fault.
