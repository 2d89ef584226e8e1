# W732: One lost chunk hides its whole segment

**How it showed.** A chunk of 256 entries was damaged in every store. Once the vaults had noticed, no receipt was given for an intact entry elsewhere among that segment's 65,536.

**Found by** a model testing the stores.

**Cause.** `StoreFiller` takes a damaged segment out of the cover, so that it is fetched again. Look-ups read only the cover.

**Fix.** The cover has a second list, of damaged segments, which only look-ups see. Their rows are derived again from the intact chunks, because rows lie at a file's end, and a file that is cut short has none.

Leaving such a segment in the cover itself was rejected: the cover also says what the store holds whole, to the census, the indexes and the alarms.

**What is left.** A store takes only whole segments. So the intact entries beside a lost chunk stay in the stores that have the damaged file, and no new store gets them. A seat serves them only if its copy's roots are intact.

**Cost.** Up to 32 MB of a vault's memory.

**Tests.** `SurvivingDamage.AnIntactEntryIsServedBesideALostChunk` and `.AnIntactEntryIsServedFromAFileThatIsCutShortEverywhere`.
