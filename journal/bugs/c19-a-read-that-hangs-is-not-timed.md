# C19: A read, an open or a listing that hangs is not timed

**How it showed.** With such a call held up in the kernel, the check that [R35](r35-a-hung-disk-stops-a-shard.md) added saw nothing. So a vault whose readers all hang would go on reporting, and be counted as holding what it cannot serve.
That was not played on a whole cluster.

**Found by** a tester of R35's fix, and reproduced by a review, with `fanotify`.

**Cause.** Only calls that write were marked.

**Fix.** These are marked too, and a long read after each 4 MiB. They have 60 s, not 10: a reader may have the lowest priority, and a disk takes about 30 s to give up on a bad sector, which is better repaired than its process killed.

**Tests.** `DiskCalls.AReadAnOpenAndAListingAreTimedToo`, which needs root.

**Cost.** A read that takes more than 65 s ends its process. Each takes a lock twice.
