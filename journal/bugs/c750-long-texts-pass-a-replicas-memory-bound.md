# C750: Long texts take a replica past its bound on memory

**Open.** No fix has been built.

**How it showed.** With `--segment-bits 18`, after 940,000 transfers with the longest texts, a replica had 1,671 MiB and was still growing. The promise is 1.5 GB. Nothing crashed. With default segments, 400,000 such holds took 577 MiB.

**Found by** a model testing the core.

**Cause.** By reading: memory is bounded by counts of entries. `RecentEntries` keeps four sealed segments, which then have 200 MB each, and the journal's tail is held twice beside them.

**The fix to try.** Bound those segments by their bytes, and measure again.

**Test.** `RecentMemory.SealedSegmentsTakeAtMostAThirdOfAReplicas` is expected to fail. It covers the sealed segments, and measures no process.
