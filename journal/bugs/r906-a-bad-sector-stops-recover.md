# R906: A bad sector in an old checkpoint stops `recover`

**How it showed.** Two seats survived with intact logs. One old manifest in one store gave an I/O error, and `recover` refused.

**Found by** a model testing the fix for [W840](w840-recover-passes-over-later-stored-checkpoints.md).

**Cause.** That fix looks for later checkpoints in every store, and failed on any failed read. But it takes f+1 such stores to change the outcome.

**Fix.** A store that cannot be read counts as one that may be ahead. Its error is shown if that makes f+1.

**Test.** `LaterCheckpoints.ThatAreAheadOfTheOnlyLogAreNotPassedOver`.

**Cost.** None.
