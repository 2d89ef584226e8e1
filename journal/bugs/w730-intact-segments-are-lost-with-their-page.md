# W730: Intact segments are lost with their page

**Open.** No fix has been built.

**How it showed.** One bit was flipped in a page and in its index, in every store, while the cluster was down. All seats raised `history_lost` and `audit` failed, though every segment was intact. By default a page is over 16.7 million entries.

**Found by** a model testing the stores.

**Cause.** A page is fetched only whole, from one intact copy of itself or of its index. Replicas keep a page for 16 segments, so a recent one heals.

**The fix to try.** The children's roots are in their files' names. List them, and check them against the page's root. A store may hold forged names too, so the search must be bounded.

**Test.** `SurvivingDamage.APageIsMadeAgainFromItsSegments` is expected to fail. The same test passes with one seat spared.
