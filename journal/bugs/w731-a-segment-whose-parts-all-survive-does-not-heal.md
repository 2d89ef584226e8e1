# W731: A segment whose parts all survive does not heal

**Open.** No fix has been built.

**How it showed.** In each store, one segment had another root in its header damaged, and another chunk. Each byte was intact in three stores, yet all seats raised `history_lost`.

**Found by** a model testing the stores.

**Cause.** `SegmentFetcher` asks for chunks only once a single source has given all their roots. A source can do that only if its header, or every chunk of it, is intact.

**The fix to try.** Gather each seat's unproved roots and chunks, and check the combination against the attested root. That needs a new message, and a bound on the combinations that a hostile seat can cause.

**Test.** `SurvivingDamage.ASegmentHealsIfEachRootAndChunkIsIntactSomewhere` is expected to fail. The same test passes with one seat spared.
