# R901: With a short period, a busy store takes checkpoints only by chance

**How it showed.** With `checkpoint_period = "2s"` under load, two of four stores took no checkpoint in two minutes, although the replicas made several. `test_restore.py` waited in vain.

**Found by** the developer, who repeated the tests of real processes on few cores.

**Cause.** Our fix for [W705](w705-stored-checkpoints-are-stale.md). A store wants every entry from before the period began. Each new period moved that time forward, so a checkpoint was good only if the vault asked in the very period in which it was made.

**Fix.** A period that wants a checkpoint stays open until it has one. Only then does the checker turn to the current period.

**Rejected.** Letting the vault go on asking with the first period's time. The checkpoint would be filed under a later period, whose entries it lacks.

**Test.** `StoredCheckpoints.APeriodWaitsForOneThatComesAfterItsEnd`.

**Cost.** None. A store still takes at most one for each period.
