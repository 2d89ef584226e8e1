# R721: One true disk is not enough if the others are far behind

**How it showed.** Three of four replicas' disks come back 20 s old, at 800 requests a second. The fourth disk and every witness are true, and all seats are up.
Nothing is answered in 90 s. The three stay at their old block and raise `batches_lost`. Nothing is lost, and under a light load they catch up.

**Found by** a model testing the core on real processes.

**Cause.** The true replica has dropped the blocks below its oldest checkpoint, so the others need a checkpoint. They fetch one only if f+1 seats name it (`ReplicaPeers::newest_checkpoint`), and one seat does.
The existing tests set the disks back by a single transfer.

**Fix.** One seat's word for a checkpoint cannot be taken, since that seat may be hostile. But every honest replica writes the same checkpoints. So a replica leaves the name of its newest with its witnesses, and takes that one from any seat.
[R10](r10-a-block-at-only-one-other-seat.md)'s rule then leads from there to the block that its votes rest on.

That was not all. The true replica may not have executed the last few blocks that the others had, and then no seat's blocks reached the end of the gap. The witnesses hold those blocks in their locks. So a replica tries its own locks as the end of each seat's offer, and the digest of the chain decides.

**Rejected.** Keeping all blocks for longer only moves the limit. Taking one seat's checkpoint by its header is unsafe, since a header does not cover the accounts.

**What cannot be verified.** If the witnesses are old too, or the true seat has dropped that checkpoint, nothing that the replica trusts names a later state. `batches_lost` then says to wipe nothing, and to run `recover` on all seats' disks.

**Cost.** 40 bytes in each write to a witness. The layout of a witness's copy changed, within format 3.

**Tests.** `RestoredSeats.OneTrueDiskIsEnoughHoweverOldTheOthersAre`, `OneTrueDisk.*`.
