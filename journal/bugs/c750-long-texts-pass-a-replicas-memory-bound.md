# C750: Long texts take a replica past its bound on memory

**How it showed.** With `--segment-bits 18`, after 940,000 transfers with the longest texts, a replica had 1,671 MiB and was still growing. The promise is 1.5 GB. Nothing crashed. With default segments, 400,000 such holds took 577 MiB.

**Found by** a model testing the core.

**Cause.** Memory was bounded by counts of entries. `RecentEntries` kept four sealed segments, which then have 200 MB each, and the journal's tail is held twice beside them.

**Fix.** It keeps at most 256 MiB of them, and always the newest. Four segments of the default size still fit, whatever their texts.

**Measured.** 1,470,000 such transfers through the HTTP gateway, on 10,000 accounts, with `--segment-bits 18` on three cores. The four replicas' peaks (`VmHWM`) were 939 to 1,145 MiB, and rose by at most 41 MiB over the last 420,000.
That run had no rebuild, and it was not repeated with 2 million accounts.

**Test.** `RecentMemory.SealedSegmentsTakeAtMostAThirdOfAReplicas`. It covers the sealed segments, and measures no process.

**Cost.** With such segments, a follower that is more than one behind reads from the disk.
