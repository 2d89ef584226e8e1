# R10: A block at only one other seat

**How it showed.** One seat's disk was emptied, one had a flipped bit in a block's record, and one had been cut off. The block was intact at the fourth, and the cluster stopped for good.

**Found by** a review of the code.

**Cause.** A replica took a block that its own log lacked only on the word of f+1 seats.

**Fix.** The state now has a running digest of all blocks. Each block's record in the log has that digest as it was before the block, and the start of each file has it too. A replica whose votes are
intact asks every peer for the blocks of a gap, and executes them once one seat's lead from its own digest to the one after the gap (`recovery/log_gap.cpp`). It then attests them, which makes f+1 for the others.

[The model](../../spec/README.md#a-gap-in-a-replicas-log) shows that two simpler rules fork: a record that names only the block before it, and one peer's word together with the replica's own lock.
One peer's commit certificate will not do either, since old keys can forge it.

**What remains.** One seat must have the whole gap, of at most 65,536 blocks. A replica that has lost votes does not use its log in this way.

**Tests.** `LoneRecords.*`, `LogGaps.*`, `spec/log_gap.pml`.

**Cost.** One more hash for each block, and 32 bytes in each block's record, each log file's start and each checkpoint. The time was not measured.
