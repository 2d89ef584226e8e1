# R739: Slow disks raise `batches_lost`

**How it showed.** With small segments and syncs of 250 ms in two seats, the alarm said that no replica had all of a block. Nothing was lost, and the cluster went on when the disks were quick again. The runbook's entry leads to `recover`. On real processes it shows only in some runs.

**Found by** a model testing under load.

**Cause.** Execution waits while checkpoints or the log are congested. `Replica::missing_block` names any decided block that has waited 5 s, and does not ask whether its batches are at hand.

**Fix.** The 5 s count only while the replica has nothing to work on. They begin again whenever it waits for its own log, checkpoints or executor, reads its own log, or gets another batch of the block or piece of a checkpoint.
So a long fetch of a large state raises no alarm either. Going through damaged checkpoints in turn does not count as work.

**Rejected.** An alarm of its own for congestion: `disk_slow` and `replica_lagging` are there for a slow seat.

**Cost.** None. If every seat that has a block takes over 5 s to send any of it, the alarm is still raised.

**Test.** `MisleadingAlarms.SlowCheckpointsAreNotCalledLostBatches`.
