# R490: In some seeds the cluster stays stopped

**How it showed.** In seeds 2735, 9399, 10048, 11305, 13888, 14900, a request was unanswered 90 s after the faults. At 5c7fea0f those pass, and 1189 and 3863 fail in the same way.

**Found by** [17,600 seeds at f2eb8bd3](../faults-against-operations.md).

**Cause.** It is the same in both later seeds. The vault hosts are cut off while a seat is rebuilt, so only two witnesses ever get the new replica's votes. The host of one is then lost for good, and the seat loses power.
The replica comes back to one copy, a dead witness, and witnesses that have nothing. It cannot tell those from ones that have lost their files, nor so its disk from an old one. It rightly waits for a rebuild, which cannot commit, since another seat is out too.

The simulator counted such a seat as sound, since it had lost only one host. And replacing that host did not end the wait: only `recover` did ([G686](g686-replacing-dead-witnesses-does-not-end-the-stall.md)).

**Open,** as [G880](g880-a-witness-that-never-had-a-copy.md). `keelhold confirm-disks` ends the wait. The simulator first took that step early, which hid the stall. It now lets such a run miss its limit, counts it as an expected failure, and only then gives the word. Every check and limit after that is unchanged.

**Rejected.**
- Not drawing such faults. That would leave the way out untested.
- Taking an empty witness for one that has confirmed nothing. It may have lost its files, and a transfer would then be lost with an old disk.

**Cost.** Such a cluster stays stopped until the operators act.

**Tests.** `WitnessHosts.*`, and the seeds with outages.
