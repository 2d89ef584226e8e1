# W720: Two seats that come back from snapshots lose a confirmed transfer

**How it showed.** Seats 0, 1 and 2 of four confirm a transfer while seat 3 is paused. Then every machine of seats 0 and 1 comes back from an earlier snapshot, while seat 2 is paused.
Seats 0, 1 and 3 go on, and serve the old balance. Nobody is hostile, and seat 2 has the transfer throughout.

**Found by** a model testing the core on real processes. It shows in every run.

**Cause.** A resumed replica took its votes from its own disk and its own seat's witnesses, and asked nobody else. If all of those were old, it voted as if it had never locked the transfer's block.
Two such seats and one that never saw the block make a quorum. The threat model counted a restored seat among the f faulty ones, but a seat with old disks should catch up before it votes.

**Fix.** [The roll call](../../docs/internals/restored-seats.md). Witnesses keep a mark in memory, which no snapshot has. A replica that finds too few marks does not vote until f+1 sure seats, or all the others, have answered it from two views, and it has saved their locks.
The three seats see exactly what they would see after a power cut beside a dead seat, so they now wait in both cases. `seats_awaited` pages, and `keelhold confirm-disks` ends the wait.

[Its entry](../the-roll-call.md) has the simpler rules that fail, and the cost.

**Tests.** `RestoredSeats.*`, of which `TwoWaitForTheOnlySeatThatHasAConfirmedTransfer` was the expected failure; `RollCallStalls.*`, `RollCalls.*` and `CallingReplicas.*`; `keelhold-sim --restores`; and `test_restored_seats.py`, under load at four and seven seats.
