# S260: A block that is dated by a predecessor's clock deposes an honest leader

**How it showed.** An honest leader fell 80 ms after a handover, in two of 338 sieges, before [the new ordering](../prepares-promise-the-disk.md) was merged.

**Found by** the simulator.

**Cause.** The leader dates a block by the (2f+1)th latest clock, so that f+1 honest seats have reached the date. It kept its readings from one epoch to the next, so as not to wait for new summaries.
The successor's machine was 4 s behind its predecessor's, and a hostile seat claimed a late time. Only the leader had reached the first block's date, so nobody could adopt the block.

**Fix.** A new epoch forgets the reading of each seat whose member has changed.

**Tests.** `Leading.DatesNoBlockByTheClockOfAMemberThatHasHandedOver`.

**Cost.** None.
