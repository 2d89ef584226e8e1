# R3: A slow start is taken for a hang

**How it showed.** A replica that needed over 30 s to read its disk was killed and started again for ever. After a power cut, two such seats stopped the bank.

**Found by** a review at commit cfc5235.

**Cause.** A process reports nothing until it has read its disk, and the limit for its first report was fixed.

**Fix.** Each process that is given up before its first report doubles the limit for the next on that disk. The count is in the warden's state. An abandoned successor that is
resumed also keeps its turn until it has started. Reports of progress were the rival, but the limit would then be a timer that whatever is on the disk can reset.

**Tests.** The scenarios `SlowStarts.*`.

**Cost.** The starts that are given up take at most twice as long as the one that succeeds. The warden's state has a new field.
A resumed replica's lease may be as short as the slack, 4 minutes by default, and a disk that takes longer than that to read still never served ([R16](r16-a-start-outlasts-its-lease.md)).
