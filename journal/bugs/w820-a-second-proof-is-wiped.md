# W820: A true proof of a fork is wiped if its host already keeps one

**How it showed.** A host kept a disk with a false notice, which no operator had taken away. The next disk on that host, which held the lost side of a fork, was wiped.

**Found by** reading, when [the notice](../keeping-the-proof-of-a-fork.md) was built. A unit test showed it.

**Cause.** A host kept one disk, so that an intruder could not fill it.

**Fix.** The bound is on room, and not on the number of disks. All kept disks share half of the host's room and 8,192 files. Each gets half of what the earlier ones have left, logs first. The first so gets a quarter, as before.

**Rejected.** Leaving the second disk in its bay. An intruder's notices would then stop rebuilds.

**Cost.** An intruder can take half of a host's room, where it could take a quarter. One that fills disk after disk on the same host, while nobody answers the page, leaves a later proof little room.

**Tests.** `ForkNotices.AHostThatKeepsADiskKeepsTheNextToo`, `SetAside.LaterDisksAreKeptBesideTheFirstInWhatItLeaves`, `spec/forks.pml`. Mutant `fork-second-disk-wiped`.
