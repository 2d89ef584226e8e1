# S191: Witnesses whose syncs take over 2 s are given up at every write

**How it showed.** In the simulator, with 2.5 s for each sync at every witness, a payment had no answer after 120 s. With the same syncs on the replicas' own disks it took 15 to 20 s, and with 1.9 s at the witnesses 4 to 8 s.

**Found by** a review of the witnesses, and then a scenario.

**Cause.** A replica gives a witness 2 s, and twice as long after each timeout. But any answer set that back to 2 s. So each record was written, given up, and written again over a new connection, which took 5 s.

**Fix.** Only an answer within 1 s shortens the timeout again. Four payments then took 30, 2.5, 15 and 12.5 s.

**Tests.** `TroubledWitnesses.AClusterWhoseDisksAllTakeSecondsToSyncStillServes`. Mutant `witness-timeout-forgotten`.

**Cost.** A witness that was slow and then loses power is dialled again later, after up to 32 s. With syncs of 4 s in every seat nothing is answered within 60 s, whether they are the witnesses' or the replicas' own.
