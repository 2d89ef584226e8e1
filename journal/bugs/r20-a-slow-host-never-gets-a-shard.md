# R20: A shard is never rebuilt on a slow host

**How it showed.** In review of [R15's fix](r15-a-new-copy-that-hangs-is-never-wiped.md). Where each start took 40 s and no third host was free, every new copy was wiped after 30 s, and the old one stayed for ever.

**Found by** a review of R15's fix.

**Cause.** The time for a start doubles with each that is given up, but that is counted for a disk. The disk was wiped at the first, and the count with it.

**Fix.** Each copy that is wiped for this earns the shard's next copy one more start, up to five. The count ends when the shard has been rebuilt.

**Tests.** `Shards.OneIsRebuiltThoughEveryStartTakesFortySeconds` in `unit_warden`.

**Cost.** If one new copy after another hangs, each is kept longer, up to 16 minutes. The warden forgets the count when it restarts.
