# R721: One true disk is not enough if the others are far behind

**How it showed.** Three of four replicas' disks come back 20 s old, at 800 requests a second. The fourth disk and every witness are true, and all seats are up.
Nothing is answered in 90 s. The three stay at their old block and raise `batches_lost`. Nothing is lost, and under a light load they catch up.

**Found by** a model testing the core on real processes.

**Cause.** The true replica has dropped the blocks below its oldest checkpoint, so the others need a checkpoint. They fetch one only if f+1 seats name it (`ReplicaPeers::newest_checkpoint`), and one seat does.
The existing tests set the disks back by a single transfer.

**Open.** One seat's word for a checkpoint cannot be taken, since that seat may be hostile. A replica could check it against a name that it had left with its own witnesses, as [R10](r10-a-block-at-only-one-other-seat.md) checks one seat's blocks against the replica's own log. That is not built.

**Test.** `RestoredSeats.OneTrueDiskIsEnoughHoweverOldTheOthersAre` is expected to fail.
