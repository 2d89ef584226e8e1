# W720: Two seats that come back from snapshots lose a confirmed transfer

**How it showed.** Seats 0, 1 and 2 of four confirm a transfer while seat 3 is paused. Then every machine of seats 0 and 1 comes back from an earlier snapshot, while seat 2 is paused.
Seats 0, 1 and 3 go on, and serve the old balance. Nobody is hostile, and seat 2 has the transfer throughout.

**Found by** a model testing the core on real processes. It shows in every run.

**Cause.** A resumed replica takes its votes from its own disk and its own seat's witnesses, and asks nobody else. If all of those are old, it votes as if it had never locked the transfer's block.
Two such seats and one that never saw the block make a quorum. The threat model counts a restored seat among the f faulty ones, but a seat with old disks should catch up before it votes.

**Open.** The three seats see exactly what they would see after a power cut beside a dead seat, and today the cluster resumes from that unaided. So any fix must make it wait in both cases, and give the operators a way to end the wait.
Asking the other seats once is not enough: in a model, a commit that is still in flight completes after they have answered, and a second restore then loses its block.

Until it is fixed, start no seat from snapshots unless all the others are up, and restore at most f seats at a time.

**Test.** `RestoredSeats.TwoWaitForTheOnlySeatThatHasAConfirmedTransfer` is expected to fail.
