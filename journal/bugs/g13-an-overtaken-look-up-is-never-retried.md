# G13: A look-up behind sixteen stuck ones is never tried again

**How it showed.** In the review of [G4](g4-retried-batches-never-finish.md)'s fix. Sixteen look-ups waited for a lost segment, and doors lacked the next one's entry for a second. It was never answered.

**Found by** a review of G4's fix.

**Cause.** A query beyond the first sixteen got four tries and no more, and stayed in memory even when nobody wanted it. A retry used to begin a new query, but since G4's fix it joins the old one.

**Fix.** Every 4 s, the one of those queries that was sent longest ago gets another try, and those that nobody wants are dropped.

**Tests.** `ManyLookUps.ThoseThatCannotFinishDoNotHoldUpALaterOneForEver`, and the mutant `router-overtaken-never-retried`.

**Cost.** One more query in 4 s while history is away. With many such queries, each one's turn comes slowly.
