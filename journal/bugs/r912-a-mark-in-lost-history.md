# R912: A disk whose mark is in lost history is never wiped

**How it showed.** A replica's host was off for a minute. The segment that was open then was lost in every store, and the operators accepted that. When the host came back, its disk stayed, with `wipe_delayed`. Once a rebuild needed the host, the disk was set aside, and `fork_detected` paged.

**Found by** a model testing the fix for [W460](w460-a-fork-can-go-unseen.md), which caused it.

**Cause.** A wipe now needs the entry that follows the disk's mark, and the warden knows nothing of `store accept`.

**Open.** No fix was tried, and we kept W460's, since it prevents a loss. An accepted loss could end the wait, but such a disk may hold the only copy of some of those entries. Setting it aside under another alarm would keep them.

**Test.** `ForkNotices.MarksInLostHistoryAreNotCalledAFork` is expected to fail.
