# W732: One lost chunk hides its whole segment

**Open.** No fix has been built.

**How it showed.** A chunk of 256 entries was damaged in every store. Once the vaults had noticed, no receipt was given for an intact entry elsewhere among that segment's 65,536.

**Found by** a model testing the stores.

**Cause.** `StoreFiller` takes a damaged segment out of the cover, so that it is fetched again. Look-ups read only the cover.

**The fix to try.** Let look-ups read a segment that awaits repair. Each chunk is proved when it is read.

**Test.** `SurvivingDamage.AnIntactEntryIsServedBesideALostChunk` is expected to fail. The same test passes with one seat spared.
