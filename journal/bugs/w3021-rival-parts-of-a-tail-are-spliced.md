# W3021: Rival parts of a tail are spliced

**How it showed.** A store had a part of the same cluster that was not of the true journal, as a broken checker can leave, or hosts that were all rolled back. `recover` said that the seat had lied, and no flag helped. Of two rivals with the same end it took either, in silence.

**Found by** a model that tested the stored tail, before any release had it.

**Cause.** Parts were joined by their ends, and their common entries were never compared.

**Partial fix.** If two parts differ on an entry, `recover` and `store verify` name both files, and the guide says what to do. Taking the longest chain whose roots follow must not be the default: after a rollback that may be the abandoned one. It would do under `--accept-damage`, and is not built.

**What is left.** Such a store is restored only from a copy without the false part, until that segment is full. The vault raises no alarm about it.

**Cost.** None that matters.

**Tests.** `RestoredTails.ThatDifferAreNamedAndNeitherIsChosen`, and `.AreRestoredBesideARivalThatNoLaterPartFollows`, which is expected to fail.
