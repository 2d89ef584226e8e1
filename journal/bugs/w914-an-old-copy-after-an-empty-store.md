# W914: An old copy of a store counts at once after an empty one

**How it showed.** All stores' volumes were away. The operators put empty directories there, and then an old backup. The safe mark went from 32 to 61 while the copies lacked 28 segments, and replicas deleted theirs. With the volumes back, `audit` failed: the newer segments were only in the displaced copies.

**Found by** a model testing the fix for [W621](w621-a-mount-point-takes-the-only-copies.md).

**Cause.** A host knows an old copy by the end of the segments that it last saw. It forgets that end as soon as it sees a store that is not filled.

**Fix.** A host keeps that end until it sees a store that counts again. That alone would call a store old for ever if it was accepted with a loss, and so ends sooner.
So each host gives an unfilled store a mark whose copy number is at least twice the end that it knows. The mark that says "filled" is the next copy. It thus shows that the store was filled or accepted after the host had doubted it, which no mark in an older backup can.
Marks and `store-in-use` keep their layouts.

**Rejected.** Remembering which directory was seen unfilled. A backup is often copied into that very directory.

**Cost.** Up to one more mark in a new store for each host that shares it.

**Tests.** `StoreIdentities.AnOldCopyIsNewAgainAfterAnEmptyStoreToo` and `ReplacedStores.*`. Mutant `store-end-forgotten`.
