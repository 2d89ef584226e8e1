# W914: An old copy of a store counts at once after an empty one

**How it showed.** All stores' volumes were away. The operators put empty directories there, and then an old backup. The safe mark went from 32 to 61 while the copies lacked 28 segments, and replicas deleted theirs. With the volumes back, `audit` failed: the newer segments were only in the displaced copies.

**Found by** a model testing the fix for [W621](w621-a-mount-point-takes-the-only-copies.md).

**Cause.** A host knows an old copy by the end of the segments that it last saw. It forgets that end as soon as it sees a store that is not filled.

**Open.** No fix was built. Keeping the end is not enough: a store that is accepted with a loss ends sooner too, and every host that shares it would call it old again. The next to try is to remember also which store was seen unfilled, and to lower the end only when that very one is filled or accepted.

**Test.** `StoreIdentities.AnOldCopyIsNewAgainAfterAnEmptyStoreToo` is expected to fail.
