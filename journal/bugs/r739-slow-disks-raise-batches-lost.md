# R739: Slow disks raise `batches_lost`

**How it showed.** With small segments and syncs of 250 ms in two seats, the alarm said that no replica had all of a block. Nothing was lost, and the cluster went on when the disks were quick again. The runbook's entry leads to `recover`. On real processes it shows only in some runs.

**Found by** a model testing under load.

**Cause.** Execution waits while checkpoints or the log are congested. `Replica::missing_block` names any decided block that has waited 5 s, and does not ask whether its batches are at hand.

**Fix.** The 5 s count only while the replica has nothing to work on. They begin again whenever it waits for its own log, checkpoints or executor, reads its own log, or gets another batch of the block or piece of a checkpoint.
So a long fetch of a large state raises no alarm either. Going through damaged checkpoints in turn does not count as work.

**Rejected.** An alarm of its own for congestion: `disk_slow` and `replica_lagging` are there for a slow seat.

**What that left.** The alarm was still raised if the one seat that had a block took over 5 s to send any of it, or if all links stalled. Silence was taken for a denial. Now the wait is two minutes:
- while a peer says that it has executed the block, and has not answered that it lacks the batch;
- while a checkpoint is being fetched of which no piece has come damaged;
- while the replica hears fewer than 2f other seats, or one only after 2 s.

An honest replica whose read takes one minute is ended as hung. Without any limit, a faulty seat could claim the block, never send it, and so hide a real loss.
We read every other alarm that leads to `recover` for the same mistake, and found [R975](r975-slow-witnesses-are-said-to-have-lost-votes.md).
[R1121](r1121-a-slow-seat-leads-to-recover.md) is the same, in `seats_awaited` and `votes_lost`.

**Cost.** In those three cases a real loss is named two minutes later. A replica that is restarted begins the first two waits again, so with leases under two minutes a faulty seat can keep the alarm off.

**Tests.** `MisleadingAlarms.SlowCheckpoints*`, `.Batches*`, `.ACheckpointThatIsSlow*` and `.ASeatThatNeverSends*`.
