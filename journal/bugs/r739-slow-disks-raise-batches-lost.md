# R739: Slow disks raise `batches_lost`

**Open.** No fix has been built.

**How it showed.** With small segments and syncs of 250 ms in two seats, the alarm said that no replica had all of a block. Nothing was lost, and the cluster went on when the disks were quick again. The runbook's entry leads to `recover`. On real processes it shows only in some runs.

**Found by** a model testing under load.

**Cause.** Execution waits while checkpoints or the log are congested. `Replica::missing_block` names any decided block that has waited 5 s, and does not ask whether its batches are at hand.

**The fix to try.** Name a block only after gathering its batches has failed, and report congestion under its own name.

**Test.** `MisleadingAlarms.SlowCheckpointsAreNotCalledLostBatches` is expected to fail.
