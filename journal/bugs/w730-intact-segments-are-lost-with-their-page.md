# W730: Intact segments are lost with their page

**How it showed.** One bit was flipped in a page and in its index, in every store, while the cluster was down. All seats raised `history_lost` and `audit` failed, though every segment was intact. By default a page is over 16.7 million entries.

**Found by** a model testing the stores.

**Cause.** A page is fetched only whole, from one intact copy of itself or of its index. Replicas keep a page for 16 segments, so a recent one heals.

**Fix.** A page that no header gives is derived from its children's names, at any level. If a store lacks some of those too, its names and its damaged headers are [merged with the other seats'](w731-a-segment-whose-parts-all-survive-does-not-heal.md).
The result must have the attested root, so a forged name costs only tries. Vaults, `recover` and `upgrade` share the code.

**Cost.** Looking for a page that is absent lists one or two more folders. Two names are tried for each child, in 1,024 combinations at most. So a page that is lost everywhere, over more than ten numbers that each have a rival, needs the rivals moved away.

**Tests.** `SurvivingDamage.APageIsMadeAgainFromItsSegments`, `.PagesOfAllLevelsAreMadeAgain` and `.APageIsMadeAgainThoughNoSeatHasAllItsSegments`.
